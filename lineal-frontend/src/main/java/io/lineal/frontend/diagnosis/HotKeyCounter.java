package io.lineal.frontend.diagnosis;

import io.lineal.protocol.Key;
import io.lineal.protocol.Request;
import io.lineal.protocol.WriteRequest;
import io.lineal.status.HotKeyReport;
import io.lineal.status.HotKeyReport.HotKey;
import io.lineal.status.KeyText;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Finds the most requested keys of the last minute in a sample of one node's requests. Each period
 * has a Misra-Gries summary, which misses at most 1/{@value #MAX_KEY_COUNT} of the period's samples
 * for any key, and never counts too many. Thread-safe.
 */
public final class HotKeyCounter {
  public static final int MEAN_REQUESTS_PER_SAMPLE = 32;
  static final int MAX_KEY_COUNT = 512;
  private static final long PERIOD_NANOS = Duration.ofSeconds(10).toNanos();
  private static final int PERIOD_COUNT = 6;

  /** A key that was sampled once may have had one request. */
  private static final int MIN_SAMPLE_COUNT = 2;

  private static final class Counts {
    long readCount;
    long writeCount;

    /** The summary's counter. The key is dropped when it reaches 0. */
    long weight;

    long getTotal() {
      return readCount + writeCount;
    }
  }

  private static final class Period {
    final long index;
    final Map<Key, Counts> countsByKey = new HashMap<>();
    long sampleCount;

    Period(long index) {
      this.index = index;
    }
  }

  private final Deque<Period> periods = new ArrayDeque<>();
  private final LongSupplier nanoClock;
  private final long originNanos;

  HotKeyCounter(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.originNanos = nanoClock.getAsLong();
  }

  public synchronized void recordSample(Request request) {
    long index = removeExpiredPeriods() / PERIOD_NANOS;
    if (periods.isEmpty() || periods.getLast().index != index) {
      periods.add(new Period(index));
    }
    Period period = periods.getLast();
    period.sampleCount++;
    if (period.countsByKey.size() == MAX_KEY_COUNT
        && !period.countsByKey.containsKey(request.key())) {
      period.countsByKey.values().removeIf(counts -> --counts.weight == 0);
      return;
    }
    Counts counts = period.countsByKey.computeIfAbsent(request.key(), _ -> new Counts());
    counts.weight++;
    if (request instanceof WriteRequest) {
      counts.writeCount++;
    } else {
      counts.readCount++;
    }
  }

  /** Lists at most {@code limit} of the keys that {@code isVisible} accepts. */
  public HotKeyReport createReport(Predicate<Key> isVisible, int limit) {
    Map<Key, Counts> totals = new HashMap<>();
    long sampleCount = 0;
    long elapsedNanos;
    synchronized (this) {
      elapsedNanos = removeExpiredPeriods();
      for (Period period : periods) {
        sampleCount += period.sampleCount;
        period.countsByKey.forEach(
            (key, counts) -> {
              Counts total = totals.computeIfAbsent(key, _ -> new Counts());
              total.readCount += counts.readCount;
              total.writeCount += counts.writeCount;
            });
      }
    }
    long fullWindowNanos = (PERIOD_COUNT - 1) * PERIOD_NANOS + elapsedNanos % PERIOD_NANOS;
    double seconds =
        Math.max(1, Duration.ofNanos(Math.min(elapsedNanos, fullWindowNanos)).toSeconds());
    List<HotKey> keys =
        totals.entrySet().stream()
            .filter(
                entry ->
                    entry.getValue().getTotal() >= MIN_SAMPLE_COUNT
                        && isVisible.test(entry.getKey()))
            .sorted(
                Map.Entry.comparingByValue(Comparator.comparingLong(Counts::getTotal).reversed()))
            .limit(limit)
            .map(
                entry ->
                    new HotKey(
                        KeyText.of(entry.getKey()),
                        estimateRate(entry.getValue().readCount, seconds),
                        estimateRate(entry.getValue().writeCount, seconds)))
            .toList();
    return new HotKeyReport(seconds, estimateRate(sampleCount, seconds), keys);
  }

  /** Returns the time since this counter was created. */
  synchronized long removeExpiredPeriods() {
    long elapsedNanos = nanoClock.getAsLong() - originNanos;
    while (!periods.isEmpty()
        && periods.getFirst().index <= elapsedNanos / PERIOD_NANOS - PERIOD_COUNT) {
      periods.removeFirst();
    }
    return elapsedNanos;
  }

  private static double estimateRate(long sampleCount, double seconds) {
    return Math.round(10.0 * sampleCount * MEAN_REQUESTS_PER_SAMPLE / seconds) / 10.0;
  }
}
