package io.lineal.frontend.redis;

import io.lineal.protocol.Key;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a client's retry from reordering its pipelined writes. If a write is refused and the next
 * write to the same key is accepted, the retry of the first overwrites the second. So a refusal is
 * repeated for every write to its keys that arrives before the refusal has been sent.
 *
 * <p>One instance serves one connection. Sequences are those of its commands. Thread-safe.
 */
final class RefusedWrites {
  private static final class Entry {
    final List<Key> keys;
    final Reply.Refusal reply;
    long lastAffectedSequence = Long.MAX_VALUE;

    Entry(List<Key> keys, Reply.Refusal reply) {
      this.keys = keys;
      this.reply = reply;
    }
  }

  private final Map<Key, Entry> entriesByKey = new HashMap<>();
  private final Map<Long, Entry> unsentEntries = new HashMap<>();
  private final Queue<Entry> sentEntries = new ArrayDeque<>();

  synchronized void add(long sequence, List<Key> keys, Reply.Refusal reply) {
    Entry entry = new Entry(keys, reply);
    keys.forEach(key -> entriesByKey.put(key, entry));
    unsentEntries.put(sequence, entry);
  }

  /** Returns the refusal that the write {@code sequence} must repeat, or null if it may run. */
  synchronized @Nullable Reply findRefusal(long sequence, List<Key> keys) {
    for (Key key : keys) {
      Entry entry = entriesByKey.get(key);
      if (entry != null && sequence <= entry.lastAffectedSequence) {
        return entry.reply;
      }
    }
    return null;
  }

  synchronized void handleReplySent(long sequence, long lastReceivedSequence) {
    Entry sent = unsentEntries.remove(sequence);
    if (sent != null) {
      sent.lastAffectedSequence = lastReceivedSequence;
      sentEntries.add(sent);
    }
    while (!sentEntries.isEmpty() && sentEntries.element().lastAffectedSequence <= sequence) {
      Entry expired = sentEntries.remove();
      expired.keys.forEach(key -> entriesByKey.remove(key, expired));
    }
  }
}
