package io.lineal.store;

import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.store.cache.RecordCache;
import io.lineal.store.log.RecordLog;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Appends cached records to the log. */
final class WriteBack {
  /** How long appends wait before they look again whether the disk has caught up. */
  static final long POLL_NANOS = Duration.ofMillis(1).toNanos();

  private final RecordCache cache;
  private final RecordLog log;
  private final BooleanSupplier isCleanerBehind;
  private byte[] record = new byte[RecordFormat.HEADER_BYTES];

  WriteBack(RecordCache cache, RecordLog log, BooleanSupplier isCleanerBehind) {
    this.cache = cache;
    this.log = log;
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
}
