package io.lineal.check.verify;

import io.lineal.check.history.Call;
import io.lineal.check.history.Request.Level;
import io.lineal.check.history.Response;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The promises that a call returns a version no older than one that was returned before it began.
 */
final class OrderCheck {
  private final List<Call> calls;
  private final Consumer<Violation> violations;

  OrderCheck(Timeline timeline, Consumer<Violation> violations) {
    this.calls = timeline.getVersionedCalls();
    this.violations = violations;
  }

  void checkKey() {
    checkOrder(
        "P6",
        "a LATEST or default read is older than an earlier result",
        calls,
        filterCalls(calls, Call::isLatestRead));
    checkOrder(
        "P10",
        "a write is ordered before an earlier result",
        calls,
        filterCalls(calls, Call::isAcknowledgedWrite));
    for (List<Call> reads : groupCalls(OrderCheck::isReplicaRead, Call::node)) {
      checkOrder("P3", "a replica's version decreased", reads, reads);
    }
    for (List<Call> group :
        groupCalls(call -> isMonotonicRead(call) || call.isAcknowledgedWrite(), Call::site)) {
      checkOrder(
          "R2",
          "a MONOTONIC read is older than an earlier result at its site",
          group,
          filterCalls(group, OrderCheck::isMonotonicRead));
    }
    for (List<Call> group : groupCalls(OrderCheck::isSessionResult, Call::sessionId)) {
      checkOrder("P12", "a session's version decreased", group, group);
    }
    for (Call call : calls) {
      if (call.getVersion() < call.request().minVersion()) {
        violations.accept(Violation.of("P5", "a read is older than its minimum version", call));
      }
    }
  }

  /**
   * Compares each of {@code laterCalls} with the newest of {@code earlierCalls} that preceded it.
   */
  private void checkOrder(
      String property, String description, List<Call> earlierCalls, List<Call> laterCalls) {
    List<Call> byEnd =
        earlierCalls.stream().sorted(Comparator.comparingLong(Call::endNanos)).toList();
    int index = 0;
    Call newest = null;
    for (Call later :
        laterCalls.stream().sorted(Comparator.comparingLong(Call::startNanos)).toList()) {
      for (; index < byEnd.size() && byEnd.get(index).endNanos() < later.startNanos(); index++) {
        if (newest == null || byEnd.get(index).getVersion() > newest.getVersion()) {
          newest = byEnd.get(index);
        }
      }
      if (newest != null
          && later.getVersion() < newest.getVersion() + (later.isAcknowledgedWrite() ? 1 : 0)) {
        violations.accept(Violation.of(property, description, newest, later));
        return;
      }
    }
  }

  private Collection<List<Call>> groupCalls(
      Predicate<Call> filter, Function<Call, Object> classifier) {
    return calls.stream().filter(filter).collect(Collectors.groupingBy(classifier)).values();
  }

  private static List<Call> filterCalls(List<Call> calls, Predicate<Call> filter) {
    return calls.stream().filter(filter).toList();
  }

  private static boolean isReplicaRead(Call call) {
    return call.isSuccessfulRead(Level.REPLICA) || call.isSuccessfulRead(Level.AUDIT);
  }

  private static boolean isMonotonicRead(Call call) {
    return call.isSuccessfulRead(Level.MONOTONIC);
  }

  /** A session's {@code ANY} read adds no version to its token, and is never raised. */
  private static boolean isSessionResult(Call call) {
    return call.sessionId() != 0
        && call.response().outcome() == Response.Outcome.OK
        && !call.isSuccessfulRead(Level.ANY);
  }
}
