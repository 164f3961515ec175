package io.lineal.bench.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.bench.FakeDriver;
import io.lineal.bench.generator.MasterTracker.Route;
import io.lineal.bench.verify.ExpectedState;
import io.lineal.bench.workload.KeyOwnership;
import io.lineal.bench.workload.Workload;
import io.lineal.bench.workload.WorkloadFile;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The user's record starts at site 0, and every round trip is 100 ms. */
class MasterTrackerTest {
  private static final int USER = 0;
  private static final long MILLI = 1_000_000;

  private final Tally tally = new Tally();
  private final MasterTracker oldSite;
  private final MasterTracker newSite;
  private final MasterTracker thirdSite;

  MasterTrackerTest() throws IOException {
    FakeDriver driver = new FakeDriver(Duration.ofMillis(100));
    Workload workload = WorkloadFile.readPeak().withRecordCount(1);
    ExpectedState state = new ExpectedState(workload, 1, KeyOwnership.ofAllKeys(workload));
    oldSite = new MasterTracker(driver, state, 0);
    newSite = new MasterTracker(driver, state, 1);
    thirdSite = new MasterTracker(driver, state, 2);
  }

  @Test
  void writeThatCarriesMoveIsOrdinaryRemoteWrite() {
    Route route = routeWrite(newSite, 0);

    assertThat(newSite.reviseRoute(route, USER, 0, 1, true))
        .isEqualTo(new Route(LatencyClass.REMOTE_WRITE, 100 * MILLI, 0));
  }

  @Test
  void requestThatAnotherMasterAnswersIsCaughtInMove() {
    Route route = routeWrite(oldSite, 0);

    assertThat(route.latencyClass()).isEqualTo(LatencyClass.AT_MASTER);
    assertThat(oldSite.reviseRoute(route, USER, 0, 1, true))
        .isEqualTo(new Route(LatencyClass.DURING_MOVE, 200 * MILLI, 1));
  }

  @Test
  void newMasterIsLocalAtOnceAndOtherSitesAfterTheLagLimit() {
    newSite.recordCommit(USER, newSite.createCommit(1, 1, 0, 900 * MILLI, 1000 * MILLI), tally);

    assertThat(routeWrite(newSite, 1000).latencyClass()).isEqualTo(LatencyClass.AT_MASTER);
    assertThat(routeWrite(thirdSite, 1149).latencyClass()).isEqualTo(LatencyClass.DURING_MOVE);
    assertThat(routeWrite(thirdSite, 1150).latencyClass()).isEqualTo(LatencyClass.REMOTE_WRITE);
  }

  @Test
  void sessionReadIsRemoteOnlyWithinTheLagLimit() {
    commitWithoutMove(oldSite, 1, 0, 1000);

    assertThat(oldSite.routeSessionRead(USER, 1, 1000 * MILLI).latencyClass())
        .isEqualTo(LatencyClass.LOCAL_READ);
    assertThat(thirdSite.routeSessionRead(USER, 1, 1149 * MILLI).latencyClass())
        .isEqualTo(LatencyClass.REMOTE_READ);
    assertThat(thirdSite.routeSessionRead(USER, 1, 1150 * MILLI).latencyClass())
        .isEqualTo(LatencyClass.LOCAL_READ);
  }

  @ParameterizedTest
  @CsvSource({"100, false, 0", "100, true, 1", "2000, false, 1", "2000, true, 1"})
  void fourWritesMustMoveRecordUnlessTheyOverlapEachOtherAndAnotherSite(
      long delayMillis, boolean sequential, int expectedLateCount) {
    commitWithoutMove(oldSite, 1, 0, 1000);

    for (int version = 2; version <= 5; version++) {
      int siteVersion = sequential && version > 2 ? version - 1 : 0;
      commitWithoutMove(newSite, version, siteVersion, 1000 + delayMillis);
    }

    assertThat(tally.getCount(Counter.LATE_MOVES)).isEqualTo(expectedLateCount);
  }

  /** Each pair of writes overlaps, and is sent after the previous pair has returned. */
  @ParameterizedTest
  @CsvSource({"3, false, 0", "3, true, 0", "4, false, 2", "4, true, 2"})
  void busyContendedRecordMustMoveInTheFourthRoundTrip(
      int pairCount, boolean reordered, int expectedLateCount) {
    commitWithoutMove(oldSite, 1, 0, 1000);

    for (int pair = 1; pair <= pairCount; pair++) {
      commitWithoutMove(
          newSite,
          2 * pair + (reordered ? 1 : 0),
          pair == 1 ? 0 : 2 * pair - 1,
          1000 + 100L * pair);
      commitWithoutMove(
          newSite,
          2 * pair + (reordered ? 0 : 1),
          pair == 1 ? 0 : 2 * pair - 1,
          1000 + 100L * pair);
    }

    assertThat(tally.getCount(Counter.LATE_MOVES)).isEqualTo(expectedLateCount);
  }

  @ParameterizedTest
  @CsvSource({"7, 0", "12, 1"})
  void contentionExpiresWhileTheRecordStaysBusy(int busySeconds, int expectedLateCount) {
    commitWithoutMove(oldSite, 1, 0, 1000);
    commitWithoutMove(thirdSite, 2, 0, 1000);
    int version = 2;
    for (int second = 1; second <= busySeconds; second++) {
      commitWithoutMove(oldSite, ++version, 0, 1000 + 1000L * second);
    }

    for (int count = 1; count <= 4; count++) {
      commitWithoutMove(newSite, version + count, version, 1500 + 1000L * busySeconds);
    }

    assertThat(tally.getCount(Counter.LATE_MOVES)).isEqualTo(expectedLateCount);
  }

  @Test
  void checkResumesAfterVersionThatIsNeverAcknowledged() {
    commitWithoutMove(newSite, 1, 0, 1000);

    for (int version = 3; version <= 6; version++) {
      commitWithoutMove(newSite, version, version - 1, 500L * version);
    }

    assertThat(tally.getCount(Counter.LATE_MOVES)).isEqualTo(1);
  }

  /** Records a write that took 100 ms and left the record at site 0. */
  private void commitWithoutMove(MasterTracker site, int version, int siteVersion, long nowMillis) {
    site.recordCommit(
        USER,
        site.createCommit(version, 0, siteVersion, (nowMillis - 100) * MILLI, nowMillis * MILLI),
        tally);
  }

  private static Route routeWrite(MasterTracker site, long nowMillis) {
    return site.routeToMaster(USER, nowMillis * MILLI, LatencyClass.REMOTE_WRITE);
  }
}
