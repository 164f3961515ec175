package io.lineal.simulator;

import static io.lineal.core.format.Membership.VERSION_STEP;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.SiteCondition;
import io.lineal.core.format.LostRange;
import io.lineal.core.format.SiteSet;
import io.lineal.core.spi.Transport.Lane;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** B10, B11: site 0 is destroyed while the other sites have lost their imports by reference. */
class ForcedRecoveryScenarioTest extends ScriptedScenario {
  private static final Key LOST_KEY = Key.of("lost");
  private static final long STALL_NANOS = 60 * SECOND;

  ForcedRecoveryScenarioTest() {
    super(
        new Configuration(
                List.of(2, 2, 2),
                /* importsByValue= */ false,
                /* suspicionTimeout= */ Duration.ofMillis(250),
                /* historyBytes= */ 4000,
                /* memoryBytes= */ 1L << 30,
                /* retentionBytes= */ 1 << 26,
                /* maxLogBytes= */ 1 << 30,
                FaultRates.NONE)
            .withTombstoneRetention(Configuration.SHORT_TOMBSTONE_RETENTION));
    liveness.checkSitesServing();
  }

  @Test
  void rebuildReportsTheLostWritesOfARemovedSite() {
    writeAtSiteTwo();
    cluster.siteChanger.removeSite(2);
    liveness.checkSitesServing();

    destroySiteZero();
    restartWithEmptyDisks(cluster.getNodes(1));
    rebuildSiteZero();

    liveness.checkConvergence();
    assertThat(cluster.timelines.getLatest(KEY).number()).isEqualTo(VERSION_STEP + 3);
    assertThat(cluster.timelines.getMasterSite(KEY)).isZero();
    assertThat(cluster.timelines.getMasterSite(OTHER_KEY)).isEqualTo(1);
    assertThat(awaitVersion(readAny(1, LOST_KEY))).isZero();
    assertThat(getCondition(0).lostRanges()).map(LostRange::lastCommitMillis).containsExactly(0L);
    liveness.checkKeysWritable();
  }

  @Test
  void rebuildReportsTheLostWritesOfASiteThatWasTakenOver() {
    writeAtSiteTwo();
    liveness.checkConvergence();
    var _ = cluster.network.isolateSite(2);
    Runnable withdraw = cluster.takeoverOperator.orderTakeover(0, SiteSet.EMPTY.with(2));
    environment.loop.runFor(STALL_NANOS / 2);
    withdraw.run();
    assertThat(cluster.timelines.takeoverChecker.isTakenOver(2)).isTrue();

    destroySiteZero();
    restartWithEmptyDisks(cluster.getNodes(1));
    rebuildSiteZero();

    liveness.checkConvergence();
    assertThat(cluster.timelines.getLatest(KEY).number()).isGreaterThan(2 * VERSION_STEP);
    assertThat(cluster.timelines.getMasterSite(OTHER_KEY)).isEqualTo(1);
    assertThat(awaitVersion(readAny(1, LOST_KEY))).isZero();
    liveness.checkKeysWritable();
  }

  @Test
  void rebuiltSuccessorExceedsTheVersionThatItHadInherited() {
    cluster.getNodes(1).getLast().crash(); // The log is kept for this standby.
    awaitVersion(updateWithMaster(0, KEY, /* masterSite= */ 0));
    awaitVersion(moveKey(KEY, 1));
    awaitVersion(moveKey(KEY, 0));
    awaitVersion(moveKey(KEY, 2));
    environment.loop.runFor(SECOND);
    for (Node source : cluster.getNodes(0)) {
      for (Node target : cluster.getNodes(1)) {
        cluster.network.stallLane(source, target, Lane.STREAM, STALL_NANOS);
      }
    }
    var _ = cluster.network.isolateSite(2);
    Runnable withdraw = cluster.takeoverOperator.orderTakeover(0, SiteSet.EMPTY.with(2));
    environment.loop.runFor(STALL_NANOS / 2);
    withdraw.run();
    long inheritedVersion = awaitVersion(updateWithMaster(0, KEY, /* masterSite= */ 0));

    destroySiteZero();
    restartWithEmptyDisks(cluster.getNodes(1));
    rebuildSiteZero();

    assertThat(awaitVersion(update(0, KEY, "name"))).isGreaterThan(inheritedVersion);
    liveness.checkConvergence();
  }

  @Test
  void rebuildWaitsForASilentStandbyThatHasTheImports() {
    writeAtSiteTwo();
    cluster.siteChanger.removeSite(2);
    liveness.checkSitesServing();
    awaitVersion(update(0, Key.of("uncheckpointed"), "name"));
    environment.loop.runFor(SECOND);
    Node standby = cluster.getNodes(1).getLast();

    standby.crash();
    destroySiteZero();
    restartWithEmptyDisks(List.of(cluster.getNodes(1).getFirst()));
    cluster.operator.rebuild(0);
    environment.loop.runFor(STALL_NANOS);

    assertThat(getCondition(0).state()).isEqualTo(SiteCondition.State.REBUILDING);
    assertThat(getCondition(0).awaitedSites()).containsExactly(1);
    standby.start();
    liveness.checkSitesServing();
    liveness.checkConvergence();
    assertThat(cluster.timelines.getLatest(KEY).number()).isEqualTo(VERSION_STEP + 5);
    assertThat(cluster.timelines.isAbsent(LOST_KEY)).isFalse();
  }

  @Test
  void rebuildWaitsForAnImpairedStandbyThatHasTheImports() {
    writeAtSiteTwo();
    cluster.siteChanger.removeSite(2);
    liveness.checkSitesServing();
    Node standby = cluster.getNodes(1).getLast();
    standby.crash();
    // The standby misses this import, so it is not promoted before the rebuild.
    awaitVersion(update(0, Key.of("uncheckpointed"), "name"));
    environment.loop.runFor(SECOND);

    Runnable heal = cluster.network.cutLinks((from, to) -> from.site == 0 && to == standby, false);
    destroySiteZero();
    restartWithEmptyDisks(List.of(cluster.getNodes(1).getFirst()));
    environment.loop.runFor(10 * SECOND);
    standby.start();
    environment.loop.runFor(20 * SECOND);
    cluster.operator.rebuild(0);
    environment.loop.runFor(STALL_NANOS);

    assertThat(getCondition(0).state()).isEqualTo(SiteCondition.State.REBUILDING);
    heal.run();
    liveness.checkSitesServing();
    liveness.checkConvergence();
    assertThat(cluster.timelines.isAbsent(LOST_KEY)).isFalse();
  }

  @Test
  void rebuildWaitsForAStandbyThatIsStillCatchingUp() {
    writeAtSiteTwo();
    cluster.siteChanger.removeSite(2);
    liveness.checkSitesServing();
    environment.loop.runFor(SECOND);
    Node standby = cluster.getNodes(1).getLast();
    standby.crash();
    for (int index = 0; index < 400; index++) {
      awaitVersion(updateWithMaster(1, Key.of("key" + index), /* masterSite= */ 1));
    }

    destroySiteZero();
    restartWithEmptyDisks(List.of(cluster.getNodes(1).getFirst()));
    cluster.operator.rebuild(0);
    environment.loop.runFor(5 * SECOND);
    standby.start();
    standby.setApplyTime(SECOND / 16);
    environment.loop.runFor(STALL_NANOS / 3);
    standby.setApplyTime(0);

    liveness.checkSitesServing();
    liveness.checkConvergence();
    assertThat(cluster.timelines.isAbsent(LOST_KEY)).isFalse();
  }

  @Test
  void rebuildFromDisksOlderThanAPurgeRestoresNoPurgedRecord() {
    awaitVersion(updateWithMaster(1, OTHER_KEY, /* masterSite= */ 1));
    insertKeyThrough(1);
    // Each log is kept for its dead standby, so that empty disks can replay it.
    List.of(1, 2).forEach(site -> cluster.getNodes(site).getLast().crash());
    awaitVersion(write(0, KEY, Operation.DELETE, Bytes.EMPTY, /* masterSite= */ 0));
    environment.loop.runFor(10 * STALL_NANOS);
    assertThat(cluster.timelines.getMembership(1).purge().completed().number()).isOne();

    destroySiteZero();
    restartWithEmptyDisks(
        Stream.of(1, 2).flatMap(site -> cluster.getNodes(site).stream()).toList());
    rebuildSiteZero();

    liveness.checkConvergence();
    assertThat(environment.getCoverage()).containsKey(Coverage.FORCED_RECOVERY);
    assertThat(awaitVersion(readAny(0, KEY))).isZero();
    assertThat(awaitVersion(readAny(0, OTHER_KEY))).isEqualTo(1);
    liveness.checkKeysWritable();
  }

  @Test
  void releasedTombstoneOfTheLostRangeReachesAnOldStandby() {
    List.of(0, 2).forEach(site -> cluster.getNodes(site).getLast().crash());
    awaitVersion(updateWithMaster(1, KEY, /* masterSite= */ 1));
    awaitVersion(moveKey(KEY, 0));
    environment.loop.runFor(5 * STALL_NANOS);
    Node leader = cluster.getNodes(1).getFirst();
    Node standby = cluster.getNodes(1).getLast();
    standby.crash();
    awaitVersion(updateWithMaster(0, KEY, /* masterSite= */ 0));
    awaitVersion(write(0, KEY, Operation.DELETE, Bytes.EMPTY, /* masterSite= */ 0));
    assertThat(environment.loop.runUntil(() -> isPrepared(1) && isPrepared(2), 10 * STALL_NANOS))
        .isTrue();

    destroySiteZero();
    restartWithEmptyDisks(cluster.getNodes(2));
    leader.crash();
    leader.replaceDisk(standby.getDisk().createCrashImage(environment));
    leader.start();
    cluster.operator.rebuild(0);
    environment.loop.runFor(STALL_NANOS / 3);
    standby.start();

    liveness.checkConvergence();
    assertThat(environment.getCoverage()).containsKey(Coverage.RELEASE_FOR_LOST_SITE);
    assertThat(standby.getStatus().counters().completedCopies()).isOne();
    assertThat(cluster.timelines.isAbsent(KEY)).isTrue();
  }

  private boolean isPrepared(int site) {
    return cluster.timelines.getMembership(site).purge().prepared().contains(site);
  }

  /**
   * Site 1 has version 3 of {@link #KEY} in its log, which names site 2. Of version 4, the move to
   * site 0 and {@link #LOST_KEY}, it has only references.
   */
  private void writeAtSiteTwo() {
    logMovesByReference();
    awaitVersion(updateWithMaster(0, KEY, /* masterSite= */ 0));
    awaitVersion(moveKey(KEY, 1));
    awaitVersion(moveKey(KEY, 2));
    awaitVersion(updateWithMaster(2, KEY, /* masterSite= */ 2));
    awaitVersion(moveKey(KEY, 0));
    awaitVersion(updateWithMaster(2, LOST_KEY, /* masterSite= */ 2));
    awaitVersion(moveKey(LOST_KEY, 0));
    awaitVersion(updateWithMaster(2, OTHER_KEY, /* masterSite= */ 2));
    awaitVersion(moveKey(OTHER_KEY, 1));
  }

  private Client.Call updateWithMaster(int site, Key key, int masterSite) {
    return write(site, key, Operation.UPDATE, encodeField("name"), masterSite);
  }

  private SiteCondition getCondition(int site) {
    return cluster.selectLeader(site).getStatus().siteCondition();
  }
}
