package io.lineal.check.verify;

import io.lineal.check.history.Call;
import io.lineal.check.history.History;
import io.lineal.check.history.KeyClass;
import io.lineal.check.history.Request;
import io.lineal.check.history.Response;
import io.lineal.cluster.fault.Fault;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * The promises of {@code site drain} (M6), {@code site rebuild} (F8) and {@code site takeover}
 * (P26).
 */
public final class SiteCheck {
  private final History history;
  private final Consumer<Violation> violations;
  private final List<Fault> drains;
  private final List<Fault> rebuilds;
  private final Optional<Fault> destruction;
  private final Optional<Takeover> takeover;

  SiteCheck(History history, Consumer<Violation> violations) {
    this.history = history;
    this.violations = violations;
    drains =
        history.faults().stream()
            .filter(
                fault ->
                    fault.kind() == Fault.Kind.DRAIN_SITE || fault.kind() == Fault.Kind.REMOVE_SITE)
            .toList();
    rebuilds = history.findFaults(Fault.Kind.REBUILD_SITE);
    destruction = history.findFaults(Fault.Kind.DESTROY_SITE).stream().findFirst();
    takeover = Takeover.findIn(history);
  }

  /**
   * Returns the figures of the drains, rebuilds and takeovers in {@code history}, if it has any.
   */
  public static Map<String, Long> countCalls(History history) {
    SiteCheck check = new SiteCheck(history, _ -> {});
    if (check.takeover.isPresent()) {
      return Map.of(
          "acknowledged_writes_in_the_lost_range",
          check.sumOverKeys(
              calls ->
                  new TakenOverTimeline(calls, check.takeover.orElseThrow()).countExemptWrites()));
    }
    if (!check.rebuilds.isEmpty()) {
      return Map.of(
          "acknowledged_writes_lost_with_the_site",
          check.sumOverKeys(
              calls -> new RebuiltTimeline(calls, check.destruction).countLostWrites()));
    }
    long writeCount =
        history.findFaults(Fault.Kind.SWITCH_OFF_SITE).stream()
            .mapToLong(outage -> check.listWritesElsewhere(outage).size())
            .sum();
    return history.findFaults(Fault.Kind.DRAIN_SITE).isEmpty()
        ? Map.of()
        : Map.of("writes_while_switched_off", writeCount);
  }

  /** Returns one key's calls as the other checks need them: with a write for every version. */
  List<Call> normalizeCalls(List<Call> calls) {
    List<Call> normalized = calls;
    if (takeover.isPresent()) {
      TakenOverTimeline timeline = new TakenOverTimeline(calls, takeover.get());
      timeline.checkKey(violations);
      normalized = timeline.normalizeCalls();
    } else if (!rebuilds.isEmpty()) {
      RebuiltTimeline timeline = new RebuiltTimeline(calls, destruction);
      timeline.checkKey(violations);
      normalized = timeline.normalizeCalls();
    }
    List<Call> withMoves = new ArrayList<>(normalized);
    for (int index = 0; index < drains.size(); index++) {
      Fault drain = drains.get(index);
      withMoves.add(
          createUnreportedMove(-1 - index, calls.getFirst().getKey(), drain, drain.endNanos()));
    }
    return withMoves;
  }

  /** A drain or a takeover moves each record at most once, and tells no client. */
  static Call createUnreportedMove(long id, String key, Fault command, long endNanos) {
    return new Call(
        id,
        0,
        Call.Protocol.JAVA,
        command.site(),
        "",
        Request.createMove(key, Fault.ALL_SITES),
        command.startNanos(),
        endNanos,
        Response.createFailure(Response.Outcome.UNKNOWN, "a move by " + command.kind()));
  }

  void checkAvailability() {
    for (Fault outage : history.findFaults(Fault.Kind.SWITCH_OFF_SITE)) {
      listWritesElsewhere(outage).stream()
          .filter(write -> !write.hasVersion())
          .map(write -> Violation.of("M6", "a write failed while a drained site was off", write))
          .forEach(violations);
    }
    rebuilds.forEach(this::checkWritableAgain);
  }

  /**
   * The relay fails calls on purpose, a Redis redirect is no refusal, and a move to a drained site
   * must be refused.
   */
  private List<Call> listWritesElsewhere(Fault outage) {
    return history.calls().stream()
        .filter(call -> !call.request().isRead() && call.site() != outage.site())
        .filter(call -> outage.overlapsInterval(call.startNanos(), call.endNanos()))
        .filter(call -> call.protocol() != Call.Protocol.RELAYED)
        .filter(call -> !call.response().detail().equals("MOVED"))
        .filter(
            call ->
                call.request().operation() != Request.Operation.MOVE
                    || call.request().targetSite() != outage.site())
        .toList();
  }

  /**
   * A probe key is written from one site only, so the rebuilt site must master its own probe keys.
   */
  private void checkWritableAgain(Fault rebuild) {
    history.calls().stream()
        .filter(call -> call.site() == rebuild.site() && call.startNanos() > rebuild.endNanos())
        .filter(call -> !call.request().isRead() && KeyClass.PROBE.containsKey(call.getKey()))
        .collect(Collectors.groupingBy(Call::getKey))
        .values()
        .stream()
        .filter(writes -> writes.stream().noneMatch(Call::isAcknowledgedWrite))
        .map(writes -> Violation.of("F8", "a rebuilt site cannot write", writes.getLast()))
        .forEach(violations);
  }

  private long sumOverKeys(ToLongFunction<List<Call>> counter) {
    return history.calls().stream().collect(Collectors.groupingBy(Call::getKey)).values().stream()
        .mapToLong(counter)
        .sum();
  }
}
