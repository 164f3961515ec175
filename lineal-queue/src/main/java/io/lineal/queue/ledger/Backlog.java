package io.lineal.queue.ledger;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The entries that were sent to one member, and were committed without it. If that member becomes
 * needed, commits wait until it has stored them, so the backlog is limited to what it stores in
 * about {@link #MAX_AGE_TICKS}. The member copies the entries that it was not sent from its peers.
 * See journal/queue-protocol.md.
 */
final class Backlog {
  private static final long MAX_AGE_TICKS = Ticks.of(Duration.ofMillis(200));
  private static final long MIN_LIMIT_BYTES = 64 << 10;
  private static final long MAX_LIMIT_BYTES = 16 << 20;

  private record Entry(int sizeBytes, long commitTick) {}

  private final SequencedMap<Long, Entry> entries = new LinkedHashMap<>();
  private long sizeBytes;

  /** Like a congestion window: it falls when the member is late, and grows with each reply. */
  private long limitBytes = MAX_LIMIT_BYTES;

  private boolean draining;
  private boolean late;

  /**
   * Returns true if the member is to get no new entry. That lasts until the backlog is empty, so
   * that the member has a few long gaps to copy and not many short ones.
   */
  boolean isDraining() {
    return draining;
  }

  void addEntry(StoredEntry entry, long tick) {
    entries.put(entry.getEntryId(), new Entry(entry.getSizeBytes(), tick));
    sizeBytes += entry.getSizeBytes();
    draining |= sizeBytes > limitBytes;
  }

  void removeEntry(long entryId) {
    Entry entry = entries.remove(entryId);
    if (entry != null) {
      sizeBytes -= entry.sizeBytes();
      raiseLimit(entry.sizeBytes());
      if (entries.isEmpty()) {
        clear();
      }
    }
  }

  /** Called when the member has stored {@code storedBytes}. */
  void raiseLimit(int storedBytes) {
    if (!late) {
      limitBytes = Math.min(MAX_LIMIT_BYTES, limitBytes + storedBytes);
    }
  }

  void handleTick(long tick) {
    if (!entries.isEmpty()
        && tick - entries.firstEntry().getValue().commitTick() >= MAX_AGE_TICKS) {
      limitBytes = MIN_LIMIT_BYTES;
      draining = true;
      late = true;
    }
  }

  void clear() {
    entries.clear();
    sizeBytes = 0;
    draining = false;
    late = false;
  }
}
