package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Key;
import org.junit.jupiter.api.Test;

/** X6, X7: a leader applies imports slowly, because each one misses its cache. */
class SlowCatchUpScenarioTest extends ScriptedScenario {
  private static final int BACKLOG_COUNT = 10_000;
  private static final int KEY_COUNT = 200;

  SlowCatchUpScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 100 << 20);
  }

  @Test
  void slowLeaderIsUnhealthyOnlyJustAfterItsStart() {
    liveness.checkConvergence();
    Node leader = cluster.selectLeader(0);
    writeWithSlowApplier(leader, "early");
    assertThat(leader.getStatus().healthy()).isFalse();
    assertThat(leader.getStatus().problem()).contains("has just started");

    waitUntil(() -> leader.getStatus().healthy());
    environment.loop.runFor(60 * SECOND);
    writeWithSlowApplier(leader, "late");
    assertThat(leader.getStatus().healthy()).isTrue();
    assertThat(leader.getStatus().leader()).isTrue();
  }

  @Test
  void localWritesDoNotWaitForTheBacklog() {
    liveness.checkConvergence();
    cluster.prefixOperator.setHomeSite("remote", 2);
    liveness.checkPrefixesAtHome();
    awaitVersion(update(0, KEY, "name"));
    Node leader = cluster.selectLeader(0);
    leader.getStore().setCapacity(32);
    leader.getStore().setLoadLatency(10 * MILLISECOND);
    Runnable heal = cluster.network.isolateSite(0);
    for (int index = 0; index < BACKLOG_COUNT; index++) {
      submitUpdate(2, Key.of("remote" + index % KEY_COUNT), _ -> {});
      environment.loop.runFor(MILLISECOND / 4);
    }
    environment.loop.runFor(SECOND);
    heal.run();

    long deadlineNanos = environment.loop.getNanos() + 30 * SECOND;
    while (leader.getStatus().cursor().get(2) < BACKLOG_COUNT) {
      long startNanos = environment.loop.getNanos();
      awaitVersion(update(0, KEY, "name"));
      assertThat(environment.loop.getNanos())
          .isLessThan(startNanos + SECOND / 2)
          .isLessThan(deadlineNanos);
    }
  }

  @Test
  void localWritesDoNotWaitForLiveImportsThatExceedTheApplier() {
    liveness.checkConvergence();
    cluster.prefixOperator.setHomeSite("remote", 2);
    liveness.checkPrefixesAtHome();
    awaitVersion(update(0, KEY, "name"));
    cluster.selectLeader(0).getStore().setCapacity(32);
    cluster.selectLeader(0).getStore().setLoadLatency(20 * MILLISECOND);
    for (int index = 0; index < BACKLOG_COUNT; index++) {
      submitUpdate(2, Key.of("remote" + index % KEY_COUNT), encodeLargeField(1000), _ -> {});
      environment.loop.runFor(MILLISECOND / 2);
    }

    long startNanos = environment.loop.getNanos();
    awaitVersion(update(0, KEY, "name"));
    assertThat(environment.loop.getNanos() - startNanos).isLessThan(SECOND / 2);
  }

  /** Makes {@code leader} wait 450 ms for the record of an import. */
  private void writeWithSlowApplier(Node leader, String keySuffix) {
    cluster.prefixOperator.setHomeSite("remote", 2);
    liveness.checkPrefixesAtHome();
    leader.getStore().setLoadLatency(450 * MILLISECOND);
    awaitVersion(update(2, Key.of("remote" + keySuffix), "name"));
    environment.loop.runFor(SECOND);
    leader.getStore().setLoadLatency(0);
  }
}
