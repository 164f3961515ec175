package io.lineal.frontend.redis;

import static java.util.Objects.requireNonNull;

import io.lineal.frontend.net.Arrival;
import io.lineal.protocol.DeadlineClock;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a client's retry from reordering its pipelined writes. If a write is refused and the next
 * write to the same key is accepted, the retry of the first overwrites the second. So a refusal is
 * repeated for every write to its keys that arrives before the refusal has been sent. The refusal
 * of a read counts too, because its retry would see those writes.
 *
 * <p>One instance serves one connection. Sequences are those of its commands.
 */
final class RefusedWrites {
  /**
   * A repetition is repeated in turn, which would never end for a key that a busy connection writes
   * more often than its replies are sent. So it ends this long after the first refusal was sent.
   */
  private static final long MAX_REPETITION_NANOS = Limits.DEFAULT_TIMEOUT.toNanos();

  /** Bounds the memory of a pipeline that never pauses, and whose writes are all refused. */
  private static final int MAX_SENT_KEY_COUNT = 1 << 16;

  private static final class Entry {
    final List<Key> keys;
    final Reply.Refusal reply;

    /** The entry of the first refusal, which is this one unless it is a repetition. */
    final Entry origin;

    /** Set at an origin once it, or a repetition, has invited the retry of a write. */
    boolean expectsRetry;

    boolean sent;
    long sentNanos;

    Entry(List<Key> keys, Reply.Refusal reply, @Nullable Entry origin) {
      this.keys = keys;
      this.reply = reply;
      this.origin = origin == null ? this : origin;
    }

    boolean affectsWrite(Arrival arrival) {
      return (!sent || arrival.receivedNanos() - sentNanos <= 0)
          && (!origin.sent || mayRepeatOrigin(arrival));
    }

    /** While the socket has a backlog, only {@code earliestNanos} advances. */
    private boolean mayRepeatOrigin(Arrival arrival) {
      return arrival.receivedNanos() - origin.sentNanos <= MAX_REPETITION_NANOS
          && arrival.earliestNanos() - origin.sentNanos <= MAX_REPETITION_NANOS;
    }
  }

  private final Map<Key, Entry> entriesByKey = new HashMap<>();
  private final Map<Long, Entry> unsentEntries = new HashMap<>();
  private final Queue<Entry> sentEntries = new ArrayDeque<>();
  private int sentKeyCount;

  boolean isEmpty() {
    return unsentEntries.isEmpty() && sentEntries.isEmpty();
  }

  void add(long sequence, List<Key> keys, Reply.Refusal reply) {
    addEntry(sequence, new Entry(keys, reply, null));
  }

  /** Returns the refusal that the write {@code sequence} repeats, or null if it may run. */
  Reply.@Nullable Refusal repeatRefusal(long sequence, List<Key> keys, Arrival arrival) {
    for (Key key : keys) {
      Entry entry = entriesByKey.get(key);
      if (entry != null && entry.affectsWrite(arrival)) {
        addEntry(sequence, new Entry(keys, entry.reply, entry.origin));
        return entry.reply;
      }
    }
    return null;
  }

  /** Notes that the refusal of the write {@code sequence} invites its retry. */
  void expectRetry(long sequence) {
    requireNonNull(unsentEntries.get(sequence)).origin.expectsRetry = true;
  }

  /**
   * Returns the refusal of a write to one of {@code keys} whose retry a read would pass, if any.
   */
  Reply.@Nullable Refusal findRetriedRefusal(List<Key> keys, Arrival arrival) {
    for (Key key : keys) {
      Entry entry = entriesByKey.get(key);
      if (entry != null && entry.origin.expectsRetry && entry.affectsWrite(arrival)) {
        return entry.reply;
      }
    }
    return null;
  }

  /** Forgets all refusals, once every command that has arrived has its reply. */
  void clear() {
    if (!sentEntries.isEmpty()) {
      sentEntries.clear();
      sentKeyCount = 0;
      entriesByKey.clear();
    }
  }

  private void addEntry(long sequence, Entry entry) {
    entry.keys.forEach(key -> entriesByKey.put(key, entry));
    unsentEntries.put(sequence, entry);
  }

  /** Forgets the refusals that were sent before {@code arrival}, as no later write repeats them. */
  void handleReplySent(long sequence, Arrival arrival) {
    Entry entry = unsentEntries.remove(sequence);
    if (entry != null) {
      entry.sent = true;
      entry.sentNanos = DeadlineClock.SYSTEM.getNanos();
      sentEntries.add(entry);
      sentKeyCount += entry.keys.size();
    }
    while (sentKeyCount > MAX_SENT_KEY_COUNT
        || (!sentEntries.isEmpty() && !sentEntries.element().affectsWrite(arrival))) {
      Entry expired = sentEntries.remove();
      sentKeyCount -= expired.keys.size();
      expired.keys.forEach(key -> entriesByKey.remove(key, expired));
    }
  }
}
