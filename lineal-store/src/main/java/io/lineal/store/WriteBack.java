package io.lineal.store;

import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.store.cache.RecordCache;
import io.lineal.store.disk.StoreTasks;
import io.lineal.store.log.RecordLog;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Appends cached records to the log: one at a time on request, or all dirty ones in a flush. */
final class WriteBack {
  /** How long appends wait before they look again whether the disk has caught up. */
  static final long POLL_NANOS = Duration.ofMillis(1).toNanos();

  private final RecordCache cache;
  private final RecordLog log;
  private final StoreTasks tasks;
  private final BooleanSupplier isCleanerBehind;
  private byte[] record = new byte[RecordFormat.HEADER_BYTES];
  private List<FlushPass> passes = List.of();
  private int unfinishedPassCount;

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
    if (!passes.isEmpty()) {
      throw new IllegalStateException("a flush is already in progress");
    }
    Runnable onWritten = () -> finishPass(onDurable);
    passes =
        List.of(
            new FlushPass(
                cache,
                cell -> writeRecord(cache.getKey(cell), cell),
                this::canWrite,
                tasks,
                onWritten),
            new FlushPass(log.getDeltaCells(), log::appendDelta, this::canWrite, tasks, onWritten));
    unfinishedPassCount = passes.size();
    passes.forEach(pass -> pass.start(durationNanos));
  }

  void expediteFlush() {
    passes.forEach(FlushPass::expedite);
  }

  private void finishPass(Runnable onDurable) {
    if (--unfinishedPassCount == 0) {
      log.commit(
          () -> {
            passes = List.of();
            onDurable.run();
          });
    }
  }
}
