package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** H5: both replicas of site 0 reach their queue, but not each other. */
class CutWithinSiteScenarioTest {
  abstract static class CutScenario extends ScriptedScenario {
    final Node preferred = cluster.getNodes(0).getFirst();
    final Node standby = cluster.getNodes(0).getLast();

    CutScenario(List<Integer> replicaCounts) {
      super(
          new Configuration(
              replicaCounts,
              /* importsByValue= */ true,
              /* suspicionTimeout= */ Duration.ofMillis(250),
              /* historyBytes= */ 4000,
              /* memoryBytes= */ 1L << 30,
              /* retentionBytes= */ 1 << 20,
              /* maxLogBytes= */ 1 << 30,
              FaultRates.NONE));
      liveness.checkConvergence();
      environment.loop.runFor(10 * SECOND);
      assertThat(preferred.isLeader()).isTrue();
    }

    @Test
    void standbyOnTheLeadingSideReplacesItsLeaderOnce() {
      long epoch = preferred.getStatus().epoch();
      standby.markLeadingSide();
      Runnable heal = cluster.network.cutLinks((from, to) -> from.site + to.site == 0, false);

      assertThat(environment.loop.runUntil(standby::isLeader, 2 * SECOND)).isTrue();
      environment.loop.runFor(30 * SECOND);
      assertThat(standby.isLeader()).isTrue();
      assertThat(standby.getStatus().epoch()).isEqualTo(epoch + 1);

      heal.run();
      assertThat(environment.loop.runUntil(preferred::isLeader, 60 * SECOND)).isTrue();
    }
  }

  @Nested
  class OneSite extends CutScenario {
    OneSite() {
      super(List.of(2));
    }
  }

  @Nested
  class TwoSites extends CutScenario {
    TwoSites() {
      super(List.of(2, 2));
    }

    @Test
    void standbyThatReachesNoOtherSiteKeepsItsLeader() {
      long epoch = preferred.getStatus().epoch();
      cluster.network.cutLinks((from, to) -> from == standby || to == standby, false);
      environment.loop.runFor(SECOND);
      standby.markLeadingSide();
      environment.loop.runFor(20 * SECOND);

      assertThat(preferred.isLeader()).isTrue();
      assertThat(preferred.getStatus().epoch()).isEqualTo(epoch);
    }
  }
}
