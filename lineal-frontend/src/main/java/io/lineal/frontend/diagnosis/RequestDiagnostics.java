package io.lineal.frontend.diagnosis;

import static java.util.Objects.requireNonNull;

import io.lineal.protocol.OverloadCause;
import io.lineal.protocol.Status;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * What the replicas of one node record about the requests of all interfaces. Keys can be secrets,
 * so they stay in memory, and never reach a metric or a log file. Thread-safe.
 */
public final class RequestDiagnostics {
  /** The most entries in one report. */
  public static final int MAX_LIMIT = 200;

  /** {@code NOT_LEADER} is omitted, because it is also the ordinary way to find a leader. */
  private static final List<Status> FAILURES =
      List.of(
          Status.UNREACHABLE,
          Status.OVERLOADED,
          Status.QUEUE_FULL,
          Status.DEADLINE_EXCEEDED,
          Status.UNKNOWN);

  private final Map<Status, LongAdder> failureCounts = new EnumMap<>(Status.class);
  private final Map<OverloadCause, LongAdder> overloadCounts = new ConcurrentHashMap<>();
  private final HotKeyCounter hotKeys = new HotKeyCounter(System::nanoTime);
  private final SlowRequestLog slowRequests;

  public RequestDiagnostics(int localSite, IntFunction<String> siteNames) {
    slowRequests = new SlowRequestLog(localSite, siteNames, System::nanoTime);
    FAILURES.forEach(status -> failureCounts.put(status, new LongAdder()));
  }

  public HotKeyCounter getHotKeys() {
    return hotKeys;
  }

  public SlowRequestLog getSlowRequests() {
    return slowRequests;
  }

  /** Counts a reply if its status is a failure of the cluster, and not an outcome of the data. */
  public void countIfFailure(Status status, int affectedCount) {
    if (status == Status.OVERLOADED) {
      countOverload(OverloadCause.decode(affectedCount));
    }
    LongAdder count = failureCounts.get(status);
    if (count != null) {
      count.increment();
    }
  }

  public void countOverload(OverloadCause cause) {
    overloadCounts.computeIfAbsent(cause, _ -> new LongAdder()).increment();
  }

  /** Returns the counts of the causes that have occurred, by their labels. */
  public Map<String, Long> getOverloadCounts() {
    Map<String, Long> counts = new TreeMap<>();
    overloadCounts.forEach((cause, count) -> counts.put(cause.getLabel(), count.sum()));
    return counts;
  }

  /** Returns the failures that a faster node might have avoided. */
  public long countLateRequests() {
    return Stream.of(Status.OVERLOADED, Status.DEADLINE_EXCEEDED, Status.UNKNOWN)
        .mapToLong(status -> requireNonNull(failureCounts.get(status)).sum())
        .sum();
  }

  /** Returns the counts by status, in lower case. */
  public Map<String, Long> getFailureCounts() {
    Map<String, Long> counts = new TreeMap<>();
    failureCounts.forEach(
        (status, count) -> counts.put(status.name().toLowerCase(Locale.ROOT), count.sum()));
    return counts;
  }

  /** Drops the expired keys of a node that gets no requests. */
  public void removeExpiredKeys() {
    var _ = hotKeys.removeExpiredPeriods();
    slowRequests.removeExpiredPeriods();
  }
}
