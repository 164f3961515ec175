package io.lineal.transfer;

/**
 * The number of writes or batches that a window may have in flight. It grows while writes are fast
 * and halves when one is slow, so that a bulk load builds no long queue in the cluster
 * (journal/import-speed.md).
 */
public final class WindowLimit {
  /**
   * Enough for 50,000 writes/s of 2 KB while the slowest takes 600 ms. An insert takes about 200 ms
   * across the WAN, and twice that at a busy cluster.
   */
  static final int MAX_WRITE_COUNT = 32_768;

  static final int MIN_WRITE_COUNT = 2048;

  /** The limit grows by a quarter with each window of fast writes. */
  private static final double GROWTH_PER_WRITE = 0.25;

  private final int minCount;
  private final int maxCount;
  private double writeCount;

  /** Unfinished writes that started before the last reduction, and so cannot show its effect. */
  private int staleWriteCount;

  WindowLimit() {
    this(MIN_WRITE_COUNT, MAX_WRITE_COUNT);
  }

  public WindowLimit(int minCount, int maxCount) {
    this.minCount = minCount;
    this.maxCount = maxCount;
    this.writeCount = minCount;
  }

  public int getWriteCount() {
    return (int) writeCount;
  }

  /** {@code pendingCount} other writes are in flight. */
  public void onWriteFinished(boolean wasSlow, int pendingCount) {
    if (staleWriteCount > 0) {
      staleWriteCount--;
    } else if (wasSlow) {
      writeCount = Math.max(writeCount / 2, minCount);
      staleWriteCount = pendingCount;
    } else {
      writeCount = Math.min(writeCount + GROWTH_PER_WRITE, maxCount);
    }
  }
}
