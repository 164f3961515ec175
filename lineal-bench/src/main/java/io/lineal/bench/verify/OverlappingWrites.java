package io.lineal.bench.verify;

import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks the moves of one record whose writes have overlapped. Their acknowledgements arrive in any
 * order, so it replays them by version. Times are on the run's millisecond clock.
 */
public final class OverlappingWrites {
  /** The user's fifth consecutive write from one site must be local. */
  public static final int MAX_REMOTE_WRITE_COUNT = 4;

  /** The p99.9 limit of the lag. A version that is still missing then has an unknown writer. */
  private static final int LAG_MILLIS = 1000;

  /**
   * A master moves no key for 10 s after writes from two sites overlap (M7). The rest is a margin
   * for its next tick.
   */
  private static final int CONTENTION_MILLIS = 11_000;

  private final NavigableMap<Integer, Commit> pendingCommits = new TreeMap<>();
  private Mastership mastership;
  private int commitMillis;
  private int contentionEndMillis;

  /** The last writer's writes of which each was sent after the previous one had returned. */
  private int sequentialCount;

  private int lastSequentialVersion;

  /**
   * An acknowledged write.
   *
   * @param siteVersion the highest version that {@code writerSite} was known to have at {@code
   *     sentMillis}
   */
  public record Commit(
      int version,
      int masterSite,
      int writerSite,
      int siteVersion,
      int sentMillis,
      int acknowledgedMillis) {

    /** Returns true unless this write is known to follow {@code previous} without overlap. */
    public boolean mayOverlap(Mastership previous, int previousMillis) {
      return version > previous.version() + 1
          || (writerSite != previous.writerSite()
              && writerSite != previous.site()
              && siteVersion < previous.version()
              && sentMillis - previousMillis < LAG_MILLIS);
    }
  }

  /**
   * Starts from the record's last version before any overlap, committed at {@code commitMillis}.
   */
  public OverlappingWrites(Mastership mastership, int commitMillis) {
    this.mastership = mastership;
    this.commitMillis = commitMillis;
  }

  /** Returns the number of writes, now in order, that had to move the record and did not. */
  public synchronized int addCommit(Commit commit) {
    if (commit.version() > mastership.version()) {
      pendingCommits.put(commit.version(), commit);
    }
    int lateMoveCount = 0;
    while (!pendingCommits.isEmpty()) {
      Commit next = pendingCommits.firstEntry().getValue();
      if (next.version() > mastership.version() + 1
          && commit.acknowledgedMillis() - next.acknowledgedMillis() < LAG_MILLIS) {
        break;
      }
      pendingCommits.pollFirstEntry();
      applyCommit(next);
      if (isMoveLate(next)) {
        lateMoveCount++;
      }
    }
    return lateMoveCount;
  }

  private void applyCommit(Commit commit) {
    if (commit.mayOverlap(mastership, commitMillis)) {
      contentionEndMillis = commit.acknowledgedMillis() + CONTENTION_MILLIS;
    }
    mastership = mastership.advanceTo(commit.version(), commit.masterSite(), commit.writerSite());
    commitMillis = commit.acknowledgedMillis();
    boolean changesWriter = mastership.writerCount() == 1;
    if (changesWriter || commit.siteVersion() >= lastSequentialVersion) {
      sequentialCount = changesWriter ? 1 : sequentialCount + 1;
      lastSequentialVersion = commit.version();
    }
  }

  private boolean isMoveLate(Commit commit) {
    boolean contended = commit.sentMillis() < contentionEndMillis;
    return commit.masterSite() != commit.writerSite()
        && (contended ? sequentialCount : mastership.writerCount()) >= MAX_REMOTE_WRITE_COUNT;
  }
}
