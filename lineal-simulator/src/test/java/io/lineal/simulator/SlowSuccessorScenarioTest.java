package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Key;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** H2: the leader of site 0 has handed over because of a slow disk, which has since recovered. */
class SlowSuccessorScenarioTest extends ScriptedScenario {
  private static final long WRITE_INTERVAL = 20 * MILLISECOND;
  private static final int KEY_COUNT = 64;

  private final Node predecessor = cluster.getNodes(0).getFirst();
  private final Node successor = cluster.getNodes(0).getLast();
  private int writeCount;

  SlowSuccessorScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
  }

  @BeforeEach
  void handOverToSuccessor() {
    cluster.getNodes(0).forEach(node -> node.getStore().setCapacity(KEY_COUNT / 4));
    liveness.checkConvergence();
    submitWrites(5 * SECOND);
    Runnable repair = predecessor.getDevice().startFault(DiskDevice.Fault.SLOW);
    for (int step = 0; step < 100 && !successor.isLeader(); step++) {
      submitWrites(100 * MILLISECOND);
    }
    assertThat(successor.isLeader()).isTrue();
    repair.run();
  }

  @Test
  @ExpectedToFail(
      value =
          "Bug 94: a successor whose disk is as slow as its predecessor's was leads for 10 minutes",
      withExceptions = AssertionError.class)
  void successorWithEquallySlowDiskYieldsToTheRecoveredPredecessor() {
    var _ = successor.getDevice().startFault(DiskDevice.Fault.SLOW);

    submitWrites(60 * SECOND);

    assertThat(predecessor.isLeader()).as("the recovered replica leads").isTrue();
  }

  private void submitWrites(long durationNanos) {
    for (long nanos = 0; nanos < durationNanos; nanos += WRITE_INTERVAL) {
      submitUpdate(0, Key.of("user" + writeCount++ % KEY_COUNT), _ -> {});
      environment.loop.runFor(WRITE_INTERVAL);
    }
  }
}
