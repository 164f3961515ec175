package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Key;
import org.junit.jupiter.api.Test;

/** A standby applies a backlog that has many more keys than its cache can hold. */
class BacklogScenarioTest extends ScriptedScenario {
  private static final int WRITE_COUNT = 1000;
  private static final long LOAD_LATENCY = 20 * MILLISECOND;

  BacklogScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
  }

  @Test
  void loadsStayParallelIfTheBacklogExceedsTheCache() {
    Node standby = resumeStandbyWithBacklog(/* cachedKeyCount= */ 64);
    environment.loop.runFor(WRITE_COUNT * LOAD_LATENCY / 10);

    assertCaughtUpByReplay(standby);
  }

  @Test
  void prefetchShrinksToACacheOfTwoRecords() {
    Node standby = resumeStandbyWithBacklog(/* cachedKeyCount= */ 2);
    environment.loop.runFor(2 * WRITE_COUNT * LOAD_LATENCY);

    assertCaughtUpByReplay(standby);
    assertThat(standby.getStore().getLoadCount()).isLessThan(8 * WRITE_COUNT);
  }

  private Node resumeStandbyWithBacklog(int cachedKeyCount) {
    liveness.checkConvergence();
    Node leader = cluster.selectLeader(0);
    Node standby = cluster.getNodes(0).getLast();
    standby.getStore().setCapacity(cachedKeyCount);
    standby.getStore().setLoadLatency(LOAD_LATENCY);
    standby.getProcess().pause();
    environment.loop.runFor(SECOND);
    for (int index = 0; index < WRITE_COUNT; index++) {
      submitUpdate(0, Key.of("user" + index), _ -> {});
      environment.loop.runFor(2 * MILLISECOND);
    }
    waitUntil(() -> leader.getStatus().counters().commits() == WRITE_COUNT);
    standby.getProcess().resume();
    return standby;
  }

  private void assertCaughtUpByReplay(Node standby) {
    Node leader = cluster.selectLeader(0);
    assertThat(standby.getStatus().cursor()).isEqualTo(leader.getStatus().cursor());
    assertThat(standby.getStatus().counters().completedCopies()).isZero();
  }
}
