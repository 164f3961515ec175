package io.lineal.core.request;

import static java.util.Objects.requireNonNull;

import io.lineal.core.format.RecentWrite;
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

  private static final class PendingKey {
    private final ArrayDeque<RecentWrite> writes = new ArrayDeque<>(2);
    private byte[] record = Bytes.EMPTY;
    private boolean lacksValues;
    private boolean isChecked;
    private long heldBytes;
  }

  /**
   * Returns the whole record after the last ordered write to {@code key}, or null if none is
   * pending.
   */
  byte @Nullable [] findRecord(Key key) {
    PendingKey pending = keys.get(key);
    return pending == null ? null : pending.record;
  }

  /** Returns true if the key's last ordered write was applied to an outline of its record. */
  boolean lacksValues(Key key) {
    PendingKey pending = keys.get(key);
    return pending != null && pending.lacksValues;
  }

  /** C9: returns true if the key's last ordered version has no field that needs a check. */
  boolean isChecked(Key key) {
    PendingKey pending = keys.get(key);
    return pending != null && pending.isChecked;
  }

  void markChecked(Key key) {
    requireNonNull(keys.get(key)).isChecked = true;
  }

  List<RecentWrite> getWrites(Key key) {
    PendingKey pending = keys.get(key);
    return pending == null ? List.of() : List.copyOf(pending.writes);
  }

  boolean containsWrite(Key key, long writeId) {
    PendingKey pending = keys.get(key);
    return pending != null && pending.writes.stream().anyMatch(write -> write.writeId() == writeId);
  }

  /** Returns false if no write is pending for any key whose {@link Key#getHash} is given. */
  boolean mayContain(long keyHash) {
    return writeCounts[getBucket(keyHash)] > 0;
  }

  private static int getBucket(long keyHash) {
    return (int) keyHash & (BUCKET_COUNT - 1);
  }

  int getWriteCount(Key key) {
    PendingKey pending = keys.get(key);
    return pending == null ? 0 : pending.writes.size();
  }

  /** O1: returns the memory that the ordered writes to {@code key} are charged for. */
  long getHeldBytes(Key key) {
    PendingKey pending = keys.get(key);
    return pending == null ? 0 : pending.heldBytes;
  }

  void add(Key key, byte[] record, boolean lacksValues, RecentWrite write, long heldBytes) {
    PendingKey pending = keys.computeIfAbsent(key, _ -> new PendingKey());
    writeCounts[getBucket(key.getHash())]++;
    pending.record = record;
    pending.lacksValues = lacksValues;
    pending.writes.add(write);
    pending.heldBytes += heldBytes;
  }

  void removeOldest(Key key, long heldBytes) {
    writeCounts[getBucket(key.getHash())]--;
    keys.computeIfPresent(
        key,
        (_, pending) -> {
          pending.writes.removeFirst();
          pending.heldBytes -= heldBytes;
          return pending.writes.isEmpty() ? null : pending;
        });
  }
}
