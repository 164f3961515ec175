package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.SiteSet;
import io.lineal.protocol.Operation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** K5: the coordinator, site 0, is drained, so it names another survivor as the successor. */
class SuccessorChoiceScenarioTest extends ScriptedScenario {
  SuccessorChoiceScenarioTest() {
    super(
        new Configuration(
            List.of(2, 2, 2, 2),
            /* importsByValue= */ true,
            /* suspicionTimeout= */ Duration.ofMillis(250),
            /* historyBytes= */ 4000,
            /* memoryBytes= */ 1L << 30,
            /* retentionBytes= */ 1 << 20,
            /* maxLogBytes= */ 1 << 30,
            FaultRates.NONE));
  }

  @Test
  void survivorThatIsBehindIsNotTheSuccessor() {
    liveness.checkSitesServing();
    awaitVersion(write(2, KEY, Operation.UPDATE, encodeField("name"), /* masterSite= */ 2));
    var _ = cluster.operator.drain(0);
    waitUntil(() -> cluster.operator.isDrained(0));
    cluster.network.stallStreams(2, 1, 60 * SECOND);
    for (int count = 0; count < 20; count++) {
      awaitVersion(update(2, KEY, "name"));
    }

    var _ = cluster.network.isolateSite(3);
    var _ = cluster.takeoverOperator.orderTakeover(0, SiteSet.EMPTY.with(3));
    environment.loop.runFor(30 * SECOND);

    assertThat(cluster.timelines.getMembership(0).getSuccession().resolveMaster(3)).isEqualTo(2);
  }
}
