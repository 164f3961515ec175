package io.lineal.core.request;

import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * M7: the keys that several sites have written concurrently, which means that a write was forwarded
 * before another site's write had reached its sender (journal/contended-keys.md).
 */
final class ContendedKeys {
  /** The fourth write moves the record, so that a user's fifth write at a new site is local. */
  private static final int SEQUENTIAL_WRITES_TO_MOVE = 4;

  private static final long RETENTION_NANOS = Duration.ofSeconds(10).toNanos();
  private static final int MAX_KEY_COUNT = 4096;

  private final LongSupplier clockNanos;

  /** In the order of their expiry. */
  private final SequencedMap<Key, Contention> contentions = new LinkedHashMap<>();

  private static final class Contention {
    private final long expiryNanos;

    /** Counts the last writer site's writes that were each sent after the previous had returned. */
    private int sequentialCount;

    private long lastSequentialVersion;

    private Contention(long expiryNanos) {
      this.expiryNanos = expiryNanos;
    }
  }

  ContendedKeys(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
  }

  /**
   * Counts a forwarded write, and returns false if it must not move its record.
   *
   * @param previous the header of the version that the write follows
   * @param writerVersion the version that {@code writerSite} had when it forwarded the write
   */
  boolean countWrite(Key key, byte[] previous, int writerSite, long writerVersion) {
    long previousVersion = RecordFormat.getVersion(previous, 0);
    boolean changesWriter = RecordFormat.getWriterSite(previous, 0) != writerSite;
    if (changesWriter && writerVersion < previousVersion) {
      contentions.putLast(key, new Contention(clockNanos.getAsLong() + RETENTION_NANOS));
      if (contentions.size() > MAX_KEY_COUNT) {
        contentions.pollFirstEntry();
      }
    }
    Contention contention = contentions.get(key);
    if (contention == null) {
      return true;
    }
    if (changesWriter || writerVersion >= contention.lastSequentialVersion) {
      contention.sequentialCount = changesWriter ? 1 : contention.sequentialCount + 1;
      contention.lastSequentialVersion = previousVersion + 1;
    }
    return contention.sequentialCount >= SEQUENTIAL_WRITES_TO_MOVE;
  }

  void removeExpiredKeys() {
    long nowNanos = clockNanos.getAsLong();
    while (!contentions.isEmpty()
        && nowNanos - contentions.firstEntry().getValue().expiryNanos >= 0) {
      contentions.pollFirstEntry();
    }
  }
}
