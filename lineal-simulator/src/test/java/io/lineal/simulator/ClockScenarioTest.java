package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.message.Message.Forward;
import io.lineal.protocol.DeadlineClock;
import io.lineal.protocol.Operation;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** R2, T1 and T2 with a monotonic clock that stops, and a wall clock that is stepped. */
class ClockScenarioTest extends ScriptedScenario {
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

  private final List<Reply> replies = new ArrayList<>();

  ClockScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
  }

  @BeforeEach
  void insertRecord() {
    liveness.checkConvergence();
    awaitVersion(update(0, KEY, "first"));
  }

  @Test
  void suspendedLeaderAnswersNoStaleRead() {
    checkReadAtResumedLeader(SimulatedProcess::resume);
  }

  @Test
  void leaderAnswersNoStaleReadAfterASuspensionThatNoClockCounts() {
    checkReadAtResumedLeader(SimulatedProcess::resumeWithStoppedWallClock);
  }

  private void checkReadAtResumedLeader(Consumer<SimulatedProcess> resumption) {
    Node leader = cluster.selectLeader(0);
    submitRead(leader);
    waitUntil(() -> !replies.isEmpty());
    replies.clear();
    leader.getProcess().suspend();
    // The cuts keep the news of its successor from the suspended leader.
    cluster.network.cutLinks((from, to) -> to == leader, /* buffersMessages= */ false);
    cluster.getLog(0).faults.startOutage(process -> process == leader.getProcess());
    Node successor = cluster.getNodes(0).get(1);
    waitUntil(successor::isLeader);
    cluster.replyChecker.submitWrite(successor, createUpdate(), replies::add);
    waitUntil(() -> !replies.isEmpty());
    assertThat(replies.removeFirst().status()).isEqualTo(Status.OK);

    resumption.accept(leader.getProcess());
    submitRead(leader);

    waitUntil(() -> !replies.isEmpty());
    assertThat(replies.getFirst().status()).isNotEqualTo(Status.OK);
  }

  /** After a suspension that no clock counts, such a leader states an expired deadline as open. */
  @Test
  void masterRefusesAWriteThatAReplacedLeaderForwards() {
    Node replaced = cluster.selectLeader(1);
    long replacedEpoch = replaced.getStatus().epoch();
    replaced.getProcess().suspend();
    environment.loop.runFor(2 * SECOND);
    long version = awaitVersion(update(0, KEY, "later"));
    Node master = cluster.selectLeader(0);
    long deadlineNanos = master.getProcess().getDeadlineClock().getNanos() + TIMEOUT;
    Forward forward =
        new Forward(
            /* site= */ 1,
            replacedEpoch,
            master.getStatus().epoch(),
            /* routeVersion= */ 1,
            /* localVersion= */ 1,
            /* needsCopy= */ false,
            /* clientSite= */ 1,
            /* clientVersion= */ 1,
            /* redirected= */ false,
            createUpdate().request.withAttempt(0, deadlineNanos));

    master.run(replica -> replica.handleMessage(replaced.id, forward, _ -> {}));
    environment.loop.runFor(SECOND);

    assertThat(cluster.timelines.getLatest(KEY).number()).isEqualTo(version);
  }

  @Test
  void replacedLeaderThatResumesReportsNoRollback() {
    Node replaced = cluster.selectLeader(0);
    replaced.getProcess().pause();
    // It hears of its successor's mutation from the other sites, and of no new epoch.
    cluster.network.cutLinks(
        (from, to) -> from.site == 0 && to == replaced, /* buffersMessages= */ false);
    waitUntil(cluster.getNodes(0).get(1)::isLeader);
    cluster.replyChecker.submitWrite(cluster.getNodes(0).get(1), createUpdate(), replies::add);
    environment.loop.runFor(2 * SECOND);
    assertThat(replies).map(Reply::status).containsExactly(Status.OK);

    replaced.getProcess().resume();
    environment.loop.runFor(SECOND);

    assertThat(replaced.getReplica().getReportedRollbackCount()).isZero();
  }

  @Test
  void writeExpiresWhileItsReceiverIsSuspended() {
    cluster.getNodes(0).forEach(node -> node.getProcess().suspend());
    submitUpdate(0, KEY, replies::add);
    environment.loop.runUntil(() -> false, TIMEOUT + SECOND / 2);

    cluster.getNodes(0).forEach(node -> node.getProcess().resume());

    waitUntil(() -> !replies.isEmpty());
    assertThat(replies.getFirst().status()).isEqualTo(Status.NOT_LEADER);
  }

  @Test
  @ExpectedToFail(
      value =
          "Bug 20: a master orders a write before any witness has shown that its clocks stood still",
      withExceptions = AssertionError.class)
  void writeExpiresInASuspensionOfItsWholeSiteThatNoClockCounts() {
    Node leader = cluster.selectLeader(0);
    Write write = createUpdate();
    write.openAttemptCount++;
    WriteRequest attempt =
        write.request.withAttempt(0, leader.getProcess().getDeadlineClock().getNanos() + SECOND);
    cluster.getNodes(0).forEach(node -> node.getProcess().suspend());
    leader.run(replica -> replica.handleRequest(attempt, (_, _, _, _, _) -> {}));
    environment.loop.runFor(2 * SECOND);

    cluster.getNodes(0).forEach(node -> node.getProcess().resumeWithStoppedWallClock());
    environment.loop.runFor(SECOND);

    assertThat(cluster.timelines.getLatest(KEY).fields()).doesNotContainKey("second");
  }

  /**
   * The master's statuses have waited in one socket, and the write in another that is read later.
   */
  @Test
  void siteForwardsNoWriteThatExpiredInASuspensionThatNoClockCounts() {
    environment.loop.runFor(SECOND);
    Node leader = cluster.selectLeader(1);
    Write write = createUpdate();
    write.openAttemptCount++;
    WriteRequest attempt =
        write.request.withAttempt(0, leader.getProcess().getDeadlineClock().getNanos() + SECOND);
    suspendSiteAndWrite(1);

    leader.run(replica -> replica.handleRequest(attempt, (_, _, _, _, _) -> {}));
    environment.loop.runFor(SECOND);

    assertThat(cluster.timelines.getLatest(KEY).fields()).doesNotContainKey("second");
  }

  @Test
  void uncountedSuspensionAdvancesOnlyItsOwnSiteAndOnlyOnce() {
    environment.loop.runFor(SECOND);
    List<DeadlineClock> clocks =
        Stream.of(0, 1, 2)
            .map(site -> cluster.selectLeader(site).getProcess().getDeadlineClock())
            .toList();
    List<Long> offsets = clocks.stream().map(DeadlineClock::getOffsetNanos).toList();

    suspendSiteAndWrite(1);
    environment.loop.runFor(60 * SECOND);

    assertThat(clocks.get(0).getOffsetNanos()).isEqualTo(offsets.get(0));
    assertThat(clocks.get(1).getOffsetNanos() - offsets.get(1)).isBetween(2 * SECOND, 4 * SECOND);
    assertThat(clocks.get(2).getOffsetNanos()).isEqualTo(offsets.get(2));
    awaitVersion(update(1, KEY, "third"));
  }

  /** Stops all clocks of {@code site} for about 3 s, at the end of which site 0 writes the key. */
  private void suspendSiteAndWrite(int site) {
    cluster.getNodes(site).forEach(node -> node.getProcess().suspend());
    environment.loop.runFor(3 * SECOND);
    awaitVersion(update(0, KEY, "later"));
    cluster.getNodes(site).forEach(node -> node.getProcess().resumeWithStoppedWallClock());
  }

  @Test
  void writeIdOutlastsForwardStepAndForwardedDeadlineStaysEarly() {
    Write write = createUpdate();
    long version = awaitVersion(client.write(0, write));

    cluster.selectLeader(1).getProcess().stepWallClock(HOUR_MILLIS);
    assertThat(awaitVersion(client.write(1, write))).isEqualTo(version);
    cluster.selectLeader(0).getProcess().stepWallClock(HOUR_MILLIS);
    assertThat(awaitVersion(client.write(1, write))).isEqualTo(version);
  }

  private Write createUpdate() {
    return createWrite(KEY, Operation.UPDATE, encodeField("second"), WriteRequest.AUTOMATIC_MASTER);
  }

  private void submitRead(Node node) {
    long deadlineNanos = environment.loop.getNanos() + SECOND;
    cluster.replyChecker.submitRead(
        node, new ReadRequest(0, KEY, deadlineNanos, ReadLevel.MONOTONIC, 0), replies::add);
  }
}
