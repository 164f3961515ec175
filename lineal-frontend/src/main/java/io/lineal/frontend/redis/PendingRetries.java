package io.lineal.frontend.redis;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.lineal.frontend.net.Arrival;
import io.lineal.protocol.Key;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The writes of one connection that got {@code TRYAGAIN}. A stock client sends such a write again
 * after a delay, during which its application may send later writes to the key. If one of those
 * runs, the retry must not.
 *
 * <p>A retry is recognized by a hash of its words. A new command with the same words looks like a
 * retry, so the order of two different retries would be unknown. Therefore only one command for
 * each key gets {@code TRYAGAIN} at a time. Thread-safe.
 */
final class PendingRetries {
  static final int MAX_KEY_COUNT = 1024;

  /** How long an entry is kept while a retry is missing. Some clients never send it. */
  private static final long PENDING_RETENTION_NANOS = MINUTES.toNanos(1);

  /** What looked like the retry may have been a new command. Stock clients wait up to 512 ms. */
  private static final long RETRIED_RETENTION_NANOS = SECONDS.toNanos(1);

  private static final class Entry {
    final long commandHash;
    int missingRetryCount;

    /** The time of the refusal that raised {@link #missingRetryCount} from 0. */
    long firstRefusalNanos;

    long refusalNanos;
    boolean overtaken;

    Entry(long commandHash) {
      this.commandHash = commandHash;
    }

    boolean isExpired(long nowNanos) {
      return nowNanos - refusalNanos
          > (missingRetryCount > 0 ? PENDING_RETENTION_NANOS : RETRIED_RETENTION_NANOS);
    }
  }

  private final Map<Long, Entry> entriesByKeyHash = new HashMap<>();

  /**
   * Notes a write that is about to run. Returns false if it is the retry of one that a later write
   * has overtaken.
   */
  synchronized boolean tryStartWrite(List<Key> keys, List<byte[]> words, Arrival arrival) {
    Set<Entry> entries = findEntries(keys, arrival.earliestNanos());
    if (entries.isEmpty()) {
      return true;
    }
    long commandHash = computeHash(words);
    boolean overtaken = false;
    for (Entry entry : entries) {
      if (entry.commandHash == commandHash) {
        // An identical write that was pipelined behind the refused one is no retry.
        if (arrival.receivedNanos() - entry.firstRefusalNanos > 0) {
          entry.missingRetryCount = Math.max(entry.missingRetryCount - 1, 0);
        }
        overtaken |= entry.overtaken;
      }
    }
    return !overtaken;
  }

  /** Notes a write that was not refused. */
  synchronized void recordAcceptedWrite(List<Key> keys, List<byte[]> words, long arrivalNanos) {
    Set<Entry> entries = findEntries(keys, arrivalNanos);
    if (!entries.isEmpty()) {
      long commandHash = computeHash(words);
      entries.forEach(entry -> entry.overtaken |= entry.commandHash != commandHash);
    }
  }

  /** Returns true if the retry of a different write to one of {@code keys} may still arrive. */
  synchronized boolean hasOtherRetry(List<Key> keys, List<byte[]> words, long arrivalNanos) {
    return findEntries(keys, arrivalNanos).stream()
        .anyMatch(entry -> entry.commandHash != computeHash(words));
  }

  /**
   * Notes that a write gets {@code TRYAGAIN}, after {@link #hasOtherRetry} has returned false for
   * it. Returns false if there is no room to remember it.
   */
  synchronized boolean tryAddRetry(
      List<Key> keys, List<byte[]> words, long arrivalNanos, long nowNanos) {
    if (entriesByKeyHash.size() + keys.size() > MAX_KEY_COUNT) {
      entriesByKeyHash.values().removeIf(entry -> entry.isExpired(arrivalNanos));
      if (entriesByKeyHash.size() + keys.size() > MAX_KEY_COUNT) {
        return false;
      }
    }
    Entry entry =
        findEntries(keys, arrivalNanos).stream()
            .findAny()
            .orElseGet(() -> new Entry(computeHash(words)));
    if (entry.missingRetryCount++ == 0) {
      entry.firstRefusalNanos = nowNanos;
    }
    entry.refusalNanos = nowNanos;
    keys.forEach(key -> entriesByKeyHash.put(key.getHash(), entry));
    return true;
  }

  private Set<Entry> findEntries(List<Key> keys, long arrivalNanos) {
    if (entriesByKeyHash.isEmpty()) {
      return Set.of();
    }
    Set<Entry> entries = new HashSet<>();
    for (Key key : keys) {
      Entry entry =
          entriesByKeyHash.computeIfPresent(
              key.getHash(), (_, found) -> found.isExpired(arrivalNanos) ? null : found);
      if (entry != null) {
        entries.add(entry);
      }
    }
    return entries;
  }

  private static long computeHash(List<byte[]> words) {
    HashStream64 stream = Hashing.komihash5_0().hashStream();
    words.forEach(stream::putByteArray);
    return stream.getAsLong();
  }
}
