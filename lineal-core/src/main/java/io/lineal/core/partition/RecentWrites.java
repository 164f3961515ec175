package io.lineal.core.partition;

import io.lineal.core.format.Change;
import io.lineal.core.format.RecentWrite;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * T1: the results of recent writes, by write ID and by key.
 *
 * <p>Entries sit in a ring in arrival order and have consecutive numbers. Two hash tables chain
 * them from newest to oldest. A chain ends at the first number below {@code oldest}, so expiry only
 * has to advance that counter, and the collector sees three arrays however many writes there are.
 */
public final class RecentWrites {
  /** Longer than any timeout, with room for clock drift. */
  public static final int RETENTION_MILLIS = (int) Limits.MAX_TIMEOUT.toMillis() + 1000;

  private static final int INITIAL_CAPACITY = 64;

  /** Links wrap around after the first few writes, so that tests cover it. */
  private static final long FIRST_NUMBER = (1L << Integer.SIZE) - 10;

  private static final int KEY_HASH = 0;
  private static final int WRITE_ID = 1;
  private static final int VERSION = 2;
  private static final int AFFECTED_COUNT = 3;
  private static final int EXPIRY_NANOS = 4;

  /** The link to the previous entry by ID, above the link to the previous entry by key. */
  private static final int LINKS = 5;

  private static final int ENTRY_LENGTH = 6;

  private final LongSupplier clockNanos;
  private long[] entries = new long[INITIAL_CAPACITY * ENTRY_LENGTH];
  private int[] newestById = new int[INITIAL_CAPACITY];
  private int[] newestByKey = new int[INITIAL_CAPACITY];
  private long oldest = FIRST_NUMBER;
  private long next = FIRST_NUMBER;
  private @Nullable StoredWrites restored;
  private long restoredNanos;

  public RecentWrites(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
  }

  /** Adds the writes of {@code checkpoint}. They stay aside until their key is used. */
  void restore(byte[] checkpoint) {
    StoredWrites writes = StoredWrites.parse(checkpoint);
    restored = writes.isEmpty() ? null : writes;
    restoredNanos = clockNanos.getAsLong();
  }

  /** Returns true if there are at most {@code maxCount} writes, and none is still set aside. */
  boolean isStorable(int maxCount) {
    removeExpired(clockNanos.getAsLong());
    return findRestored() == null && next - oldest <= maxCount;
  }

  /** Passes on the writes that have not expired. Requires {@link #isStorable}. */
  void store(StoredWrites.Encoder encoder) {
    for (long number = oldest; number < next; number++) {
      int offset = getOffset(number);
      RecentWrite write = getUnexpired(offset);
      if (write != null) {
        encoder.add(entries[offset + KEY_HASH], write);
      }
    }
  }

  public void add(Key key, RecentWrite write) {
    addWrite(key, write, clockNanos.getAsLong());
  }

  private void addWrite(Key key, RecentWrite write, long startNanos) {
    removeExpired(startNanos);
    if (next - oldest == newestById.length) {
      growTable();
    }
    int offset = getOffset(next);
    entries[offset + KEY_HASH] = key.getHash();
    entries[offset + WRITE_ID] = write.writeId();
    entries[offset + VERSION] = write.version();
    entries[offset + AFFECTED_COUNT] = write.affectedCount();
    entries[offset + EXPIRY_NANOS] =
        startNanos + TimeUnit.MILLISECONDS.toNanos(write.remainingMillis());
    linkWrite(next++);
  }

  /** Returns the result of {@code writeId}, or null if it is not known or has expired. */
  public @Nullable RecentWrite find(Key key, long writeId) {
    adoptRestored(key);
    long number = resolveLink(newestById[getBucket(key.getHash() ^ writeId)], next);
    while (number >= oldest) {
      int offset = getOffset(number);
      if (entries[offset + WRITE_ID] == writeId && entries[offset + KEY_HASH] == key.getHash()) {
        return getUnexpired(offset);
      }
      number = resolveLink((int) (entries[offset + LINKS] >>> Integer.SIZE), number);
    }
    return null;
  }

  /** Returns the writes to {@code key}, or null if there are too many to send with a record. */
  public @Nullable List<RecentWrite> collect(Key key) {
    adoptRestored(key);
    List<RecentWrite> writes = new ArrayList<>();
    long number = resolveLink(newestByKey[getBucket(key.getHash())], next);
    while (number >= oldest && writes.size() <= Change.MAX_RECENT_WRITE_COUNT) {
      int offset = getOffset(number);
      RecentWrite write = entries[offset + KEY_HASH] == key.getHash() ? getUnexpired(offset) : null;
      if (write != null) {
        writes.add(write);
      }
      number = resolveLink((int) entries[offset + LINKS], number);
    }
    return writes.size() <= Change.MAX_RECENT_WRITE_COUNT ? writes : null;
  }

  private void adoptRestored(Key key) {
    StoredWrites writes = findRestored();
    if (writes != null) {
      writes.removeWrites(key).forEach(write -> addWrite(key, write, restoredNanos));
    }
  }

  private @Nullable StoredWrites findRestored() {
    if (restored != null
        && clockNanos.getAsLong() - restoredNanos
            > TimeUnit.MILLISECONDS.toNanos(RETENTION_MILLIS)) {
      restored = null;
    }
    return restored;
  }

  private void removeExpired(long nowNanos) {
    while (oldest < next && entries[getOffset(oldest) + EXPIRY_NANOS] - nowNanos < 0) {
      oldest++;
    }
  }

  private @Nullable RecentWrite getUnexpired(int offset) {
    long remainingNanos = entries[offset + EXPIRY_NANOS] - clockNanos.getAsLong();
    if (remainingNanos <= 0) {
      return null;
    }
    int remainingMillis = (int) Math.ceilDiv(remainingNanos, TimeUnit.MILLISECONDS.toNanos(1));
    return new RecentWrite(
        entries[offset + WRITE_ID],
        entries[offset + VERSION],
        (int) entries[offset + AFFECTED_COUNT],
        remainingMillis);
  }

  private void linkWrite(long number) {
    int offset = getOffset(number);
    int idBucket = getBucket(entries[offset + KEY_HASH] ^ entries[offset + WRITE_ID]);
    int keyBucket = getBucket(entries[offset + KEY_HASH]);
    entries[offset + LINKS] =
        ((long) newestById[idBucket] << Integer.SIZE)
            | Integer.toUnsignedLong(newestByKey[keyBucket]);
    newestById[idBucket] = (int) number;
    newestByKey[keyBucket] = (int) number;
  }

  /**
   * Returns the highest number below {@code limit} whose low 32 bits are {@code link}. An unused or
   * very old link can lead into another chain, which is harmless: lookups compare the key's hash.
   */
  private static long resolveLink(int link, long limit) {
    return limit - 1 - Integer.toUnsignedLong((int) (limit - 1) - link);
  }

  private void growTable() {
    long[] previousEntries = entries;
    int previousCapacity = newestById.length;
    entries = new long[2 * previousEntries.length];
    newestById = new int[2 * previousCapacity];
    newestByKey = new int[2 * previousCapacity];
    for (long number = oldest; number < next; number++) {
      int previousOffset = ((int) number & (previousCapacity - 1)) * ENTRY_LENGTH;
      System.arraycopy(previousEntries, previousOffset, entries, getOffset(number), ENTRY_LENGTH);
      linkWrite(number);
    }
  }

  private int getOffset(long number) {
    return getBucket(number) * ENTRY_LENGTH;
  }

  private int getBucket(long hash) {
    return (int) hash & (newestById.length - 1);
  }
}
