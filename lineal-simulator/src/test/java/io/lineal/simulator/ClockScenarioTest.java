package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.message.Message.Forward;
import io.lineal.protocol.Operation;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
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
  void suspendedLeaderLosesItsLease() {
    checkReadAtResumedLeader(SimulatedProcess::resume);
  }

  @Test
  void leaderLosesItsLeaseInASuspensionThatNoClockCounts() {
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
    cluster.getLog(0).startOutage(process -> process == leader.getProcess());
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
      value = "Bug 20: a deadline cannot pass while all clocks of a site stand still",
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
