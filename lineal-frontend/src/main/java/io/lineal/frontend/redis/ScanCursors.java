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
 * misses none. So it does at another node, behind a load balancer. The highest IDs need no table:
 * they name a bucket of a {@link SlotPage}. Thread-safe.
 */
final class ScanCursors {
  static final int CAPACITY = 4096;

  /** Keeps cursors below 2^53, so that JavaScript numbers hold them exactly. */
  private static final long ID_BOUND = (1L << 53) / Slots.COUNT - SlotPage.BUCKET_COUNT;

  /**
   * The state of one scan.
   *
   * @param ownerIds the owner of each partition when the scan began, or null if the scan covers the
   *     slots of all nodes
   */
  record State(ScanPosition position, @Nullable List<Integer> ownerIds) {}

  private record Entry(State state, long previousCursor) {}

  private final SequencedMap<Long, Entry> entries = new LinkedHashMap<>();

  /**
   * Returns the cursor that follows {@code usedCursor}. That one stays for a retry, and the one
   * before it is dropped, so that a fast scan does not evict the cursors of slow ones.
   */
  synchronized long createCursor(State state, long usedCursor) {
    Entry used = entries.get(usedCursor);
    if (used != null) {
      entries.remove(used.previousCursor());
    }
    long cursor =
        ThreadLocalRandom.current().nextLong(1, ID_BOUND) * Slots.COUNT + state.position().slot();
    entries.put(cursor, new Entry(state, usedCursor));
    if (entries.size() > CAPACITY) {
      entries.pollFirstEntry();
    }
    return cursor;
  }

  static long createBucketCursor(int slot, int bucket) {
    return (ID_BOUND + bucket) * Slots.COUNT + slot;
  }

  /** Returns the bucket at which an unknown {@code cursor} resumes its slot. */
  static int getBucket(long cursor) {
    long bucket = cursor / Slots.COUNT - ID_BOUND;
    return bucket > 0 && bucket < SlotPage.BUCKET_COUNT ? (int) bucket : 0;
  }

  synchronized @Nullable State findState(long cursor) {
    Entry entry = entries.get(cursor);
    return entry == null ? null : entry.state();
  }
}
