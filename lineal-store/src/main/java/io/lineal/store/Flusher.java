package io.lineal.store;

import io.lineal.protocol.Key;
import io.lineal.store.cache.DirtySet;
import io.lineal.store.cache.RecordCache;
import io.lineal.store.disk.StoreTasks;
import io.lineal.store.log.RecordLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs overlapping flushes. Each has one group of the dirty records and one of the dirty deltas.
 * They are written oldest first, at the lowest rate that meets every deadline, so that one write
 * covers as many changes of a record as possible (journal/overlapping-checkpoints.md).
 */
final class Flusher {
  /** About 0.1 ms of the owner thread, for which its reads wait. */
  private static final int STEP_BYTES = 32 << 10;

  /** A busy owner runs one step between its other tasks, so short ones could miss a deadline. */
  private static final int URGENT_STEP_BYTES = 4 * STEP_BYTES;

  private static final long URGENT_CELL_PERIOD_NANOS = 50_000;

  private static final int MIN_COUNTED_RECORD_BYTES = 2 << 10;

  /** A delta needs no index lookup, and recovery reads long runs of them faster. */
  private static final int DELTA_COST_DIVISOR = 4;

  private static final int BATCH_CELL_COUNT = 16;

  /**
   * Of this many records, the deltas are written first, and then the whole records. Recovery then
   * reads the deltas without the records between them.
   */
  private static final int RUN_CELL_COUNT = 1024;

  /** Evictions and the cleaner write dirty cells too, which changes the pace. */
  private static final long MAX_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  /** In this last part of its duration, a flush cannot make up for a pause by a higher rate. */
  private static final int FINAL_PHASE_DIVISOR = 5;

  /** A flush may then end later by this part of its duration, for which the log has space. */
  private static final int MAX_EXTENSION_DIVISOR = 12;

  private static final long MAX_CONGESTION_PAUSE_NANOS = Duration.ofMillis(100).toNanos();

  private final RecordCache cache;
  private final RecordLog log;
  private final WriteBack writeBack;
  private final StoreTasks tasks;
  private final DirtySet dirtyRecords;
  private final DirtySet dirtyDeltas;

  /** The flushes that have unwritten cells, in the order of their groups. */
  private final List<Flush> flushes = new ArrayList<>();

  private final long[] cells = new long[BATCH_CELL_COUNT];
  private final List<Key> keys = new ArrayList<>();
  private int committingCount;
  private int remainingStepBytes;
  private long stepNanos;
  private int stepCellCount;
  private int remainingRunCount;
  private int nextRunId;
  private int skippedCount;

  /** Is raised to cancel the timer of a pause. */
  private long pauseNumber;

  private boolean paused;

  private static final class Flush {
    private final long finalPhaseNanos;
    private final Runnable onDurable;
    private long deadlineNanos;
    private long remainingExtensionNanos;

    Flush(long startNanos, long durationNanos, Runnable onDurable) {
      this.onDurable = onDurable;
      finalPhaseNanos = durationNanos / FINAL_PHASE_DIVISOR;
      deadlineNanos = startNanos + durationNanos;
      remainingExtensionNanos = durationNanos / MAX_EXTENSION_DIVISOR;
    }

    /** Returns the part of a pause from {@code nowNanos} that lies in the final phase. */
    long computeExtensionNanos(long nowNanos, long pauseNanos) {
      return Math.clamp(nowNanos + pauseNanos - (deadlineNanos - finalPhaseNanos), 0, pauseNanos);
    }
  }

  Flusher(RecordCache cache, RecordLog log, WriteBack writeBack, StoreTasks tasks) {
    this.cache = cache;
    this.log = log;
    this.writeBack = writeBack;
    this.tasks = tasks;
    dirtyRecords = cache.getDirtySet();
    dirtyDeltas = log.getDeltas().getCells().getDirtySet();
  }

  void startFlush(long durationNanos, Runnable onDurable) {
    dirtyRecords.closeGroup();
    dirtyDeltas.closeGroup();
    flushes.add(new Flush(tasks.getNanos(), durationNanos, onDurable));
    if (flushes.size() == 1) {
      stepNanos = tasks.getNanos();
      stepCellCount = 0;
      tasks.execute(this::runStep);
    } else {
      endPause();
    }
  }

  void expediteOldestFlush() {
    if (committingCount == 0 && !flushes.isEmpty()) {
      flushes.set(0, new Flush(stepNanos, 0, flushes.getFirst().onDurable));
      endPause();
    }
  }

  private void startPause(long durationNanos) {
    long number = pauseNumber;
    paused = true;
    tasks.schedule(
        durationNanos,
        () -> {
          if (number == pauseNumber) {
            paused = false;
            runStep();
          }
        });
  }

  private void endPause() {
    if (paused) {
      paused = false;
      pauseNumber++;
      tasks.execute(this::runStep);
    }
  }

  private void runStep() {
    long periodNanos = computeStepPeriodNanos();
    long pauseNanos = periodNanos - (tasks.getNanos() - stepNanos);
    if (pauseNanos > 0) {
      startPause(Math.min(pauseNanos, MAX_PAUSE_NANOS));
    } else if (!writeBack.canWrite()) {
      tasks.schedule(WriteBack.POLL_NANOS, this::runStep);
    } else if (!tryPauseForCongestion()) {
      writeOldestCells(
          periodNanos < stepCellCount * URGENT_CELL_PERIOD_NANOS ? URGENT_STEP_BYTES : STEP_BYTES);
      commitWrittenFlushes();
      if (!flushes.isEmpty()) {
        tasks.execute(this::runStep);
      }
    }
  }

  /** Pauses while the disk is slow, unless a flush would then end too late. */
  private boolean tryPauseForCongestion() {
    long pauseNanos = Math.min(tasks.getWritePauseNanos(), MAX_CONGESTION_PAUSE_NANOS);
    if (pauseNanos == 0) {
      return false;
    }
    long nowNanos = tasks.getNanos();
    for (Flush flush : flushes) {
      if (flush.computeExtensionNanos(nowNanos, pauseNanos) > flush.remainingExtensionNanos) {
        return false;
      }
    }
    for (Flush flush : flushes) {
      long extensionNanos = flush.computeExtensionNanos(nowNanos, pauseNanos);
      flush.deadlineNanos += extensionNanos;
      flush.remainingExtensionNanos -= extensionNanos;
    }
    startPause(pauseNanos);
    return true;
  }

  /** Returns the longest period at which steps like the last one finish every flush in time. */
  private long computeStepPeriodNanos() {
    double periodNanos = Double.MAX_VALUE;
    long cellCount = 0;
    for (int index = 0; index < flushes.size(); index++) {
      cellCount += countDirtyCells(index);
      double remainingNanos = flushes.get(index).deadlineNanos - stepNanos;
      periodNanos =
          Math.min(periodNanos, remainingNanos * stepCellCount / (cellCount + stepCellCount + 1));
    }
    return (long) periodNanos;
  }

  private void writeOldestCells(int maxBytes) {
    stepNanos = tasks.getNanos();
    stepCellCount = 0;
    remainingStepBytes = maxBytes;
    while (remainingStepBytes > 0 && countDirtyCells(0) > 0) {
      if (dirtyRecords.getGroupSize(0) > 0) {
        writeOldestRecords();
      } else {
        writeOldestDeltas();
      }
    }
  }

  private void writeOldestRecords() {
    if (remainingRunCount == 0 && skippedCount == 0) {
      remainingRunCount = RUN_CELL_COUNT;
      nextRunId = 0;
    }
    if (remainingRunCount > 0) {
      writeDeltaRun();
    } else {
      writeSkippedRecords();
    }
  }

  private void writeDeltaRun() {
    int count = listRecords(nextRunId);
    remainingRunCount = count == 0 ? 0 : remainingRunCount;
    for (int index = 0; index < count && remainingStepBytes > 0 && remainingRunCount > 0; index++) {
      remainingRunCount--;
      nextRunId = cache.getId(cells[index]) + 1;
      int length = writeBack.tryWriteDelta(keys.get(index), cells[index]);
      if (length == WriteBack.NO_DELTA) {
        skippedCount++;
        remainingStepBytes -= MIN_COUNTED_RECORD_BYTES / DELTA_COST_DIVISOR;
      } else {
        countCell(Math.max(length, MIN_COUNTED_RECORD_BYTES));
      }
    }
  }

  private void writeSkippedRecords() {
    int count = listRecords(0);
    for (int index = 0; index < count && remainingStepBytes > 0 && skippedCount > 0; index++) {
      skippedCount--;
      countCell(
          Math.max(
              writeBack.writeChanges(keys.get(index), cells[index]), MIN_COUNTED_RECORD_BYTES));
    }
  }

  private int listRecords(int firstId) {
    int count = cache.listOldestDirtyCells(firstId, cells);
    keys.clear();
    for (int index = 0; index < count; index++) {
      keys.add(cache.getKey(cells[index]));
    }
    log.prefetch(keys);
    return count;
  }

  private void writeOldestDeltas() {
    int count = log.getDeltas().getCells().listOldestDirtyCells(0, cells);
    for (int index = 0; index < count && remainingStepBytes > 0; index++) {
      countCell(
          Math.max(log.appendDelta(cells[index]), MIN_COUNTED_RECORD_BYTES / 2)
              / DELTA_COST_DIVISOR);
    }
  }

  private void countCell(int countedBytes) {
    remainingStepBytes -= countedBytes;
    stepCellCount++;
  }

  private void commitWrittenFlushes() {
    while (!flushes.isEmpty() && countDirtyCells(0) == 0) {
      dirtyRecords.removeOldestGroup();
      dirtyDeltas.removeOldestGroup();
      Flush flush = flushes.removeFirst();
      committingCount++;
      log.getFiles()
          .commit(
              () -> {
                committingCount--;
                flush.onDurable.run();
              });
    }
  }

  private int countDirtyCells(int groupIndex) {
    return dirtyRecords.getGroupSize(groupIndex) + dirtyDeltas.getGroupSize(groupIndex);
  }
}
