package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Site 2 lacks mutations that are in the log of site 0, but not in the history of site 1. */
class OriginOutageScenarioTest extends ScriptedScenario {
  OriginOutageScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
  }

  @BeforeEach
  void createBacklog() {
    liveness.checkConvergence();
    cluster.network.stallStreams(0, 2, 20 * SECOND);
    cluster.network.stallStreams(1, 2, 20 * SECOND);
    for (int count = 0; count < 200; count++) {
      awaitVersion(update(0, KEY, "name"));
    }
  }

  @Test
  void backlogIsReplayedWithoutACopy() {
    liveness.checkConvergence();

    assertThat(environment.getCoverage()).doesNotContainKey(Coverage.CHECKPOINT_COPY);
  }

  @Test
  void twoSecondCutFromTheOriginStartsNoCopy() {
    environment.loop.runFor(15 * SECOND);
    Runnable heal =
        cluster.network.cutLinks(
            (source, target) -> source.site != target.site && source.site != 1 && target.site != 1,
            /* buffersMessages= */ true);
    environment.loop.runFor(2 * SECOND);
    heal.run();
    liveness.checkConvergence();

    assertThat(environment.getCoverage()).doesNotContainKey(Coverage.CHECKPOINT_COPY);
  }
}
