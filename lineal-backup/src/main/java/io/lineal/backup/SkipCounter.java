package io.lineal.backup;

import io.lineal.client.ChangeBatch;
import io.lineal.core.feed.FeedCursor;
import java.io.IOException;
import java.util.BitSet;
import java.util.Locale;

/**
 * Ends a backup that is slower than the writes. Each skip restarts the snapshot of the changed
 * records, so such a backup would grow until its disk is full.
 */
final class SkipCounter {
  private static final int MAX_SKIP_COUNT = 3;

  private final int firstPartition;
  private final BitSet skippedPartitions = new BitSet();

  /** For each partition, the skips since it last made progress. */
  private final int[] skipCounts;

  /** For each partition, the furthest slot of any snapshot since it was last current. */
  private final int[] reachedSlots;

  /** A batch has its partition's index relative to {@code firstPartition}. */
  SkipCounter(int firstPartition, int partitionCount) {
    this.firstPartition = firstPartition;
    skipCounts = new int[partitionCount];
    reachedSlots = new int[partitionCount];
  }

  /** Throws if the partition of {@code batch} keeps skipping without progress in between. */
  void addBatch(ChangeBatch batch) throws IOException {
    int partition = firstPartition + batch.partition();
    FeedCursor.Snapshot snapshot =
        FeedCursor.parse(batch.page().position(), partition, skipCounts.length).snapshot();
    if (batch.hasSkipped()) {
      countSkip(partition);
    } else if (batch.page().current()) {
      recordProgress(partition, /* slot= */ 0);
    } else if (snapshot != null && snapshot.next().slot() > reachedSlots[partition]) {
      recordProgress(partition, snapshot.next().slot());
    }
  }

  int getSkippedPartitionCount() {
    return skippedPartitions.cardinality();
  }

  private void recordProgress(int partition, int slot) {
    reachedSlots[partition] = slot;
    skipCounts[partition] = 0;
  }

  private void countSkip(int partition) throws IOException {
    skippedPartitions.set(partition);
    if (++skipCounts[partition] > MAX_SKIP_COUNT) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "the logs of partition %d were trimmed faster than the backup read them, %d times without progress; raise queue.retention_size",
              partition,
              skipCounts[partition]));
    }
  }
}
