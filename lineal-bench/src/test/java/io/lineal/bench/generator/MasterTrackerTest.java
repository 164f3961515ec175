package io.lineal.bench.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.bench.FakeDriver;
import io.lineal.bench.generator.MasterTracker.Route;
import io.lineal.bench.verify.ExpectedState;
import io.lineal.bench.verify.KeyTable;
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

  private final MasterTracker oldSite;
  private final MasterTracker newSite;
  private final MasterTracker thirdSite;

  MasterTrackerTest() throws IOException {
    FakeDriver driver = new FakeDriver(Duration.ofMillis(100));
    Workload workload = WorkloadFile.readPeak().withRecordCount(1);
    KeyTable table =
        new ExpectedState(workload, 1, new KeyOwnership(workload, key -> true)).getTable();
    oldSite = new MasterTracker(driver, table, 0);
    newSite = new MasterTracker(driver, table, 1);
    thirdSite = new MasterTracker(driver, table, 2);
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
    newSite.recordCommit(USER, 1, 0, 1, 1000 * MILLI, new Tally());

    assertThat(routeWrite(newSite, 1000).latencyClass()).isEqualTo(LatencyClass.AT_MASTER);
    assertThat(routeWrite(thirdSite, 1149).latencyClass()).isEqualTo(LatencyClass.DURING_MOVE);
    assertThat(routeWrite(thirdSite, 1150).latencyClass()).isEqualTo(LatencyClass.REMOTE_WRITE);
  }

  @Test
  void sessionReadIsRemoteOnlyWithinTheLagLimit() {
    oldSite.recordCommit(USER, 1, 0, 0, 1000 * MILLI, new Tally());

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
    Tally tally = new Tally();
    oldSite.recordCommit(USER, 1, 0, 0, 1000 * MILLI, tally);

    for (int version = 2; version <= 5; version++) {
      int siteVersion = sequential && version > 2 ? version - 1 : 0;
      newSite.recordCommit(USER, version, siteVersion, 0, (1000 + delayMillis) * MILLI, tally);
    }

    assertThat(tally.getCount(Counter.LATE_MOVES)).isEqualTo(expectedLateCount);
  }

  private static Route routeWrite(MasterTracker site, long nowMillis) {
    return site.routeToMaster(USER, nowMillis * MILLI, LatencyClass.REMOTE_WRITE);
  }
}
