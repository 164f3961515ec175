package io.lineal.backup;

import io.lineal.protocol.ChangePage;
import java.time.Duration;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Follows the pages of one increment, to tell which times it restores. Only a restore to a time
 * uses the result: which writes the increment holds is decided by positions (W6).
 */
final class TimeRange {
  /** A write whose time is further outside its increment shows that a clock has been set. */
  private static final long MAX_SKEW_MILLIS = Duration.ofMinutes(1).toMillis();

  private final long[] pageMillis;
  private final long previousUntilMillis;
  private long fromMillis;
  private long minEntryMillis = Long.MAX_VALUE;
  private long maxEntryMillis;

  /** Continues from {@code previous}, which is null for a full increment. */
  TimeRange(int partitionCount, @Nullable IncrementManifest previous) {
    pageMillis = new long[partitionCount];
    previousUntilMillis = previous == null ? 0 : previous.restorableUntilMillis();
    fromMillis =
        previous == null ? 0 : Math.max(previous.restorableFromMillis(), previousUntilMillis);
  }

  /** Returns true if {@code page} moves the start of the range to the present. */
  boolean addPage(int partition, ChangePage page) {
    pageMillis[partition] = page.timeMillis();
    boolean movesStart = fromMillis == 0;
    for (ChangePage.Entry entry : page.entries()) {
      // A snapshot's record may have been written at any time before it was read.
      movesStart |= entry.kind() == ChangePage.Kind.SNAPSHOT;
      minEntryMillis = Math.min(minEntryMillis, entry.timeMillis());
      maxEntryMillis = Math.max(maxEntryMillis, entry.timeMillis());
    }
    if (movesStart) {
      fromMillis = Math.max(fromMillis, page.timeMillis());
    }
    return movesStart;
  }

  /** Returns true if the times of the increment's writes cannot be trusted. */
  boolean hasClockStep() {
    return Math.max(fromMillis, maxEntryMillis) > getEndMillis() + MAX_SKEW_MILLIS
        || minEntryMillis < previousUntilMillis - MAX_SKEW_MILLIS;
  }

  /**
   * Returns the start of the range. It is never after the end, so that a clock that was ahead does
   * not affect later increments.
   */
  long getFromMillis() {
    return hasClockStep() ? getEndMillis() : Math.min(fromMillis, getEndMillis());
  }

  /** {@code watermarkMillis} is a time up to which the increment has every write, or 0. */
  long computeUntilMillis(long watermarkMillis) {
    long untilMillis =
        hasClockStep() ? watermarkMillis : Math.max(watermarkMillis, previousUntilMillis);
    return Math.min(untilMillis, getEndMillis() - 1);
  }

  /** Returns the serving nodes' time after the last page. */
  long getEndMillis() {
    return Arrays.stream(pageMillis).max().orElseThrow();
  }
}
