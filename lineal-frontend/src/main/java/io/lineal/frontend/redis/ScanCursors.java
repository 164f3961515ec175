package io.lineal.frontend.redis;

import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Slots;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Maps scan positions, which contain a key, to the numbers that Redis clients require. A cursor is
 * a random ID and a slot. If the ID has been evicted or the node has restarted, the scan resumes at
 * the start of the slot and covers the slots of all nodes: it may repeat keys, as Redis may, but it
 * misses none. So it does at another node, behind a load balancer. Thread-safe.
 */
final class ScanCursors {
  static final int CAPACITY = 4096;

  /** Keeps cursors below 2^53, so that JavaScript numbers hold them exactly. */
  private static final long ID_BOUND = (1L << 53) / Slots.COUNT;

  /**
   * The state of one scan.
   *
   * @param ownerIds the owner of each partition when the scan began, or null if the scan covers the
   *     slots of all nodes
   */
  record State(ScanPosition position, @Nullable List<Integer> ownerIds) {}

  private final SequencedMap<Long, State> states = new LinkedHashMap<>();

  synchronized long createCursor(State state) {
    long cursor =
        ThreadLocalRandom.current().nextLong(1, ID_BOUND) * Slots.COUNT + state.position().slot();
    states.put(cursor, state);
    if (states.size() > CAPACITY) {
      states.pollFirstEntry();
    }
    return cursor;
  }

  synchronized boolean isKnown(long cursor) {
    return states.containsKey(cursor);
  }

  synchronized State getState(long cursor) {
    if (cursor < 0) {
      throw new IllegalArgumentException("invalid cursor");
    }
    return states.getOrDefault(
        cursor, new State(ScanPosition.atSlot((int) (cursor % Slots.COUNT)), null));
  }
}
