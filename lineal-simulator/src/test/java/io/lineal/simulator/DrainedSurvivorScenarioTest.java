package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.SiteSet;
import io.lineal.core.spi.Transport.Lane;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** K5: site 0 is taken over while the drained site 2 cannot replay the log of site 1. */
class DrainedSurvivorScenarioTest extends ScriptedScenario {
  private static final long STALL_NANOS = 8 * SECOND;

  private final Runnable undrain;

  DrainedSurvivorScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 500);
    liveness.checkSitesServing();
    awaitVersion(update(0, KEY, "name"));
    awaitVersion(write(1, OTHER_KEY, Operation.UPDATE, encodeField("name"), /* masterSite= */ 1));
    undrain = cluster.operator.drain(2);
    waitUntil(() -> cluster.operator.isDrained(2));
  }

  @Test
  void drainedSiteBehindTheRetentionCopiesFromTheSuccessor() {
    fallBehindTheRetention();

    checkTakeover();
  }

  /** The copy runs about 12 s after the order. */
  @ParameterizedTest
  @CsvSource({"1, 8000", "1, 12050", "1, 12200", "2, 8000", "2, 12050", "2, 12200"})
  void failoverDuringTheCopyOnlyDelaysTheTakeover(int site, long delayMillis) {
    fallBehindTheRetention();
    environment.loop.schedule(
        delayMillis * MILLISECOND,
        () -> {
          Node leader = cluster.selectLeader(site);
          leader.crash();
          leader.start();
        });

    checkTakeover();
  }

  private void fallBehindTheRetention() {
    Runnable heal = cluster.network.isolateSite(2);
    for (int count = 0; count < 60; count++) {
      awaitVersion(update(0, KEY, "name"));
      awaitVersion(update(1, OTHER_KEY, "name"));
      environment.loop.runFor(SECOND);
    }
    awaitVersion(write(1, OTHER_KEY, Operation.MOVE, Bytes.EMPTY, /* masterSite= */ 0));
    delayCatchUpUntilTheFence();
    heal.run();
  }

  @Test
  void drainedSiteThatLacksAMoveOfTheLostSiteCopiesFromTheSuccessor() {
    cluster.network.stallStreams(0, 2, STALL_NANOS);
    delayCatchUpUntilTheFence();
    awaitVersion(moveKey(KEY, 1));
    awaitVersion(update(1, KEY, "name"));

    checkTakeover();
  }

  private void delayCatchUpUntilTheFence() {
    long nanos = 12 * SECOND;
    cluster.network.stallStreams(1, 2, nanos);
    for (Node source : cluster.getNodes(1)) {
      cluster
          .getNodes(2)
          .forEach(node -> cluster.network.stallLane(source, node, Lane.COPY, nanos));
    }
  }

  private void checkTakeover() {
    var _ = cluster.network.isolateSite(0);
    Runnable withdraw = cluster.takeoverOperator.orderTakeover(1, SiteSet.EMPTY.with(0));
    environment.loop.runFor(30 * SECOND);

    assertThat(cluster.timelines.takeoverChecker.isTakenOver(0)).isTrue();
    assertThat(cluster.timelines.getMembership(1).getSuccession().resolveMaster(0)).isEqualTo(1);
    withdraw.run();
    undrain.run();
    liveness.checkConvergence();
    liveness.checkKeysWritable();
  }
}
