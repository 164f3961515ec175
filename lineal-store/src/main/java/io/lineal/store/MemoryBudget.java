package io.lineal.store;

import io.lineal.core.format.SlotRange;
import io.lineal.store.cache.RecordCache;
import io.lineal.store.disk.StoreTasks;
import io.lineal.store.log.RecordLog;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Divides a store's memory among its index, its deltas and its cached records. */
final class MemoryBudget {
  private static final Logger LOGGER = LoggerFactory.getLogger(MemoryBudget.class);

  /** The index cannot be evicted, so a store whose index outgrows the rest exceeds its memory. */
  private static final double MIN_RECORD_MEMORY_FRACTION = 0.25;

  private static final double MAX_DELTA_MEMORY_FRACTION = 0.7;
  private static final long MEMORY_WARNING_PERIOD_NANOS = Duration.ofHours(1).toNanos();

  private final SlotRange slots;
  private final RecordCache cache;
  private final RecordLog log;
  private final StoreTasks tasks;
  private final MemoryLoan loan;
  private final long minCacheBytes;
  private long memoryBytes;
  private long nextWarningNanos;

  /** The record cache keeps {@code minCacheBytes}, even beyond {@code memoryBytes}. */
  MemoryBudget(
      SlotRange slots,
      RecordCache cache,
      RecordLog log,
      StoreTasks tasks,
      MemoryLoan loan,
      long memoryBytes,
      long minCacheBytes) {
    this.slots = slots;
    this.cache = cache;
    this.log = log;
    this.tasks = tasks;
    this.loan = loan;
    this.memoryBytes = memoryBytes;
    this.minCacheBytes = minCacheBytes;
  }

  /** The owner thread calls it once. */
  void start() {
    nextWarningNanos = tasks.getNanos();
  }

  void setMemoryBytes(long newMemoryBytes) {
    memoryBytes = newMemoryBytes;
  }

  /** Borrows or lends one step of memory, and returns true if the loan has changed. */
  boolean adjustLoan(boolean needsMemory) {
    long borrowedBytes = loan.getBorrowedBytes();
    loan.adjust(getRecordMemoryBytes(), needsMemory);
    warnIfIndexIsTooLarge();
    return loan.getBorrowedBytes() != borrowedBytes;
  }

  private void warnIfIndexIsTooLarge() {
    if (getIndexBytes() > memoryBytes * (1 - MIN_RECORD_MEMORY_FRACTION)
        && tasks.getNanos() - nextWarningNanos >= 0) {
      nextWarningNanos = tasks.getNanos() + MEMORY_WARNING_PERIOD_NANOS;
      LOGGER.warn(
          "storage.cache_size is too small: the key index of slots {} to {} takes {} bytes, and"
              + " their share of the setting is {} bytes. The node exceeds the setting and caches"
              + " few records; raise it, or add storage nodes",
          slots.firstSlot(),
          slots.endSlot() - 1,
          getIndexBytes(),
          memoryBytes);
    }
  }

  boolean isCacheAbove(double fraction) {
    long shareBytes = getRecordMemoryBytes();
    long capacityBytes = shareBytes + loan.getBorrowedBytes() - getDeltaBytes();
    return cache.isAbove(
        fraction, Math.max(capacityBytes, Math.max(shareBytes / 16, minCacheBytes)));
  }

  boolean areDeltasAbove(double fraction) {
    return log.getDeltas().getCells().isAbove(fraction, getMaxDeltaBytes());
  }

  long getMaxDeltaBytes() {
    return (long) (getRecordMemoryBytes() * MAX_DELTA_MEMORY_FRACTION);
  }

  long getIndexBytes() {
    return log.getIndex().getUsedBytes() + log.getExpiries().getUsedBytes();
  }

  long getDeltaBytes() {
    return log.getDeltas().getCells().getUsedBytes();
  }

  /** Returns the memory for cached records and deltas together. */
  private long getRecordMemoryBytes() {
    return Math.max(
        memoryBytes - getIndexBytes(), (long) (memoryBytes * MIN_RECORD_MEMORY_FRACTION));
  }
}
