package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.SiteSet;
import io.lineal.core.spi.Transport.Lane;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Operation;
import org.junit.jupiter.api.Test;

/** K5: site 1 moves a record to site 0, which is taken over before site 2 has that move. */
class LostSuccessorScenarioTest extends ScriptedScenario {
  LostSuccessorScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
  }

  @Test
  void successorIsNotTheOnlySiteWithItsMoves() {
    liveness.checkSitesServing();
    awaitVersion(write(1, KEY, Operation.UPDATE, encodeField("name"), /* masterSite= */ 1));
    liveness.checkConvergence();
    for (Node source : cluster.getNodes(1)) {
      for (Node target : cluster.getNodes(2)) {
        cluster.network.stallLane(source, target, Lane.STREAM, 40 * SECOND);
      }
    }
    awaitVersion(write(1, KEY, Operation.MOVE, Bytes.EMPTY, /* masterSite= */ 0));
    var _ = cluster.network.isolateSite(0);

    Runnable withdraw = cluster.takeoverOperator.orderTakeover(1, SiteSet.EMPTY.with(0));
    environment.loop.runFor(25 * SECOND);
    withdraw.run();

    assertThat(cluster.timelines.getMembership(1).getSuccession().resolveMaster(0)).isEqualTo(2);
    liveness.checkConvergence();
    liveness.checkKeysWritable();
  }
}
