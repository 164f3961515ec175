package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.ReplicaStatus;
import io.lineal.core.message.Impairment;
import io.lineal.protocol.Key;
import io.lineal.protocol.Status;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * H1 to H4 at site 0, which takes 50 writes per second. Each one misses the cache, and half of them
 * load their record.
 */
class HealthScenarioTest extends ScriptedScenario {
  private static final long WRITE_INTERVAL = 20 * MILLISECOND;
  private static final long MAX_WRITE_GAP = 2 * SECOND;
  private static final int KEY_COUNT = 64;
  private static final int CACHE_CAPACITY = 16;

  private final Node preferred = cluster.getNodes(0).getFirst();
  private final Node standby = cluster.getNodes(0).getLast();
  private int writeCount;

  /** The start of the latest write that was acknowledged within half a second. */
  private long servedNanos;

  private long longestGapNanos;

  HealthScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
  }

  @BeforeEach
  void startWrites() {
    cluster.getNodes(0).forEach(node -> node.getStore().setCapacity(CACHE_CAPACITY));
    liveness.checkConvergence();
    writeFor(5 * SECOND);
    assertThat(preferred.isLeader()).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void leaderWithFailingDiskIsReplacedAndReturns(DiskDevice.Fault fault) {
    Runnable repair = preferred.getDevice().startFault(fault);

    assertReplacedOnce("its");
    assertThat(standby.getStatus().synchronizedStandbyCount()).isZero();
    assertReturnsAfter(repair);
  }

  @Test
  void leaderCutFromItsQueueIsReplacedAndReturns() {
    Runnable repair =
        cluster.getLog(0).faults.startSilence(process -> process == preferred.getProcess());

    assertReplacedOnce(Impairment.QUEUE_UNREACHABLE.getDescription());
    assertReturnsAfter(repair);
  }

  @Test
  void leaderCutFromOtherSitesIsReplacedAndReturns() {
    Runnable repair =
        cluster.network.cutLinks(
            (from, to) -> from.site != to.site && (from == preferred || to == preferred), false);

    assertThat(environment.loop.runUntil(standby::isLeader, 1200 * MILLISECOND)).isTrue();
    long epoch = standby.getStatus().epoch();
    awaitVersion(update(1, KEY, "forwarded"));
    writeFor(30 * SECOND);
    assertThat(getHighestEpoch()).isEqualTo(epoch);
    assertThat(preferred.getStatus().healthy()).isFalse();
    assertThat(preferred.getStatus().problem())
        .contains(Impairment.SITES_UNREACHABLE.getDescription());
    assertReturnsAfter(repair);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowDiskOfAnIdleStandbyGetsNoLeadership(boolean requiresLoads) {
    preferred.getStore().setRequiresLoads(requiresLoads);
    preferred.getDevice().startFault(DiskDevice.Fault.SLOW);
    writeFor(3 * SECOND);
    long epoch = standby.getStatus().epoch();
    environment.loop.runFor(120 * SECOND);

    assertThat(standby.isLeader()).isTrue();
    assertThat(standby.getStatus().epoch()).isEqualTo(epoch);
    assertThat(preferred.getStatus().problem()).contains(Impairment.READS_SLOW.getDescription());
  }

  @ParameterizedTest
  @EnumSource(names = {"SLOW", "HUNG"})
  void diskThatFailsUnderAnIdleStandbyGetsNoLeadership(DiskDevice.Fault fault) {
    preferred.stop(preferred::start);
    waitUntil(() -> preferred.isRunning() && preferred.getStatus().readable());
    preferred.startWarmUp(10 * SECOND);
    environment.loop.runFor(9 * SECOND);
    long epoch = standby.getStatus().epoch();

    Runnable repair = preferred.getDevice().startFault(fault);
    environment.loop.runFor(60 * SECOND);

    assertThat(getHighestEpoch()).isEqualTo(epoch);
    assertThat(preferred.getStatus().problem()).contains("its disk");
    assertReturnsAfter(repair);
  }

  @Test
  void shortDiskStallsReplaceNoLeader() {
    long epoch = preferred.getStatus().epoch();
    for (int stallCount = 0; stallCount < 20; stallCount++) {
      Runnable repair = preferred.getDevice().startFault(DiskDevice.Fault.HUNG);
      writeFor(400 * MILLISECOND);
      repair.run();
      writeFor(400 * MILLISECOND);
      assertThat(preferred.getStatus().problem()).isEmpty();
    }

    assertThat(getHighestEpoch()).isEqualTo(epoch);
  }

  @ParameterizedTest
  @EnumSource
  void replicasWithTheSameDiskFaultDoNotAlternate(DiskDevice.Fault fault) {
    long epoch = preferred.getStatus().epoch();
    List<Runnable> repairs =
        cluster.getNodes(0).stream().map(node -> node.getDevice().startFault(fault)).toList();
    writeFor(40 * SECOND);

    assertThat(getHighestEpoch()).isLessThanOrEqualTo(epoch + 1);
    repairs.forEach(Runnable::run);
    liveness.checkConvergence();
    liveness.checkKeysWritable();
  }

  /** The disks keep up with a standby's load, but not with the reads of a leader. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void overloadThatFollowsTheLeaderMovesItOnce(boolean requiresLoads) {
    cluster.getNodes(0).forEach(node -> node.getStore().setRequiresLoads(requiresLoads));
    long epoch = preferred.getStatus().epoch();
    for (int second = 0; second < 120; second++) {
      Runnable repair = cluster.selectLeader(0).getDevice().startFault(DiskDevice.Fault.SLOW);
      writeFor(SECOND);
      Node leader = cluster.selectLeader(0);
      // The next fault starts before this one ends, so that the backlog stays.
      environment.loop.schedule(MILLISECOND, repair);
      assertThat(leader.getStatus().healthy()).isTrue();
    }

    assertThat(getHighestEpoch()).isEqualTo(epoch + 1);
  }

  /** The first leader's loads are late, but its disk completes many reads at once. */
  @Test
  void successorWithFarSlowerDiskLeavesToo() {
    long epoch = preferred.getStatus().epoch();
    preferred.getStore().setLoadLatency(700 * MILLISECOND);
    for (int step = 0; step < 50 && !standby.isLeader(); step++) {
      writeFor(100 * MILLISECOND);
    }
    assertThat(standby.isLeader()).isTrue();

    standby.getDevice().startFault(DiskDevice.Fault.SLOW);
    preferred.getStore().setLoadLatency(0);
    writeFor(10 * SECOND);

    assertThat(preferred.isLeader()).isTrue();
    writeFor(30 * SECOND);
    assertThat(longestGapNanos).isLessThan(MAX_WRITE_GAP);
    assertThat(getHighestEpoch()).isEqualTo(epoch + 2);
  }

  @Test
  void silentQueueAndCutOffSiteMoveNoLeader() {
    long epoch = preferred.getStatus().epoch();
    Runnable repair = cluster.getLog(0).faults.startSilence(_ -> true);
    writeFor(1500 * MILLISECOND);
    repair.run();
    Runnable heal = cluster.network.isolateSite(0);
    writeFor(10 * SECOND);

    assertThat(cluster.getNodes(0)).allMatch(node -> node.getStatus().healthy());
    heal.run();
    writeFor(10 * SECOND);
    assertThat(getHighestEpoch()).isEqualTo(epoch);
  }

  @Test
  void slowQueueMakesNoReplicaUnhealthyButAnOutageDoes() {
    long epoch = preferred.getStatus().epoch();
    BooleanSupplier isAnyUnhealthy =
        () -> cluster.getNodes(0).stream().anyMatch(node -> !node.getStatus().healthy());
    for (int stallCount = 0; stallCount < 10; stallCount++) {
      Runnable repair = cluster.getLog(0).faults.startSilence(_ -> true);
      assertThat(environment.loop.runUntil(isAnyUnhealthy, 900 * MILLISECOND)).isFalse();
      assertThat(preferred.getStatus().problem()).contains("queue");
      repair.run();
      writeFor(200 * MILLISECOND);
    }
    assertThat(getHighestEpoch()).isEqualTo(epoch);

    var _ = cluster.getLog(0).faults.startSilence(_ -> true);
    environment.loop.runFor(4 * SECOND);
    assertThat(cluster.getNodes(0)).noneMatch(node -> node.getStatus().healthy());
  }

  @Test
  void leaderChangesAtAnotherSiteImpairNoReplica() {
    for (int changeCount = 0; changeCount < 10; changeCount++) {
      Node remoteLeader = cluster.selectLeader(1);
      remoteLeader.stop(remoteLeader::start);
      BooleanSupplier isAnyImpaired =
          () -> cluster.getNodes(0).stream().anyMatch(node -> !node.getStatus().healthy());

      assertThat(
              environment.loop.runUntil(
                  isAnyImpaired, 4 * SECOND + changeCount * 50L * MILLISECOND))
          .isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void standbyThatIsCutFromItsLeaderDoesNotFenceIt(boolean hasWrites) {
    long epoch = preferred.getStatus().epoch();
    cluster.network.cutLinks((from, to) -> from.site == 0 && to.site == 0, false);
    if (hasWrites) {
      writeFor(20 * SECOND);
    } else {
      environment.loop.runFor(20 * SECOND);
    }

    assertThat(getHighestEpoch()).isEqualTo(epoch);
    assertThat(standby.getStatus().problem())
        .contains(Impairment.LEADER_UNREACHABLE.getDescription());
    preferred.crash();
    assertThat(environment.loop.runUntil(standby::isLeader, SECOND)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {500, 5000})
  void standbyThatWasCutFromEverythingDoesNotFenceOnItsReturn(long cutMillis) {
    long epoch = preferred.getStatus().epoch();
    Runnable heal = cluster.network.cutLinks((from, to) -> from == standby || to == standby, false);
    Runnable repair =
        cluster.getLog(0).faults.startSilence(process -> process == standby.getProcess());
    writeFor(cutMillis * MILLISECOND);
    assertThat(standby.getStatus().problem()).doesNotContain("cannot open the log");
    repair.run();
    writeFor(3 * SECOND);
    heal.run();

    assertThat(getHighestEpoch()).isEqualTo(epoch);
  }

  @Test
  void leaderThatReachesOnlyItsQueueIsReplaced() {
    cluster.network.cutLinks((from, to) -> from == preferred || to == preferred, false);
    writeFor(3 * SECOND);
    long epoch = standby.getStatus().epoch();
    writeFor(20 * SECOND);

    assertThat(standby.isLeader()).isTrue();
    assertThat(getHighestEpoch()).isEqualTo(epoch);
  }

  @Test
  void starvedLeaderIsKept() {
    long epoch = preferred.getStatus().epoch();
    cluster.getNodes(0).forEach(node -> node.getProcess().startStarvation(SECOND));
    writeFor(60 * SECOND);
    assertThat(getHighestEpoch()).isEqualTo(epoch);
  }

  @Test
  void pausesOnABusyMachineReplaceNoLeaderButAnExitDoes() {
    long epoch = preferred.getStatus().epoch();
    cluster.getNodes(0).forEach(node -> node.getProcess().startStarvation(100 * MILLISECOND));
    writeFor(10 * SECOND);
    for (int pauseCount = 0; pauseCount < 10; pauseCount++) {
      preferred.getProcess().pause();
      writeFor(600 * MILLISECOND);
      preferred.getProcess().resume();
      writeFor(2 * SECOND);
    }

    assertThat(getHighestEpoch()).isEqualTo(epoch);
    preferred.crash();
    environment.loop.runFor(10 * MILLISECOND);
    standby.run(replica -> replica.handleDisconnect(preferred.id));
    assertThat(environment.loop.runUntil(standby::isLeader, 500 * MILLISECOND)).isTrue();
  }

  @Test
  void frozenLeaderOnAnIdleMachineIsReplacedWithinTheSuspicionTimeout() {
    preferred.getProcess().pause();

    assertThat(environment.loop.runUntil(standby::isLeader, 350 * MILLISECOND)).isTrue();
  }

  @Test
  void leaderWhoseThreadHangsIsReplaced() {
    preferred.getProcess().blockThread(60 * SECOND);

    assertThat(environment.loop.runUntil(standby::isLeader, 1600 * MILLISECOND)).isTrue();
  }

  @Test
  void stoppingLeaderWithHungDiskEnds() {
    preferred.getDevice().startFault(DiskDevice.Fault.HUNG);
    writeFor(200 * MILLISECOND);
    boolean[] stopped = {false};
    preferred.run(replica -> replica.stop(() -> stopped[0] = true));

    assertThat(environment.loop.runUntil(() -> stopped[0], MAX_WRITE_GAP)).isTrue();
    waitUntil(standby::isLeader);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stoppingReplicaCheckpointsAllThatItHasApplied(boolean isLeader) {
    Node node = isLeader ? preferred : standby;
    long position = node.getStatus().position();
    assertThat(node.getCheckpoint().position()).isLessThan(position);

    node.stop(() -> {});
    waitUntil(() -> !node.getProcess().isAlive());

    assertThat(node.getCheckpoint().position()).isGreaterThanOrEqualTo(position);
  }

  @Test
  void standbyThatIsFarBehindIsNotHealthy() {
    standby.getProcess().pause();
    writeFor(5 * SECOND);
    standby.getStore().setLoadLatency(400 * MILLISECOND);
    standby.getProcess().resume();
    writeFor(4 * SECOND);

    assertThat(standby.getStatus().healthy()).isFalse();
    assertThat(standby.getStatus().problem()).contains(Impairment.LAGGING.getDescription());
    standby.getStore().setLoadLatency(0);
    writeFor(5 * SECOND);
    assertThat(standby.getStatus().healthy()).isTrue();
  }

  /** Writes resume in time, and the impaired replica does not get the leadership back. */
  private void assertReplacedOnce(String expectedProblem) {
    long epoch = preferred.getStatus().epoch();
    writeFor(30 * SECOND);

    assertThat(longestGapNanos).isLessThan(MAX_WRITE_GAP);
    assertThat(standby.isLeader()).isTrue();
    assertThat(standby.getStatus().epoch()).isEqualTo(epoch + 1);
    ReplicaStatus status = preferred.getStatus();
    assertThat(status.healthy()).isFalse();
    assertThat(status.problem()).contains(expectedProblem);
  }

  private void assertReturnsAfter(Runnable repair) {
    repair.run();
    writeFor(20 * SECOND);

    assertThat(longestGapNanos).isLessThan(MAX_WRITE_GAP);
    assertThat(preferred.isLeader()).isTrue();
    assertThat(cluster.getNodes(0)).allMatch(node -> node.getStatus().healthy());
    liveness.checkConvergence();
  }

  private long getHighestEpoch() {
    return Math.max(preferred.getStatus().epoch(), standby.getStatus().epoch());
  }

  private void writeFor(long durationNanos) {
    servedNanos = environment.loop.getNanos();
    longestGapNanos = 0;
    for (long count = durationNanos / WRITE_INTERVAL; count > 0; count--) {
      long startNanos = environment.loop.getNanos();
      longestGapNanos = Math.max(longestGapNanos, startNanos - servedNanos);
      submitUpdate(
          0,
          Key.of("user" + writeCount++ % KEY_COUNT),
          reply -> {
            if (reply.status() == Status.OK
                && environment.loop.getNanos() - startNanos < SECOND / 2) {
              servedNanos = Math.max(servedNanos, startNanos);
            }
          });
      environment.loop.runFor(WRITE_INTERVAL);
    }
  }
}
