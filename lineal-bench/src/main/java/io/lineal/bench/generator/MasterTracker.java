package io.lineal.bench.generator;

import io.lineal.bench.driver.Driver;
import io.lineal.bench.verify.ExpectedState;
import io.lineal.bench.verify.KeyTable;
import io.lineal.bench.verify.Mastership;
import io.lineal.bench.verify.OverlappingWrites;
import io.lineal.bench.verify.OverlappingWrites.Commit;
import io.lineal.protocol.Key;
import java.util.Arrays;
import java.util.Map;

/**
 * Follows each user's master from the answers of masters, and decides from them which latency class
 * a request of one site belongs to. Times are nanoseconds since the start of the warm-up.
 */
final class MasterTracker {
  /** Added to the run's clock, so that a {@link KeyTable} time of 0 lies long before the run. */
  private static final int CLOCK_OFFSET_MILLIS = 1_000_000;

  private static final long NANOS_PER_MILLI = 1_000_000;
  private static final Route LOCAL_READ = new Route(LatencyClass.LOCAL_READ, 0, -1);

  private final Driver driver;
  private final KeyTable table;
  private final Map<Integer, OverlappingWrites> overlappingWrites;
  private final int site;
  private final long[][] roundTripNanos;

  /**
   * What the generator expects of a request.
   *
   * @param allowanceNanos the WAN delay that is subtracted from its latency
   * @param masterSite the site that is expected to answer it, or -1 for a local read
   */
  record Route(LatencyClass latencyClass, long allowanceNanos, int masterSite) {}

  MasterTracker(Driver driver, ExpectedState state, int site) {
    this.driver = driver;
    this.table = state.getTable();
    this.overlappingWrites = state.getOverlappingWrites();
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

  int toSiteIndex(int siteId) {
    return driver.toSiteIndex(siteId);
  }

  long getOneWayNanos(int otherSite) {
    return roundTripNanos[site][otherSite] / 2;
  }

  /** Returns the site whose monotonic reads must return a write that this site has committed. */
  int getAcknowledgingSite(int masterSite) {
    return driver.hasFixedMasters() ? masterSite : site;
  }

  /** Routes a write or a {@code LATEST} read of a key that never existed to its insert site. */
  Route routeNewKey(Key key, LatencyClass remoteClass) {
    return createRoute(driver.getInsertSite(key), remoteClass);
  }

  /** Routes a write or a {@code LATEST} read of a user's key. */
  Route routeToMaster(int row, long nowNanos, LatencyClass remoteClass) {
    Mastership mastership = getMastership(row);
    // The new master knows of a move when it is acknowledged; other sites learn of it with lag.
    if (mastership.site() != site
        && isWithinLag(row, KeyTable.MOVE_MILLIS, nowNanos, mastership.previousSite())) {
      return createMoveRoute(mastership.previousSite(), mastership.site());
    }
    return createRoute(mastership.site(), remoteClass);
  }

  /**
   * Expects a local answer, unless the version is so recent that the lag limit lets this site lack
   * it.
   */
  Route routeSessionRead(int row, int version, long nowNanos) {
    if (version <= getSiteVersion(row)) {
      return LOCAL_READ;
    }
    Mastership mastership = getMastership(row);
    boolean replicated =
        version <= mastership.version()
            && !isWithinLag(row, KeyTable.COMMIT_MILLIS, nowNanos, mastership.site());
    return replicated || mastership.site() == site
        ? LOCAL_READ
        : routeToMaster(row, nowNanos, LatencyClass.REMOTE_READ);
  }

  /**
   * Reclassifies a request if another request moved its key while it was in flight. It must be
   * called before the answer itself is recorded.
   *
   * @param answerSite the master site that the answer names
   * @param committed true if the request is a write that committed, and so may be the move itself
   */
  Route reviseRoute(Route route, int row, long sentNanos, int answerSite, boolean committed) {
    Mastership mastership = getMastership(row);
    if (answerSite != route.masterSite() && !(committed && answerSite == site)) {
      return createMoveRoute(route.masterSite(), answerSite);
    }
    boolean moved =
        mastership.site() != route.masterSite()
            || table.getInt(row, KeyTable.MOVE_MILLIS) > toClockMillis(sentNanos);
    return moved ? createMoveRoute(mastership.previousSite(), mastership.site()) : route;
  }

  /**
   * Records an answer of the master that created no version: a read, or a write that did not
   * commit.
   */
  void recordAnswer(int row, int version, int masterSite, long nowNanos) {
    // The write of that version may have been sent at any time, from any site.
    advanceMastership(
        row,
        new Commit(version, masterSite, Mastership.UNKNOWN_SITE, -1, 0, toClockMillis(nowNanos)));
  }

  /** Returns the highest version of the user's record that this site is known to have. */
  int getSiteVersion(int row) {
    return table.getInt(row, KeyTable.getSiteVersionColumn(site));
  }

  /** {@code siteVersion} is the result of {@link #getSiteVersion} before the write was sent. */
  Commit createCommit(int version, int masterSite, int siteVersion, long sentNanos, long nowNanos) {
    return new Commit(
        version, masterSite, site, siteVersion, toClockMillis(sentNanos), toClockMillis(nowNanos));
  }

  /**
   * Records a commit of a write from this site, and counts {@link Counter#LATE_MOVES} and {@link
   * Counter#PREMATURE_MOVES}.
   */
  void recordCommit(int row, Commit commit, Tally tally) {
    Mastership before = advanceMastership(row, commit);
    if (!driver.hasFixedMasters()) {
      tally.addCount(Counter.LATE_MOVES, countLateMoves(row, before, commit));
    }
    if (commit.version() > before.version() && commit.masterSite() != before.site()) {
      tally.addCount(Counter.MOVES, 1);
      boolean previousWriterKnown =
          commit.version() == before.version() + 1
              && before.writerSite() != Mastership.UNKNOWN_SITE;
      if (previousWriterKnown && before.writerSite() != site) {
        tally.addCount(Counter.PREMATURE_MOVES, 1);
      }
    }
  }

  private int countLateMoves(int row, Mastership before, Commit commit) {
    OverlappingWrites writes = overlappingWrites.get(row);
    if (writes != null) {
      return writes.addCommit(commit);
    }
    int writerCount = before.advanceTo(commit.version(), commit.masterSite(), site).writerCount();
    return commit.masterSite() != site && writerCount >= OverlappingWrites.MAX_REMOTE_WRITE_COUNT
        ? 1
        : 0;
  }

  /** Stores the master as of {@code commit} if that is newer, and returns the earlier state. */
  private Mastership advanceMastership(int row, Commit commit) {
    while (true) {
      Mastership before = getMastership(row);
      if (commit.version() <= before.version()) {
        return before;
      }
      int beforeMillis = table.getInt(row, KeyTable.COMMIT_MILLIS);
      // This precedes the compare-and-set, so that the thread of every later version finds the
      // entry.
      if (commit.mayOverlap(before, beforeMillis) && !overlappingWrites.containsKey(row)) {
        overlappingWrites.putIfAbsent(row, new OverlappingWrites(before, beforeMillis));
      }
      table.setInt(row, KeyTable.COMMIT_MILLIS, commit.acknowledgedMillis());
      if (commit.masterSite() != before.site()) {
        table.setInt(row, KeyTable.MOVE_MILLIS, commit.acknowledgedMillis());
      }
      long after =
          before.advanceTo(commit.version(), commit.masterSite(), commit.writerSite()).pack();
      if (table.compareAndSetLong(row, KeyTable.MASTERSHIP, before.pack(), after)) {
        return before;
      }
    }
  }

  private Mastership getMastership(int row) {
    return Mastership.unpack(table.getLong(row, KeyTable.MASTERSHIP));
  }

  /** Returns true if an event at {@code originSite} need not have reached this site yet. */
  private boolean isWithinLag(int row, int timeColumn, long nowNanos, int originSite) {
    int ageMillis = toClockMillis(nowNanos) - table.getInt(row, timeColumn);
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
