package io.lineal.store;

import org.jspecify.annotations.Nullable;

/**
 * Writes dirty records to disk: paced for a flush, and at full speed when they crowd the cache.
 *
 * <p>One cursor goes round the slot ranges for both purposes, with one batch in flight, so the
 * writes of a key reach the disk in order. A flush is complete when every range has been written
 * from its start since the flush began, and the database has then been synced.
 */
final class WriteBack {
  /** While nothing is evicted, writing early would only add disk traffic. */
  private static final double PRESSURE_FRACTION = 0.875;

  private static final double EVICTING_PRESSURE_FRACTION = 0.5;

  private final RecordCache cache;
  private final RangeDatabase database;
  private final StoreTasks tasks;
  private final SlotRanges ranges;
  private final double rewriteDirtyFraction;
  private final Runnable onUnpinned;
  private final RecordBatch batch = new RecordBatch();

  private @Nullable RangeWrite rangeWrite;
  private int nextRange;

  /** True while a step is queued or its batch is in flight. */
  private boolean busy;

  /** Identifies the one pacing timer that is still valid. */
  private long timerId;

  private @Nullable Runnable onDurable;
  private int unflushedRangeCount;
  private FlushPacer pacer = new FlushPacer(0);

  /**
   * Creates the write-back.
   *
   * @param onUnpinned runs when records have become evictable
   */
  WriteBack(
      RecordCache cache,
      RangeDatabase database,
      StoreTasks tasks,
      double rewriteDirtyFraction,
      Runnable onUnpinned) {
    this.cache = cache;
    this.database = database;
    this.tasks = tasks;
    this.ranges = cache.getRanges();
    this.rewriteDirtyFraction = rewriteDirtyFraction;
    this.onUnpinned = onUnpinned;
  }

  void flush(long durationNanos, Runnable onDurable) {
    if (this.onDurable != null) {
      throw new IllegalStateException("a flush is already in progress");
    }
    this.onDurable = onDurable;
    unflushedRangeCount = ranges.getRangeCount();
    setDeadline(durationNanos);
  }

  void expediteFlush() {
    setDeadline(0);
  }

  void scheduleIfUnderPressure() {
    if (isUnderPressure()) {
      scheduleStep();
    }
  }

  boolean isPinned(long cell) {
    return rangeWrite != null && rangeWrite.isPinned(cell);
  }

  private void setDeadline(long durationNanos) {
    pacer = new FlushPacer(tasks.getNanos() + durationNanos);
    scheduleStep();
  }

  private boolean isUnderPressure() {
    boolean evicting = cache.getEvictionCount() > 0 && !cache.isFullyCached();
    double fraction = evicting ? EVICTING_PRESSURE_FRACTION : PRESSURE_FRACTION;
    return cache.getDirtyBytes() > 0
        && (cache.getUnevictableBytes() > fraction * cache.getCapacityBytes() || cache.isAbove(1));
  }

  /** A step is a task of its own, so it never copies a record between two patches of one task. */
  private void scheduleStep() {
    if (!busy) {
      busy = true;
      timerId++;
      tasks.execute(this::runStep);
    }
  }

  private void runStep() {
    if (rangeWrite == null && onDurable != null) {
      rangeWrite = startFlushRange();
      if (rangeWrite == null) {
        Runnable callback = onDurable;
        tasks.write(database::sync, () -> finishFlush(callback));
        return;
      }
    }
    while (rangeWrite == null && isUnderPressure()) {
      rangeWrite = startNextRange();
    }
    if (rangeWrite == null) {
      busy = false;
    } else {
      writeBatch(rangeWrite);
    }
  }

  private @Nullable RangeWrite startFlushRange() {
    RangeWrite write = null;
    while (write == null && unflushedRangeCount > 0) {
      unflushedRangeCount--;
      write = startNextRange();
    }
    return write;
  }

  /** Advances the cursor, and returns null if the range that it passed is clean. */
  private @Nullable RangeWrite startNextRange() {
    int range = nextRange;
    nextRange = (range + 1) % ranges.getRangeCount();
    return cache.getDirtyBytes(range) == 0
        ? null
        : new RangeWrite(cache, range, rewriteDirtyFraction);
  }

  private void writeBatch(RangeWrite write) {
    long startNanos = tasks.getNanos();
    long batchBytes = write.fillBatch(batch);
    tasks.write(
        () -> write.writeBatch(batch, database), () -> finishBatch(write, startNanos, batchBytes));
  }

  private void finishBatch(RangeWrite write, long startNanos, long batchBytes) {
    busy = false;
    write.onBatchWritten();
    if (write.isFinished()) {
      rangeWrite = null;
    }
    onUnpinned.run();
    double laterBytes = write.estimateRemainingBytes(getUnflushedRecordBytes());
    long delayNanos = pacer.computeDueNanos(startNanos, batchBytes, laterBytes) - tasks.getNanos();
    boolean hasSpareTime = onDurable != null && delayNanos > 0 && !isUnderPressure();
    batch.setYielding(hasSpareTime);
    if (hasSpareTime) {
      scheduleStepAfter(delayNanos);
    } else {
      scheduleStep();
    }
  }

  private void scheduleStepAfter(long delayNanos) {
    long id = ++timerId;
    tasks.schedule(
        delayNanos,
        () -> {
          if (id == timerId) {
            scheduleStep();
          }
        });
  }

  private long getUnflushedRecordBytes() {
    long recordBytes = 0;
    for (int offset = 0; offset < unflushedRangeCount; offset++) {
      recordBytes += cache.getRecordBytes((nextRange + offset) % ranges.getRangeCount());
    }
    return recordBytes;
  }

  private void finishFlush(Runnable callback) {
    busy = false;
    onDurable = null;
    scheduleIfUnderPressure();
    callback.run();
  }
}
