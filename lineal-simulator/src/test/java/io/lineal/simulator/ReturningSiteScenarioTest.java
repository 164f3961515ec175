package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * S4, X6: after a cut, site 0 imports faster than it exports. Its imports lie behind its unsent
 * writes in the log, and cannot be trimmed before those.
 */
class ReturningSiteScenarioTest extends ScriptedScenario {
  private static final int VALUE_BYTES = 10_000;
  private static final int MAX_LOG_BYTES = 600 * VALUE_BYTES;
  private static final int EXPORT_BYTES_PER_SECOND = 15 * VALUE_BYTES;

  ReturningSiteScenarioTest() {
    super(
        /* importsByValue= */ true,
        /* retentionBytes= */ 400 * VALUE_BYTES,
        MAX_LOG_BYTES,
        FaultRates.NONE);
  }

  @Test
  void importsDoNotCountTowardsTheBacklogLimit() {
    cluster.getLog(0).setCapacityBytes(3 * 200 * VALUE_BYTES);

    writeDuringCut(/* ownWriteCount= */ 150, /* remoteWriteCount= */ 250);

    assertThat(submitSmallUpdates()).containsOnly(Status.OK);
    liveness.checkConvergence();
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1026: the log does not record the size of its imports",
      withExceptions = AssertionError.class)
  void importsOfAnEarlierLeaderDoNotCountTowardsTheBacklogLimit() {
    cluster.getLog(0).setCapacityBytes(3 * 200 * VALUE_BYTES);

    List<Status> statuses = runSetUp(this::submitUpdatesAfterAHandover);

    assertThat(statuses).doesNotContain(Status.QUEUE_FULL);
  }

  private List<Status> submitUpdatesAfterAHandover() {
    writeDuringCut(/* ownWriteCount= */ 150, /* remoteWriteCount= */ 250);
    environment.loop.runFor(3 * SECOND);
    Node leader = cluster.selectLeader(0);
    leader.stop(() -> {});
    waitUntil(
        () ->
            cluster.getNodes(0).stream().anyMatch(node -> !node.equals(leader) && node.isLeader()));
    return submitSmallUpdates();
  }

  @Test
  void catchUpPausesBeforeTheLogIsFull() {
    writeDuringCut(/* ownWriteCount= */ 380, /* remoteWriteCount= */ 380);

    assertThat(submitSmallUpdates()).containsOnly(Status.OK);
    liveness.checkConvergence();
  }

  /** Each site needs the other's import to trim, so both must continue above their limits. */
  @Test
  void sitesWithFullLogsDoNotWaitForEachOther() {
    insertKeys();
    List<Runnable> heals = List.of(cluster.network.isolateSite(0), cluster.network.isolateSite(1));
    for (int site = 0; site < 3; site++) {
      writeLargeValues(site, 560);
    }
    long[] unsentPositions = new long[3];
    for (int site = 0; site < 3; site++) {
      unsentPositions[site] = cluster.getLog(site).getLastPosition();
      cluster.network.limitStreamBandwidth(site, 10 * EXPORT_BYTES_PER_SECOND);
    }

    heals.forEach(Runnable::run);
    environment.loop.runFor(30 * SECOND);

    for (int site = 0; site < 3; site++) {
      assertThat(cluster.getLog(site).getTrimPosition()).isGreaterThan(unsentPositions[site] / 2);
    }
    liveness.checkConvergence();
  }

  private void writeDuringCut(int ownWriteCount, int remoteWriteCount) {
    insertKeys();
    Runnable heal = cluster.network.isolateSite(0);
    writeLargeValues(0, ownWriteCount);
    writeLargeValues(1, remoteWriteCount);
    cluster.network.limitStreamBandwidth(1, EXPORT_BYTES_PER_SECOND);
    cluster.network.limitStreamBandwidth(2, EXPORT_BYTES_PER_SECOND);
    heal.run();
  }

  private void insertKeys() {
    liveness.checkConvergence();
    for (int site = 0; site < 3; site++) {
      awaitVersion(write(site, createKey(site), Operation.UPDATE, encodeField("name"), site));
    }
    liveness.checkConvergence();
  }

  private void writeLargeValues(int site, int writeCount) {
    for (int index = 0; index < writeCount; index++) {
      // Each length gives other bytes. A stream would compress a repeated value.
      byte[] fields = encodeLargeField(VALUE_BYTES - index % 100);
      awaitVersion(
          write(site, createKey(site), Operation.UPDATE, fields, WriteRequest.AUTOMATIC_MASTER));
      environment.loop.runFor(10 * MILLISECOND);
    }
  }

  private List<Status> submitSmallUpdates() {
    List<Status> statuses = new ArrayList<>();
    for (int index = 0; index < 120; index++) {
      submitUpdate(0, createKey(0), reply -> statuses.add(reply.status()));
      environment.loop.runFor(500 * MILLISECOND);
    }
    return statuses;
  }

  private static Key createKey(int masterSite) {
    return Key.of("site-" + masterSite);
  }
}
