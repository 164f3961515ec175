package io.lineal.store;

import io.lineal.store.cache.RecordCache;
import io.lineal.store.disk.StoreTasks;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongToIntFunction;

/**
 * Writes the dirty cells of one table, paced over a duration. It passes the IDs that were in use at
 * its start, since later ones had no earlier change.
 */
final class FlushPass {
  /** About 0.2 ms of the owner thread. */
  private static final int STEP_BYTES = 128 << 10;

  private static final int MIN_COUNTED_CELL_BYTES = 1 << 10;
  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(100).toNanos();

  private final RecordCache cells;
  private final LongToIntFunction writer;
  private final BooleanSupplier canWrite;
  private final StoreTasks tasks;
  private final Runnable onWritten;
  private final long startNanos;
  private final int endId;
  private long durationNanos;
  private int nextId;

  /**
   * Creates a pass.
   *
   * @param writer appends a cell to the log, and returns its length
   */
  FlushPass(
      RecordCache cells,
      LongToIntFunction writer,
      BooleanSupplier canWrite,
      StoreTasks tasks,
      Runnable onWritten) {
    this.cells = cells;
    this.writer = writer;
    this.canWrite = canWrite;
    this.tasks = tasks;
    this.onWritten = onWritten;
    startNanos = tasks.getNanos();
    endId = cells.getIdLimit();
  }

  void start(long newDurationNanos) {
    durationNanos = newDurationNanos;
    tasks.execute(this::runStep);
  }

  void expedite() {
    durationNanos = 0;
  }

  private void runStep() {
    long dueNanos = (long) ((double) durationNanos * nextId / (endId + 1));
    long pauseNanos = dueNanos - (tasks.getNanos() - startNanos);
    if (pauseNanos > 0) {
      tasks.schedule(Math.min(pauseNanos, MAX_PAUSE_NANOS), this::runStep);
    } else if (!canWrite.getAsBoolean()) {
      tasks.schedule(WriteBack.POLL_NANOS, this::runStep);
    } else if (writeNextCells()) {
      tasks.execute(this::runStep);
    } else {
      onWritten.run();
    }
  }

  /** Returns false once no dirty cell of the pass is left. */
  private boolean writeNextCells() {
    for (int stepBytes = 0; stepBytes < STEP_BYTES; ) {
      int id = cells.findDirtyId(nextId);
      if (id < 0 || id >= endId) {
        return false;
      }
      nextId = id + 1;
      stepBytes += Math.max(writer.applyAsInt(cells.getCell(id)), MIN_COUNTED_CELL_BYTES);
    }
    return true;
  }
}
