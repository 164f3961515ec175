package io.lineal.store.disk;

import java.time.Duration;

/**
 * Detects a temporarily slow disk from the latency of the writes of a process's stores. Background
 * writes then pause, and leave the disk's bandwidth to commits (journal/disk-congestion.md). Any
 * thread may call it.
 */
public final class DiskCongestion {
  /** A write is slow above this latency plus {@link #TYPICAL_LATENCY_FACTOR} typical ones. */
  private static final long MIN_SLOW_NANOS = Duration.ofMillis(5).toNanos();

  private static final int TYPICAL_LATENCY_FACTOR = 3;
  private static final int AVERAGED_WRITE_COUNT = 256;

  /** The pause per excess latency. The first write after a pause measures the disk again. */
  private static final int PAUSE_FACTOR = 20;

  private static final long MAX_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  /** Bounds the pauses of one slow period, and those on a disk that stays slow. */
  private static final long MAX_BUDGET_NANOS = Duration.ofSeconds(8).toNanos();

  private static final int NANOS_PER_BUDGET_NANO = 4;

  /** The disk is writing for this long after it has taken {@link #PROGRESS_BYTES} in this time. */
  private static final long PROGRESS_NANOS = Duration.ofMillis(600).toNanos();

  private static final long PROGRESS_BYTES = 1280 << 10;

  private long progressStartNanos;
  private long progressBytes;
  private volatile long writingEndNanos;
  private long typicalNanos;
  private long budgetNanos = MAX_BUDGET_NANOS;
  private long refillNanos;
  private volatile long pauseEndNanos;

  public DiskCongestion(long nowNanos) {
    refillNanos = nowNanos;
    pauseEndNanos = nowNanos;
    progressStartNanos = nowNanos;
    writingEndNanos = nowNanos;
  }

  /** Returns how much longer background writes should pause, or 0. */
  public long getPauseNanos(long nowNanos) {
    return Math.max(pauseEndNanos - nowNanos, 0);
  }

  /** Returns true if the disk has recently taken 2 MiB a second or more. */
  boolean isWriting(long nowNanos) {
    return writingEndNanos - nowNanos > 0;
  }

  synchronized void countWrittenBytes(int byteCount, long nowNanos) {
    if (progressBytes == 0 || nowNanos - progressStartNanos > PROGRESS_NANOS) {
      progressStartNanos = nowNanos;
      progressBytes = 0;
    }
    progressBytes += byteCount;
    if (progressBytes >= PROGRESS_BYTES) {
      progressBytes = 0;
      writingEndNanos = nowNanos + PROGRESS_NANOS;
    }
  }

  synchronized void recordWrite(long latencyNanos, long nowNanos) {
    long slowNanos = MIN_SLOW_NANOS + TYPICAL_LATENCY_FACTOR * typicalNanos;
    typicalNanos += (Math.min(latencyNanos, slowNanos) - typicalNanos) / AVERAGED_WRITE_COUNT;
    budgetNanos =
        Math.min(budgetNanos + (nowNanos - refillNanos) / NANOS_PER_BUDGET_NANO, MAX_BUDGET_NANOS);
    refillNanos = nowNanos;
    long pauseNanos = Math.min(PAUSE_FACTOR * (latencyNanos - slowNanos), MAX_PAUSE_NANOS);
    long addedNanos = Math.min(pauseNanos - getPauseNanos(nowNanos), budgetNanos);
    if (addedNanos > 0) {
      budgetNanos -= addedNanos;
      pauseEndNanos = nowNanos + getPauseNanos(nowNanos) + addedNanos;
    }
  }
}
