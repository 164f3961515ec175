package io.lineal.transfer;

/**
 * The number of writes that a {@link WriteWindow} may have in flight. It grows while writes are
 * fast and halves when one is slow, so that a bulk load builds no long queue in the cluster
 * (journal/import-speed.md).
 */
final class WindowLimit {
  /**
   * Enough for 50,000 writes/s of 2 KB while the slowest takes 600 ms. An insert takes about 200 ms
   * across the WAN, and twice that at a busy cluster.
   */
  static final int MAX_WRITE_COUNT = 32_768;

  static final int MIN_WRITE_COUNT = 2048;

  /** The limit grows by a quarter with each window of fast writes. */
  private static final double GROWTH_PER_WRITE = 0.25;

  private double writeCount = MIN_WRITE_COUNT;

  /** Unfinished writes that started before the last reduction, and so cannot show its effect. */
  private int staleWriteCount;

  int getWriteCount() {
    return (int) writeCount;
  }

  /** Called in the order of submission; {@code pendingCount} later writes are in flight. */
  void onWriteFinished(boolean wasSlow, int pendingCount) {
    if (staleWriteCount > 0) {
      staleWriteCount--;
    } else if (wasSlow) {
      writeCount = Math.max(writeCount / 2, MIN_WRITE_COUNT);
      staleWriteCount = pendingCount;
    } else {
      writeCount = Math.min(writeCount + GROWTH_PER_WRITE, MAX_WRITE_COUNT);
    }
  }
}
