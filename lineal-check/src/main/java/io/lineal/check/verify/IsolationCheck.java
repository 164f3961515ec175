package io.lineal.check.verify;

import io.lineal.check.history.Call;
import io.lineal.check.history.History;
import io.lineal.check.history.KeyClass;
import io.lineal.check.history.Request;
import io.lineal.cluster.fault.Fault;
import io.lineal.protocol.Limits;
import io.lineal.protocol.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The promises for the time in which a site is cut off from all others. */
final class IsolationCheck {
  /** A read can time out on an overloaded machine, so a few timeouts are not a violation. */
  private static final double MIN_READ_SUCCESS_RATIO = 0.9;

  /** A Redis error does not name its cause, so a failure that takes this long is a timeout too. */
  private static final long MIN_TIMEOUT_NANOS = Limits.DEFAULT_TIMEOUT.toNanos() * 9 / 10;

  private final History history;
  private final Consumer<Violation> violations;

  IsolationCheck(History history, Consumer<Violation> violations) {
    this.history = history;
    this.violations = violations;
  }

  void checkCuts() {
    for (Fault cut : history.findFaults(Fault.Kind.CUT_SITE)) {
      List<Call> calls = history.calls().stream().filter(call -> call.isDuring(cut)).toList();
      checkSingleMaster(cut, calls);
      calls.stream()
          .filter(
              call -> call.protocol() != Call.Protocol.RELAYED && isSiteHealthy(call.site(), cut))
          .collect(Collectors.groupingBy(call -> List.of(call.site(), call.batchId() != 0)))
          .values()
          .forEach(this::checkAvailability);
    }
  }

  /**
   * Versions that a takeover has raised are exempt: it gives the cut site's records a second
   * master.
   */
  private void checkSingleMaster(Fault cut, List<Call> calls) {
    boolean hasTakeover = Takeover.findIn(history).isPresent();
    Map<String, Call> firstWrites = new HashMap<>();
    for (Call write : calls) {
      boolean isTakenOver =
          hasTakeover && write.site() != cut.site() && RebuiltTimeline.isRaised(write.getVersion());
      if (write.isAcknowledgedWrite() && !isTakenOver) {
        Call first = firstWrites.computeIfAbsent(write.getKey(), _ -> write);
        if ((first.site() == cut.site()) != (write.site() == cut.site())) {
          violations.accept(
              Violation.of("P10", "both sides of a cut committed to one key", first, write));
          return;
        }
      }
    }
  }

  private void checkAvailability(List<Call> siteCalls) {
    List<Call> reads = siteCalls.stream().filter(IsolationCheck::needsOnlyLocalCopy).toList();
    List<Call> failures = reads.stream().filter(read -> !read.isSuccessfulRead()).toList();
    List<Call> errors =
        failures.stream().filter(read -> !isTimeout(read) && !isRedirect(read)).toList();
    if (!errors.isEmpty()) {
      violations.accept(
          Violation.of(
              "P14",
              errors.size() + " ANY reads failed during a cut without a timeout",
              errors.getFirst()));
    } else if (reads.size() - failures.size() < MIN_READ_SUCCESS_RATIO * reads.size()) {
      violations.accept(
          Violation.of(
              "P14",
              String.format(
                  Locale.ROOT,
                  "%d of %d ANY reads failed during a cut",
                  failures.size(),
                  reads.size()),
              failures.getFirst()));
    }
    List<Call> writes =
        siteCalls.stream()
            .filter(call -> !call.request().isRead() && KeyClass.PROBE.containsKey(call.getKey()))
            .toList();
    if (!writes.isEmpty() && writes.stream().noneMatch(Call::isAcknowledgedWrite)) {
      violations.accept(
          Violation.of(
              "F6", "a site wrote none of its own records during a cut", writes.getFirst()));
    }
  }

  private boolean isSiteHealthy(int site, Fault cut) {
    return history.faults().stream()
        .noneMatch(
            fault ->
                !fault.kind().affectsOnlyWan()
                    && fault.affectsSite(site)
                    && fault.overlapsInterval(cut.startNanos(), cut.endNanos()));
  }

  private static boolean isTimeout(Call failure) {
    return failure.response().detail().equalsIgnoreCase(Status.DEADLINE_EXCEEDED.name())
        || failure.endNanos() - failure.startNanos() >= MIN_TIMEOUT_NANOS;
  }

  /** A Redis client would follow it to the new leader, but the check's connections do not. */
  private static boolean isRedirect(Call failure) {
    return failure.response().detail().equals("MOVED");
  }

  private static boolean needsOnlyLocalCopy(Call call) {
    Request request = call.request();
    return (request.level() == Request.Level.ANY || request.level() == Request.Level.REPLICA)
        && request.minVersion() == 0;
  }
}
