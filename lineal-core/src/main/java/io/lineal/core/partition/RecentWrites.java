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

/** T1: the results of recent writes without an idempotency key, by write ID and by key. */
public final class RecentWrites {
  /** Longer than any timeout, with room for clock drift. */
  public static final int RETENTION_MILLIS = (int) Limits.MAX_TIMEOUT.toMillis() + 1000;

  private static final int VERSION = WriteTable.FIRST_FIELD;
  private static final int RESULT = VERSION + 1;
  private static final int EXPIRY_NANOS = RESULT + 1;

  private final LongSupplier clockNanos;
  private final WriteTable table = new WriteTable(EXPIRY_NANOS + 1);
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
    return findRestored() == null && table.getCount() <= maxCount;
  }

  /** Passes on the writes that have not expired. Requires {@link #isStorable}. */
  void store(StoredWrites.Encoder encoder) {
    for (long number = table.getOldestNumber(); number < table.getNextNumber(); number++) {
      RecentWrite write = getUnexpired(number);
      if (write != null) {
        encoder.add(table.getField(number, WriteTable.KEY_HASH), write);
      }
    }
  }

  public void add(Key key, RecentWrite write) {
    addWrite(key, write, clockNanos.getAsLong());
  }

  /**
   * Remembers the write IDs in {@code change}. Only a master answers retries, and a move brings it
   * the key's recent writes (B3). So a mutation of another site than {@code ownSite} is remembered
   * only if it is a move, because a copy from this replica may reach the new master in its place.
   */
  void addWritesOf(Change change, Key key, int ownSite) {
    for (int index = 0; index < change.getRecentWriteCount(); index++) {
      RecentWrite write = change.getRecentWrite(index);
      if (find(key, write.writeId()) == null) {
        add(key, write);
      }
    }
    int origin = change.getOrigin();
    if (change.isMutation()
        && !change.hasStamp()
        && (origin == ownSite || origin != change.getNextMasterSite())) {
      add(key, RecentWrite.of(change, RETENTION_MILLIS));
    }
  }

  private void addWrite(Key key, RecentWrite write, long startNanos) {
    removeExpired(startNanos);
    long number = table.addEntry(key.getHash(), write.writeId());
    table.setField(number, VERSION, write.encodeVersionAndMaster());
    table.setField(number, RESULT, write.result());
    table.setField(
        number, EXPIRY_NANOS, startNanos + TimeUnit.MILLISECONDS.toNanos(write.remainingMillis()));
  }

  /** Returns the result of {@code writeId}, or null if it is not known or has expired. */
  public @Nullable RecentWrite find(Key key, long writeId) {
    adoptRestored(key);
    long number = table.findEntry(key.getHash(), writeId);
    return number == WriteTable.NONE ? null : getUnexpired(number);
  }

  /** Returns the writes to {@code key}, or null if there are too many to send with a record. */
  public @Nullable List<RecentWrite> collect(Key key) {
    adoptRestored(key);
    List<RecentWrite> writes = new ArrayList<>();
    for (long number = table.findNewestOfKey(key.getHash());
        number != WriteTable.NONE && writes.size() <= Change.MAX_RECENT_WRITE_COUNT;
        number = table.findPreviousOfKey(number)) {
      RecentWrite write = getUnexpired(number);
      if (write != null) {
        writes.add(write);
      }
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

  /** Returns a number above that of every write that was added so far. */
  long getNextNumber() {
    return table.getNextNumber();
  }

  /** Forgets the writes that were added before {@link #getNextNumber} returned {@code number}. */
  void removeBefore(long number) {
    while (table.getOldestNumber() < number) {
      table.removeOldest();
    }
  }

  private void removeExpired(long nowNanos) {
    while (table.getCount() > 0
        && table.getField(table.getOldestNumber(), EXPIRY_NANOS) - nowNanos < 0) {
      table.removeOldest();
    }
  }

  private @Nullable RecentWrite getUnexpired(long number) {
    long remainingNanos = table.getField(number, EXPIRY_NANOS) - clockNanos.getAsLong();
    if (remainingNanos <= 0) {
      return null;
    }
    int remainingMillis = (int) Math.ceilDiv(remainingNanos, TimeUnit.MILLISECONDS.toNanos(1));
    return RecentWrite.decode(
        table.getField(number, WriteTable.WRITE_ID),
        table.getField(number, VERSION),
        table.getField(number, RESULT),
        remainingMillis);
  }
}
