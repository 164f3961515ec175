package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.spi.SlowRequest;
import io.lineal.core.spi.WaitCause;
import io.lineal.protocol.Operation;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Delays one step of a request, and checks that the slow request names that step. */
class SlowRequestScenarioTest extends ScriptedScenario {
  private static final long DELAY = 100 * MILLISECOND;

  private final List<SlowRequest> slowRequests = new ArrayList<>();

  SlowRequestScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
  }

  @BeforeEach
  void insertRecord() {
    insertKeyThrough(1);
    environment.loop.runFor(SECOND); // The client's overlapping attempts of the last move end.
    cluster.nodes.forEach(node -> node.setSlowRequestListener(slowRequests::add));
  }

  @Test
  void localRequestsAreNotSlow() {
    writeOnce(0, /* siteCount= */ 1);
    awaitVersion(readAny(0, KEY));

    assertThat(slowRequests).isEmpty();
  }

  @Test
  void forwardedWriteNamesTheMasterSite() {
    cluster.network.addLatency(2, 0, DELAY);

    writeOnce(2, /* siteCount= */ 1);

    SlowRequest slow = assertOneSlowRequest(WaitCause.FORWARD);
    assertThat(slow.forwardSite()).isZero();
    assertThat(slow.clientSite()).isEqualTo(2);
  }

  @Test
  void writeForThreeSitesWaitsForReplication() {
    cluster.network.addLatency(0, 2, DELAY);

    writeOnce(0, /* siteCount= */ 3);

    assertThat(assertOneSlowRequest(WaitCause.REPLICATION).forwardSite())
        .isEqualTo(SlowRequest.NO_SITE);
  }

  @Test
  void pauseBeforeTheAcknowledgementCountsAsTheQueueCommit() {
    List<Reply> replies = new ArrayList<>();
    submitUpdate(0, KEY, replies::add);
    environment.loop.runFor(MILLISECOND / 10);
    SimulatedProcess process = cluster.selectLeader(0).getProcess();
    process.pause();
    environment.loop.runFor(DELAY);
    process.resume();

    waitUntil(() -> !replies.isEmpty());

    assertOneSlowRequest(WaitCause.QUEUE_COMMIT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readOfAnUncachedRecordWaitsForTheDisk(boolean isLeader) {
    Node node =
        cluster.getNodes(0).stream()
            .filter(other -> other.isLeader() == isLeader)
            .findAny()
            .orElseThrow();
    node.getStore().setCapacity(1);
    node.getStore().setLoadLatency(DELAY);
    List<Status> statuses = new ArrayList<>();
    ReadRequest read =
        new ReadRequest(
            0,
            OTHER_KEY,
            node.getProcess().getDeadlineClock().getNanos() + TIMEOUT,
            ReadLevel.ANY,
            0);

    node.run(replica -> replica.handleRequest(read, (_, status, _, _, _) -> statuses.add(status)));
    waitUntil(() -> !statuses.isEmpty());

    assertOneSlowRequest(WaitCause.DISK_READ);
  }

  /** Sends one attempt. {@link Client} repeats attempts at random, and each would be slow. */
  private void writeOnce(int site, int siteCount) {
    Write write =
        createWrite(
            KEY, Operation.UPDATE, encodeField("name"), siteCount, WriteRequest.AUTOMATIC_MASTER);
    List<Reply> replies = new ArrayList<>();
    cluster.replyChecker.submitWrite(cluster.selectLeader(site), write, replies::add);
    waitUntil(() -> !replies.isEmpty());
    assertThat(replies.getFirst().status()).isEqualTo(Status.OK);
  }

  private SlowRequest assertOneSlowRequest(WaitCause expectedCause) {
    assertThat(slowRequests).hasSize(1);
    SlowRequest slow = slowRequests.getFirst();
    assertThat(slow.status()).isEqualTo(Status.OK);
    // The clocks of simulated processes drift.
    assertThat(slow.waitNanos().get(expectedCause)).isBetween(DELAY * 9 / 10, slow.totalNanos());
    assertThat(slow.waitNanos().values().stream().mapToLong(Long::longValue).sum())
        .isBetween(slow.totalNanos() - 3 * MILLISECOND, slow.totalNanos());
    return slow;
  }
}
