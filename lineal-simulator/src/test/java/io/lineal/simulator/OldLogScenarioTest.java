package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.Change;
import io.lineal.core.format.SiteSet;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Operation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** B12 on a log as release 0.1.0 wrote it, which has other sites' mutations only by reference. */
class OldLogScenarioTest extends ScriptedScenario {
  OldLogScenarioTest() {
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
  }

  @Test
  void rebuiltSuccessorReusesNoVersion() {
    moveRecordThroughSiteOne();
    awaitVersion(moveKey(KEY, 2));
    environment.loop.runFor(SECOND);

    checkRebuildOfSuccessor();
  }

  @Test
  void rebuiltSuccessorReusesNoVersionAfterAMoveByReference() {
    Runnable upgrade = startFirstRelease();
    moveRecordThroughSiteOne();
    awaitVersion(moveKey(KEY, 2));
    environment.loop.runFor(SECOND);
    upgrade.run();

    checkRebuildOfSuccessor();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forcedRecoveryRevivesNoKeyWhoseDeleteWasLoggedByReference(boolean isPurgedBeforeUpgrade) {
    Runnable upgrade = startFirstRelease();
    liveness.checkSitesServing();
    cluster.siteChanger.removeSite(2);
    moveRecordThroughSiteOne();
    awaitVersion(write(0, KEY, Operation.DELETE, Bytes.EMPTY, /* masterSite= */ 0));
    environment.loop.runFor(SECOND);
    Runnable heal = isPurgedBeforeUpgrade ? () -> {} : cluster.network.isolateSite(0);
    upgrade.run();
    assertThat(hasPurged()).isEqualTo(isPurgedBeforeUpgrade);
    heal.run();
    assertThat(environment.loop.runUntil(this::hasPurged, 600 * SECOND)).isTrue();

    destroySiteZero();
    restartWithEmptyDisks(cluster.getNodes(1));
    rebuildSiteZero();

    liveness.checkConvergence();
    assertThat(awaitVersion(readAny(0, KEY))).isZero();
  }

  private boolean hasPurged() {
    return cluster.timelines.getMembership(1).purge().completed().number() > 0;
  }

  /** Returns the upgrade of site 1, which follows a checkpoint of the imports. */
  private Runnable startFirstRelease() {
    SimulatedLog log = cluster.getLog(1);
    Runnable useCurrentFormat = log.converter.useFirstFormat();
    log.converter.omitChanges(OldLogScenarioTest::isLoggedByReference);
    return () -> {
      environment.loop.runFor(300 * SECOND);
      Node leader = cluster.getNodes(1).getFirst();
      leader.crash();
      useCurrentFormat.run();
      leader.start();
      environment.loop.runFor(TIMEOUT);
    };
  }

  private static boolean isLoggedByReference(Change change) {
    return change.isMutation() && change.getOrigin() != 1 && change.getNextMasterSite() != 1;
  }

  private void moveRecordThroughSiteOne() {
    liveness.checkSitesServing();
    cluster.getNodes(1).getLast().crash();
    var _ = cluster.getLog(1).suspendTrimming();
    awaitVersion(updateAtSiteZero());
    awaitVersion(moveKey(KEY, 1));
    awaitVersion(moveKey(KEY, 0));
  }

  private void checkRebuildOfSuccessor() {
    var _ = cluster.network.isolateSite(2);
    Runnable withdraw = cluster.takeoverOperator.orderTakeover(0, SiteSet.EMPTY.with(2));
    environment.loop.runFor(20 * SECOND);
    withdraw.run();
    long inheritedVersion = awaitVersion(updateAtSiteZero());

    destroySiteZero();
    restartWithEmptyDisks(cluster.getNodes(1));
    rebuildSiteZero();

    assertThat(awaitVersion(update(0, KEY, "name"))).isGreaterThan(inheritedVersion);
  }

  private Client.Call updateAtSiteZero() {
    return write(0, KEY, Operation.UPDATE, encodeField("name"), /* masterSite= */ 0);
  }
}
