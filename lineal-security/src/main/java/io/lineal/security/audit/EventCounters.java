package io.lineal.security.audit;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Counts the events of one stream that get no line of their own, by {@linkplain AuditEvent#getGroup
 * group}. A group's summary is due after 1 s, and then at intervals that double up to a minute.
 * Thread-safe.
 */
final class EventCounters {
  /** Beyond this, new groups have no address. Their number depends only on the identity file. */
  static final int MAX_ADDRESSED_GROUP_COUNT = 1024;

  private static final long MIN_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

  /** Is accessed only within a {@code compute} call of the map. */
  private static final class Counter {
    long intervalNanos = MIN_INTERVAL_NANOS;
    long dueNanos;
    long lineCount;
    long eventCount;
    long recordCount;
    long startMillis;
    long endMillis;
    boolean wasUsed;

    Counter(long nowNanos) {
      dueNanos = nowNanos + intervalNanos;
    }

    boolean isEmpty() {
      return eventCount == 0 && recordCount == 0;
    }

    void addCounts(int events, int records, long nowMillis) {
      startMillis = isEmpty() ? nowMillis : startMillis;
      endMillis = nowMillis;
      eventCount += events;
      recordCount += records;
    }
  }

  private final Map<AuditEvent, Counter> counters = new ConcurrentHashMap<>();
  private final AuditClock clock;

  EventCounters(AuditClock clock) {
    this.clock = clock;
  }

  /** Returns true if the group of {@code event} may have another line, and charges for that. */
  boolean tryReserveLine(AuditEvent event) {
    return updateCounter(event, counter -> ++counter.lineCount <= event.stream().getLineBudget());
  }

  void addCounts(AuditEvent event, int eventCount, int recordCount) {
    long nowMillis = clock.getMillis();
    var _ =
        updateCounter(
            event,
            counter -> {
              counter.addCounts(eventCount, recordCount, nowMillis);
              return true;
            });
  }

  /** Returns and resets the counts that are due, or all. Removes the groups idle for a minute. */
  List<AuditLine> takeSummaries(boolean takesAll) {
    List<AuditLine> summaries = new ArrayList<>();
    long nowNanos = clock.getNanos();
    for (AuditEvent group : counters.keySet()) {
      counters.computeIfPresent(
          group,
          (_, counter) -> {
            if (!takesAll && nowNanos - counter.dueNanos < 0) {
              return counter;
            }
            if (!counter.isEmpty()) {
              summaries.add(
                  new AuditLine.Summary(
                      group,
                      counter.startMillis,
                      counter.endMillis,
                      counter.eventCount,
                      counter.recordCount));
            }
            return startInterval(group.stream(), counter, nowNanos) ? counter : null;
          });
    }
    return summaries;
  }

  /** Returns false if {@code counter} has been idle for the longest interval. */
  private static boolean startInterval(AuditStream stream, Counter counter, long nowNanos) {
    boolean wasLongest = counter.intervalNanos == MAX_INTERVAL_NANOS;
    boolean isRetained = counter.wasUsed || !wasLongest;
    if (wasLongest && stream.isFailure()) {
      counter.lineCount = 0;
    }
    counter.eventCount = 0;
    counter.recordCount = 0;
    counter.wasUsed = false;
    counter.intervalNanos = Math.min(2 * counter.intervalNanos, MAX_INTERVAL_NANOS);
    counter.dueNanos = nowNanos + counter.intervalNanos;
    return isRetained;
  }

  private boolean updateCounter(AuditEvent event, Predicate<Counter> update) {
    AuditEvent group = event.getGroup(/* keepsAddress= */ true);
    if (counters.size() >= MAX_ADDRESSED_GROUP_COUNT && !counters.containsKey(group)) {
      group = event.getGroup(/* keepsAddress= */ false);
    }
    boolean[] result = {false};
    counters.compute(
        group,
        (_, existing) -> {
          Counter counter = existing == null ? new Counter(clock.getNanos()) : existing;
          counter.wasUsed = true;
          result[0] = update.test(counter);
          return counter;
        });
    return result[0];
  }
}
