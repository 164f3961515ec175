package io.lineal.queue.journal;

import static io.lineal.queue.journal.SegmentFormat.SEGMENT_BYTES;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Spreads the zero-filling of a spare over most of the time that the journal takes to use one. A
 * burst delays the syncs on its disk, and all queue nodes need a spare at the same moment, because
 * they log the same bytes (journal/queue-disk-use.md). Thread-safe.
 */
final class FillPacer {
  static final int CHUNK_BYTES = 256 << 10;

  /** Bounds the time for which a journal has only one spare, in case its load rises. */
  private static final long MAX_CHUNK_INTERVAL_NANOS = MILLISECONDS.toNanos(30);

  /** From 8 MB/s on, the zeros cost more than the file system's metadata in each sync. */
  private static final long MAX_UNFILLED_SEGMENT_NANOS = MILLISECONDS.toNanos(4000);

  private static final double FILL_SHARE_OF_SEGMENT_TIME = 0.75;
  private static final int SLOW_DISK_PAUSE_FACTOR = 3;

  private static final long MIN_IDLE_NANOS = MILLISECONDS.toNanos(10_000);
  private static final long MAX_IDLE_NANOS = MILLISECONDS.toNanos(600_000);
  private static final int SEGMENT_TIMES_PER_IDLE_TIME = 3;

  private long idleTimeoutNanos = MIN_IDLE_NANOS;
  private boolean hasSegmentStart;
  private long segmentStartNanos;
  private boolean isJournalBusy;

  /** It is 0 until a whole segment has been used, so the first spares are filled at once. */
  private long chunkIntervalNanos;

  synchronized void recordSegmentStart(long nowNanos) {
    if (hasSegmentStart) {
      isJournalBusy = nowNanos - segmentStartNanos < MAX_UNFILLED_SEGMENT_NANOS;
      idleTimeoutNanos =
          Math.clamp(
              SEGMENT_TIMES_PER_IDLE_TIME * (nowNanos - segmentStartNanos),
              MIN_IDLE_NANOS,
              MAX_IDLE_NANOS);
      double fillNanos = FILL_SHARE_OF_SEGMENT_TIME * (nowNanos - segmentStartNanos);
      chunkIntervalNanos =
          Math.min((long) (fillNanos * CHUNK_BYTES / SEGMENT_BYTES), MAX_CHUNK_INTERVAL_NANOS);
    }
    hasSegmentStart = true;
    segmentStartNanos = nowNanos;
  }

  /**
   * Returns true if the journal's next segment is long overdue, so that surplus spares may be
   * deleted. Under a steady load, each deleted one would have to be replaced and filled again.
   */
  synchronized boolean isJournalIdle(long nowNanos) {
    return !hasSegmentStart || nowNanos - segmentStartNanos > idleTimeoutNanos;
  }

  /** Returns true if the journal writes so fast that a spare should be allocated without a fill. */
  synchronized boolean shouldSkipFill() {
    return isJournalBusy;
  }

  /** Returns the pause after {@code chunkBytes} whose write took {@code writeNanos}. */
  synchronized long computePauseNanos(int chunkBytes, long writeNanos) {
    return writeNanos > JournalWriter.SLOW_WRITE_NANOS
        ? SLOW_DISK_PAUSE_FACTOR * writeNanos
        : Math.max(chunkIntervalNanos * chunkBytes / CHUNK_BYTES - writeNanos, 0);
  }
}
