package io.lineal.frontend.redis;

import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Slots;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Maps scan positions, which contain a key, to the numbers that Redis clients require. A cursor is
 * a random ID and a slot. If the ID has been evicted or the node has restarted, the scan resumes at
 * the start of the slot: it may repeat keys, as Redis may, but it misses none. Thread-safe.
 */
final class ScanCursors {
  static final int CAPACITY = 4096;

  /** Keeps cursors below 2^53, so that JavaScript numbers hold them exactly. */
  private static final long ID_BOUND = (1L << 53) / Slots.COUNT;

  private final SequencedMap<Long, ScanPosition> positions = new LinkedHashMap<>();

  synchronized long createCursor(ScanPosition position) {
    long cursor = ThreadLocalRandom.current().nextLong(1, ID_BOUND) * Slots.COUNT + position.slot();
    positions.put(cursor, position);
    if (positions.size() > CAPACITY) {
      positions.pollFirstEntry();
    }
    return cursor;
  }

  synchronized ScanPosition getPosition(long cursor) {
    if (cursor < 0) {
      throw new IllegalArgumentException("invalid cursor");
    }
    return positions.getOrDefault(cursor, ScanPosition.atSlot((int) (cursor % Slots.COUNT)));
  }
}
