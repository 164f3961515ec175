package io.lineal.bench.generator;

import io.lineal.bench.driver.Driver;
import io.lineal.bench.verify.KeyTable;
import io.lineal.bench.verify.Mastership;
import io.lineal.protocol.Key;
import java.util.Arrays;

/**
 * Follows each user's master from the answers of masters, and decides from them which latency class
 * a request of one site belongs to. Times are nanoseconds since the start of the warm-up.
 */
final class MasterTracker {
  /** The user's fifth consecutive write from one site must be local. */
  private static final int MAX_REMOTE_WRITE_COUNT = 4;

  /** M7: writes of two sites may overlap if less than the p99.9 limit of the lag separates them. */
  private static final int OVERLAP_MILLIS = 1000;

  /** M7: a record with no write for this long is no longer contended. */
  private static final int CONTENTION_MILLIS = 12_000;

  /** Makes the table's initial time of 0 lie long before the run. */
  private static final int CLOCK_OFFSET_MILLIS = 1_000_000;

  private static final long NANOS_PER_MILLI = 1_000_000;
  private static final Route LOCAL_READ = new Route(LatencyClass.LOCAL_READ, 0, -1);

  private final Driver driver;
  private final KeyTable table;
  private final int site;
  private final long[][] roundTripNanos;

  /**
   * What the generator expects of a request.
   *
   * @param allowanceNanos the WAN delay that is subtracted from its latency
   * @param masterSite the site that is expected to answer it, or -1 for a local read
   */
  record Route(LatencyClass latencyClass, long allowanceNanos, int masterSite) {}

  MasterTracker(Driver driver, KeyTable table, int site) {
    this.driver = driver;
    this.table = table;
    this.site = site;
    roundTripNanos = new long[driver.getSiteCount()][driver.getSiteCount()];
    for (int first = 0; first < roundTripNanos.length; first++) {
      int from = first;
      Arrays.setAll(roundTripNanos[from], to -> driver.getRoundTrip(from, to).toNanos());
    }
  }

  static Route getLocalReadRoute() {
    return LOCAL_READ;
  }

  long getOneWayNanos(int otherSite) {
    return roundTripNanos[site][otherSite] / 2;
  }

  /** Returns the site whose monotonic reads must return a write that this site has committed. */
  int getAcknowledgingSite(int masterSite) {
    return driver.hasFixedMasters() ? masterSite : site;
  }

  /** M4: routes a write or a {@code LATEST} read of a key that never existed. */
  Route routeNewKey(Key key, LatencyClass remoteClass) {
    return createRoute(driver.getInsertSite(key), remoteClass);
  }

  /** Routes a write or a {@code LATEST} read of a user's key. */
  Route routeToMaster(int user, long nowNanos, LatencyClass remoteClass) {
    Mastership mastership = getMastership(user);
    // The new master knows of a move when it is acknowledged; other sites learn of it with lag.
    if (mastership.site() != site
        && isWithinLag(user, KeyTable.MOVE_MILLIS, nowNanos, mastership.previousSite())) {
      return createMoveRoute(mastership.previousSite(), mastership.site());
    }
    return createRoute(mastership.site(), remoteClass);
  }

  /** R3: a session read is local unless the lag limit allows that this site lacks the version. */
  Route routeSessionRead(int user, int version, long nowNanos) {
    if (version <= getSiteVersion(user)) {
      return LOCAL_READ;
    }
    Mastership mastership = getMastership(user);
    boolean replicated =
        version <= mastership.version()
            && !isWithinLag(user, KeyTable.COMMIT_MILLIS, nowNanos, mastership.site());
    return replicated || mastership.site() == site
        ? LOCAL_READ
        : routeToMaster(user, nowNanos, LatencyClass.REMOTE_READ);
  }

  /**
   * Reclassifies a request if another request moved its key while it was in flight. It must be
   * called before the answer itself is recorded.
   *
   * @param answerSite the master site that the answer names
   * @param committed true if the request is a write that committed, and so may be the move itself
   */
  Route reviseRoute(Route route, int user, long sentNanos, int answerSite, boolean committed) {
    Mastership mastership = getMastership(user);
    if (answerSite != route.masterSite() && !(committed && answerSite == site)) {
      return createMoveRoute(route.masterSite(), answerSite);
    }
    boolean moved =
        mastership.site() != route.masterSite()
            || table.getInt(user, KeyTable.MOVE_MILLIS) > toClockMillis(sentNanos);
    return moved ? createMoveRoute(mastership.previousSite(), mastership.site()) : route;
  }

  /** Records an answer of the master that did not take a version. */
  void recordAnswer(int user, int version, int masterSite, long nowNanos) {
    advanceMastership(
        user, version, masterSite, Mastership.UNKNOWN_SITE, /* sequential= */ false, nowNanos);
  }

  /** Returns the highest version of the user's record that this site is known to have. */
  int getSiteVersion(int user) {
    return table.getInt(user, KeyTable.getSiteVersionColumn(site));
  }

  /**
   * Records a commit of a write from this site, and counts departures from M5 and M7.
   *
   * @param siteVersion the result of {@link #getSiteVersion} before the write was sent
   */
  void recordCommit(
      int user, int version, int siteVersion, int masterSite, long nowNanos, Tally tally) {
    boolean sequential = siteVersion == version - 1;
    Mastership before = advanceMastership(user, version, masterSite, site, sequential, nowNanos);
    if (version <= before.version()) {
      return;
    }
    int writerCount = before.advanceTo(version, masterSite, site, sequential).writerCount();
    if (masterSite != site && writerCount >= MAX_REMOTE_WRITE_COUNT && !driver.hasFixedMasters()) {
      tally.addCount(Counter.LATE_MOVES, 1);
    }
    if (masterSite != before.site()) {
      tally.addCount(Counter.MOVES, 1);
      boolean previousWriterKnown =
          version == before.version() + 1 && before.writerSite() != Mastership.UNKNOWN_SITE;
      if (previousWriterKnown && before.writerSite() != site) {
        tally.addCount(Counter.PREMATURE_MOVES, 1);
      }
    }
  }

  /** Stores the master as of {@code version} if that is newer, and returns the earlier state. */
  private Mastership advanceMastership(
      int user, int version, int masterSite, int writerSite, boolean sequential, long nowNanos) {
    while (true) {
      Mastership before = getMastership(user);
      if (version <= before.version()) {
        return before;
      }
      int idleMillis = toClockMillis(nowNanos) - table.getInt(user, KeyTable.COMMIT_MILLIS);
      boolean overlaps =
          version > before.version() + 1
              || (writerSite != before.writerSite() && !sequential && idleMillis < OVERLAP_MILLIS);
      boolean contended = overlaps || (before.contended() && idleMillis < CONTENTION_MILLIS);
      table.setInt(user, KeyTable.COMMIT_MILLIS, toClockMillis(nowNanos));
      if (masterSite != before.site()) {
        table.setInt(user, KeyTable.MOVE_MILLIS, toClockMillis(nowNanos));
      }
      long after =
          before
              .advanceTo(version, masterSite, writerSite, sequential)
              .withContended(contended)
              .pack();
      if (table.compareAndSetLong(user, KeyTable.MASTERSHIP, before.pack(), after)) {
        return before;
      }
    }
  }

  private Mastership getMastership(int user) {
    return Mastership.unpack(table.getLong(user, KeyTable.MASTERSHIP));
  }

  /** Returns true if an event at {@code originSite} need not have reached this site yet. */
  private boolean isWithinLag(int user, int timeColumn, long nowNanos, int originSite) {
    int ageMillis = toClockMillis(nowNanos) - table.getInt(user, timeColumn);
    return isWithinLag(ageMillis, originSite);
  }

  boolean isWithinLag(long ageMillis, int originSite) {
    long oneWayMillis = getOneWayNanos(originSite) / NANOS_PER_MILLI;
    return ageMillis < oneWayMillis + LatencyClass.LAG.getP99LimitMillis();
  }

  Route createRoute(int masterSite, LatencyClass remoteClass) {
    return masterSite == site
        ? new Route(LatencyClass.AT_MASTER, 0, site)
        : new Route(remoteClass, roundTripNanos[site][masterSite], masterSite);
  }

  /** Allows twice the longest round trip among this site, the old master and the new master. */
  Route createMoveRoute(int oldSite, int newSite) {
    long longestNanos =
        Math.max(
            roundTripNanos[oldSite][newSite],
            Math.max(roundTripNanos[site][oldSite], roundTripNanos[site][newSite]));
    return new Route(LatencyClass.DURING_MOVE, 2 * longestNanos, newSite);
  }

  private static int toClockMillis(long elapsedNanos) {
    return (int) (elapsedNanos / NANOS_PER_MILLI) + CLOCK_OFFSET_MILLIS;
  }
}
