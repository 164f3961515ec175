package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.SiteSet;
import io.lineal.protocol.Operation;
import io.lineal.protocol.WriteRequest;
import org.junit.jupiter.api.Test;

/** K4: site 1 finalizes the stream of site 0 while its log is nearly full. */
class FullLogTakeoverScenarioTest extends ScriptedScenario {
  private static final int MAX_LOG_BYTES = 400_000;
  private static final int FIELD_BYTES = 4000;
  private static final long STALL_NANOS = 60 * SECOND;

  FullLogTakeoverScenarioTest() {
    super(/* importsByValue= */ false, MAX_LOG_BYTES / 8, MAX_LOG_BYTES, FaultRates.NONE);
  }

  /** Only the end of the takeover lets site 2 import the mutations of site 1, and so trim them. */
  @Test
  void takeoverEndsAlthoughNoSurvivorCanImportFromTheCoordinator() {
    insertKeyThrough(2);
    long stallEndNanos = environment.loop.getNanos() + STALL_NANOS;
    cluster.network.stallStreams(0, 2, STALL_NANOS);
    cluster.network.stallStreams(1, 2, STALL_NANOS);
    moveKeyAfterAnImportThatNoSurvivorKeeps();
    fillLogOfSiteOne();
    environment.loop.runFor(stallEndNanos - environment.loop.getNanos() - 2 * SECOND);

    Runnable withdraw = cluster.takeoverOperator.orderTakeover(2, SiteSet.EMPTY.with(0));

    assertThat(
            environment.loop.runUntil(
                () -> cluster.timelines.takeoverChecker.isTakenOver(0), 30 * SECOND))
        .isTrue();
    withdraw.run();
    liveness.checkSitesServing();
    liveness.checkConvergence();
    assertThat(cluster.timelines.getLatest(KEY).fields()).containsKey("large");
  }

  private void moveKeyAfterAnImportThatNoSurvivorKeeps() {
    awaitVersion(update(0, OTHER_KEY, "lost"));
    awaitVersion(moveKey(KEY, 1));
    waitUntil(() -> cluster.timelines.getTimeline(KEY).isLogged(1, 4));
    var _ = cluster.network.isolateSite(0);
    cluster.getNodes(1).forEach(Node::crash);
    cluster.getNodes(1).forEach(Node::start);
    environment.loop.runFor(5 * SECOND);
  }

  private void fillLogOfSiteOne() {
    byte[] fields = encodeLargeField(FIELD_BYTES);
    while (cluster.selectLeader(1).getStatus().logBytes() < MAX_LOG_BYTES - 2 * FIELD_BYTES) {
      awaitVersion(write(1, KEY, Operation.UPDATE, fields, WriteRequest.AUTOMATIC_MASTER));
      environment.loop.runFor(SECOND / 3);
    }
  }
}
