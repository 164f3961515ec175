package io.lineal.backup;

import io.lineal.protocol.ChangePage;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Follows the pages of one increment, to tell when it may end and which times it restores. */
final class Coverage {
  /** How long an increment waits for the writes of a site that is unreachable or lagging. */
  static final Duration MAX_SITE_DELAY = Duration.ofSeconds(10);

  private static final int MAX_SKIP_COUNT = 3;

  private final long[] watermarkMillis;
  private final long[] currentMillis;
  private final int[] skipCounts;
  private long fromMillis;
  private long targetMillis;

  /** Continues from {@code previous}, which is null for the first increment. */
  Coverage(int partitionCount, @Nullable Manifest previous) {
    watermarkMillis = new long[partitionCount];
    currentMillis = new long[partitionCount];
    skipCounts = new int[partitionCount];
    if (previous != null) {
      Arrays.fill(watermarkMillis, previous.restorableUntilMillis());
      fromMillis = Math.max(previous.restorableFromMillis(), previous.restorableUntilMillis());
    }
  }

  void addPage(int partition, ChangePage page) throws IOException {
    if (page.skipped() && ++skipCounts[partition] > MAX_SKIP_COUNT) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "the logs of partition %d were trimmed faster than the backup read them, %d times; raise queue.retention_size",
              partition,
              skipCounts[partition]));
    }
    // A snapshot's record may have been written at any time before it was read.
    if (fromMillis == 0
        || page.entries().stream().anyMatch(entry -> entry.kind() == ChangePage.Kind.SNAPSHOT)) {
      fromMillis = Math.max(fromMillis, page.timeMillis());
    }
    targetMillis = Math.max(targetMillis == 0 ? page.timeMillis() : targetMillis, fromMillis);
    watermarkMillis[partition] = Math.max(watermarkMillis[partition], page.watermarkMillis());
    currentMillis[partition] = page.current() ? page.timeMillis() : 0;
  }

  /** Returns true once every write before the start, and before the last snapshot, is included. */
  boolean isFinished() {
    return targetMillis > 0
        && (isComplete() || findMin(currentMillis) >= targetMillis + MAX_SITE_DELAY.toMillis());
  }

  /** Returns false if the increment has not waited for some site's writes. */
  boolean isComplete() {
    return getUntilMillis() >= targetMillis;
  }

  long getFromMillis() {
    return fromMillis;
  }

  long getUntilMillis() {
    return findMin(watermarkMillis);
  }

  int countSkippedPartitions() {
    return (int) Arrays.stream(skipCounts).filter(count -> count > 0).count();
  }

  private static long findMin(long[] values) {
    return Arrays.stream(values).min().orElseThrow();
  }
}
