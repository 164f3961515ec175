package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.SiteCommand;
import io.lineal.protocol.FormatLevel;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A leader with more records than cache tells its standby which ones it reads. */
class HotKeyScenarioTest extends ScriptedScenario {
  private final Node leader = cluster.getNodes(0).getFirst();
  private final Node standby = cluster.getNodes(0).getLast();

  HotKeyScenarioTest() {
    super(
        createConfiguration(/* importsByValue= */ true, 1 << 20, 1 << 30, FaultRates.NONE)
            .withInitialFormatLevel(FormatLevel.PREVIOUS));
  }

  @Test
  void standbyGetsASparseSampleOnceTheLevelIsRaised() {
    startCluster();
    leader.getStore().setHitSample(List.of(KEY));
    environment.loop.runFor(2 * SECOND);
    assertThat(standby.getStore().getHotKeys()).isEmpty();

    raiseFormatLevel();

    assertThat(standby.getStore().getHotKeys()).containsExactly(KEY);
    assertThat(leader.getStore().getHitsPerKey()).isEqualTo(128);
  }

  @Test
  void returningNodeGetsADenseSampleBeforeItLeads() {
    startCluster();
    raiseFormatLevel();
    leader.crash();
    waitUntil(standby::isLeader);
    standby.getStore().setHitSample(List.of(KEY));
    leader.start();

    waitUntil(() -> standby.getStore().getHitsPerKey() == 4);
    environment.loop.runFor(3 * SECOND);

    assertThat(leader.isLeader()).isFalse();
    assertThat(leader.getStore().getHotKeys()).containsExactly(KEY);
    waitUntil(leader::isLeader);
  }

  private void startCluster() {
    liveness.checkConvergence();
    waitUntil(leader::isLeader);
  }

  private void raiseFormatLevel() {
    leader.run(replica -> replica.handleCommand(new SiteCommand.RaiseFormatLevel()));
    environment.loop.runFor(2 * SECOND);
  }
}
