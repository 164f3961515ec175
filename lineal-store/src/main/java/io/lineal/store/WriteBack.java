package io.lineal.store;

import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.store.cache.RecordCache;
import io.lineal.store.disk.StoreTasks;
import io.lineal.store.log.RecordLog;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Appends cached records to the log: one at a time on request, or all dirty ones in a flush. */
final class WriteBack {
  /** How long appends wait before they look again whether the disk has caught up. */
  static final long POLL_NANOS = Duration.ofMillis(1).toNanos();

  /** About 0.2 ms of the owner thread. */
  private static final int STEP_BYTES = 128 << 10;

  private static final int MIN_COUNTED_RECORD_BYTES = 1 << 10;
  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(100).toNanos();

  private final RecordCache cache;
  private final RecordLog log;
  private final StoreTasks tasks;
  private final BooleanSupplier isCleanerBehind;
  private byte[] record = new byte[RecordFormat.HEADER_BYTES];
  private @Nullable Flush flush;

  /** One pass over the IDs that were in use at its start. Later ones had no earlier change. */
  private static final class Flush {
    private final long startNanos;
    private final int endId;
    private final Runnable onDurable;
    private long durationNanos;
    private int nextId;

    private Flush(long startNanos, long durationNanos, int endId, Runnable onDurable) {
      this.startNanos = startNanos;
      this.durationNanos = durationNanos;
      this.endId = endId;
      this.onDurable = onDurable;
    }
  }

  WriteBack(RecordCache cache, RecordLog log, StoreTasks tasks, BooleanSupplier isCleanerBehind) {
    this.cache = cache;
    this.log = log;
    this.tasks = tasks;
    this.isCleanerBehind = isCleanerBehind;
  }

  boolean canWrite() {
    return log.hasRoom() && !isCleanerBehind.getAsBoolean();
  }

  /** Returns the record's length. */
  int writeRecord(Key key, long cell) {
    int length = cache.getLength(cell);
    if (record.length < length) {
      record = new byte[Math.min(2 * length, RecordFormat.MAX_BYTES)];
    }
    cache.read(cell, 0, record, 0, length);
    log.appendRecord(key, record, length);
    cache.markClean(cell);
    return length;
  }

  void flush(long durationNanos, Runnable onDurable) {
    if (flush != null) {
      throw new IllegalStateException("a flush is already in progress");
    }
    Flush started = new Flush(tasks.getNanos(), durationNanos, cache.getIdLimit(), onDurable);
    flush = started;
    tasks.execute(() -> runStep(started));
  }

  void expediteFlush() {
    if (flush != null) {
      flush.durationNanos = 0;
    }
  }

  private void runStep(Flush current) {
    if (!canWrite()) {
      tasks.schedule(POLL_NANOS, () -> runStep(current));
      return;
    }
    long dueNanos = (long) ((double) current.durationNanos * current.nextId / (current.endId + 1));
    long pauseNanos = dueNanos - (tasks.getNanos() - current.startNanos);
    if (pauseNanos > 0) {
      tasks.schedule(Math.min(pauseNanos, MAX_PAUSE_NANOS), () -> runStep(current));
    } else if (writeNextRecords(current)) {
      tasks.execute(() -> runStep(current));
    } else {
      log.commit(
          () -> {
            flush = null;
            current.onDurable.run();
          });
    }
  }

  /** Returns false once no dirty record of the flush is left. */
  private boolean writeNextRecords(Flush current) {
    for (int stepBytes = 0; stepBytes < STEP_BYTES; ) {
      int id = cache.findDirtyId(current.nextId);
      if (id < 0 || id >= current.endId) {
        return false;
      }
      current.nextId = id + 1;
      long cell = cache.getCell(id);
      stepBytes += Math.max(writeRecord(cache.getKey(cell), cell), MIN_COUNTED_RECORD_BYTES);
    }
    return true;
  }
}
