package io.lineal.core.request;

import static java.util.Objects.requireNonNull;

import io.lineal.core.format.Change;
import io.lineal.core.format.KeyedWrite;
import io.lineal.core.format.RecentWrite;
import io.lineal.core.partition.RecentWrites;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** C2: the versions that a leader has assigned and not applied yet. No read sees them. */
final class Overlay {
  private static final int BUCKET_COUNT = 4096;

  private final Map<Key, PendingKey> keys = new HashMap<>();

  /** The number of pending writes by the hash of their key, for {@link #mayContain}. */
  private final int[] writeCounts = new int[BUCKET_COUNT];

  private final SharedPool.Share heldBytes;

  private static final class PendingKey {
    private final ArrayDeque<PendingWrite> writes = new ArrayDeque<>(1);
    private byte[] record = Bytes.EMPTY;
    private boolean isDelta;
    private boolean isChecked;
    private long heldBytes;
  }

  private record PendingWrite(
      RecentWrite result, @Nullable KeyedWrite keyedResult, int heldBytes) {}

  /** {@code heldBytes} counts the memory of the pending writes. */
  Overlay(SharedPool.Share heldBytes) {
    this.heldBytes = heldBytes;
  }

  /**
   * Returns the key's pending write as a delta, if its whole record has not been needed. Most keys
   * get no second write before the first is applied.
   */
  byte @Nullable [] findDelta(Key key) {
    PendingKey pending = find(key);
    return pending != null && pending.isDelta ? pending.record : null;
  }

  void replaceDelta(Key key, byte[] record) {
    PendingKey pending = requireNonNull(keys.get(key));
    pending.record = record;
    pending.isDelta = false;
  }

  /**
   * Returns the whole record after the last ordered write to {@code key}, or null if none is
   * pending. The key must have no {@linkplain #findDelta delta}.
   */
  byte @Nullable [] findRecord(Key key) {
    PendingKey pending = find(key);
    return pending == null ? null : pending.record;
  }

  private @Nullable PendingKey find(Key key) {
    return mayContain(key.getHash()) ? keys.get(key) : null;
  }

  /** C9: returns true if the key's last ordered version has no field that needs a check. */
  boolean isChecked(Key key) {
    PendingKey pending = find(key);
    return pending != null && pending.isChecked;
  }

  void markChecked(Key key) {
    requireNonNull(keys.get(key)).isChecked = true;
  }

  /** Adds each pending write to {@code key} to one of the two lists. */
  void collectWrites(Key key, List<RecentWrite> recent, List<KeyedWrite> keyed) {
    PendingKey pending = find(key);
    if (pending == null) {
      return;
    }
    for (PendingWrite write : pending.writes) {
      if (write.keyedResult() == null) {
        recent.add(write.result());
      } else {
        keyed.add(write.keyedResult());
      }
    }
  }

  boolean containsWrite(Key key, long writeId) {
    PendingKey pending = find(key);
    if (pending != null) {
      // A predecessor (T6) is usually the last write.
      for (PendingWrite write : pending.writes.reversed()) {
        if (write.result().writeId() == writeId) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns false if no write is pending for any key whose {@link Key#getHash} is given. */
  boolean mayContain(long keyHash) {
    return writeCounts[getBucket(keyHash)] > 0;
  }

  private static int getBucket(long keyHash) {
    return (int) keyHash & (BUCKET_COUNT - 1);
  }

  int getWriteCount(Key key) {
    PendingKey pending = find(key);
    return pending == null ? 0 : pending.writes.size();
  }

  /** O1: returns the memory that the ordered writes to {@code key} are charged for. */
  long getHeldBytes(Key key) {
    PendingKey pending = find(key);
    return pending == null ? 0 : pending.heldBytes;
  }

  boolean hasRoom(long ownLimitBytes, long shardLimitBytes) {
    return heldBytes.hasRoom(ownLimitBytes, shardLimitBytes);
  }

  /** Adds a write whose result is {@code record}, or the delta in that array. */
  void add(Key key, Change mutation, byte[] record, boolean isDelta) {
    PendingKey pending = keys.computeIfAbsent(key, _ -> new PendingKey());
    // The mutation is in its entry, and in the run that the streams share.
    int writeBytes = record.length + 2 * mutation.getLength();
    writeCounts[getBucket(key.getHash())]++;
    pending.record = record;
    pending.isDelta = isDelta;
    pending.writes.add(
        new PendingWrite(
            RecentWrite.of(mutation, RecentWrites.RETENTION_MILLIS),
            mutation.hasStamp() ? KeyedWrite.ofMutation(mutation) : null,
            writeBytes));
    pending.heldBytes += writeBytes;
    heldBytes.add(writeBytes);
  }

  void removeOldest(Key key) {
    PendingKey pending = requireNonNull(keys.remove(key));
    int writeBytes = pending.writes.removeFirst().heldBytes();
    writeCounts[getBucket(key.getHash())]--;
    pending.heldBytes -= writeBytes;
    heldBytes.add(-writeBytes);
    if (!pending.writes.isEmpty()) {
      keys.put(key, pending);
    }
  }
}
