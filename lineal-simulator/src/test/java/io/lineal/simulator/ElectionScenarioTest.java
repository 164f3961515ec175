package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Operation;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader freezes together with the ZooKeeper leader, so its log is silent for an election. */
class ElectionScenarioTest extends ScriptedScenario {
  /** The goal of {@code bench --fault freeze-storage-and-zookeeper}. */
  private static final long MAX_GAP_NANOS = 3 * SECOND;

  ElectionScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 1000, 1500, 2000})
  void writeGapStaysWithinItsGoal(int electionMillis) {
    insertKeyThrough(1);
    environment.loop.runFor(5 * SECOND);
    Node standby = cluster.getNodes(0).getLast();
    long startNanos = environment.loop.getNanos();
    List<Status> statuses = new ArrayList<>();

    cluster.getNodes(0).getFirst().getProcess().pause();
    environment.loop.schedule(
        electionMillis * MILLISECOND, cluster.getLog(0).faults.startSilence(_ -> true));
    waitUntil(standby::isLeader);
    Write write =
        createWrite(KEY, Operation.UPDATE, encodeField("email"), WriteRequest.AUTOMATIC_MASTER);
    cluster.replyChecker.submitWrite(standby, write, reply -> statuses.add(reply.status()));
    waitUntil(() -> !statuses.isEmpty());

    assertThat(statuses).containsExactly(Status.OK);
    assertThat(environment.loop.getNanos() - startNanos).isLessThan(MAX_GAP_NANOS);
  }
}
