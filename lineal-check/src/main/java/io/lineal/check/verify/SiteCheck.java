package io.lineal.check.verify;

import io.lineal.check.history.Call;
import io.lineal.check.history.Fault;
import io.lineal.check.history.History;
import io.lineal.check.history.KeyClass;
import io.lineal.check.history.Request;
import io.lineal.check.history.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The promises of {@code site drain} (M6) and {@code site rebuild} (F8). */
public final class SiteCheck {
  private final History history;
  private final Consumer<Violation> violations;
  private final List<Fault> drains;
  private final List<Fault> rebuilds;
  private final Optional<Fault> destruction;

  SiteCheck(History history, Consumer<Violation> violations) {
    this.history = history;
    this.violations = violations;
    drains = history.findFaults(Fault.Kind.DRAIN_SITE);
    rebuilds = history.findFaults(Fault.Kind.REBUILD_SITE);
    destruction = history.findFaults(Fault.Kind.DESTROY_SITE).stream().findFirst();
  }

  /** Returns the figures of the drains and rebuilds in {@code history}, if it has any. */
  public static Map<String, Long> countCalls(History history) {
    SiteCheck check = new SiteCheck(history, _ -> {});
    if (!check.rebuilds.isEmpty()) {
      return Map.of("acknowledged_writes_lost_with_the_site", check.countLostWrites());
    }
    long writeCount =
        history.findFaults(Fault.Kind.SWITCH_OFF_SITE).stream()
            .mapToLong(outage -> check.listWritesElsewhere(outage).size())
            .sum();
    return check.drains.isEmpty() ? Map.of() : Map.of("writes_while_switched_off", writeCount);
  }

  /** Returns one key's calls as the other checks need them: with a write for every version. */
  List<Call> normalizeCalls(List<Call> calls) {
    List<Call> normalized = calls;
    if (!rebuilds.isEmpty()) {
      RebuiltTimeline timeline = new RebuiltTimeline(calls, destruction);
      timeline.checkKey(violations);
      normalized = timeline.normalizeCalls();
    }
    List<Call> withMoves = new ArrayList<>(normalized);
    for (int index = 0; index < drains.size(); index++) {
      withMoves.add(createDrainMove(-1 - index, calls.getFirst().getKey(), drains.get(index)));
    }
    return withMoves;
  }

  /** A drain moves each record at most once, and tells no client. */
  private static Call createDrainMove(long id, String key, Fault drain) {
    return new Call(
        id,
        0,
        Call.Protocol.JAVA,
        drain.site(),
        "",
        Request.createMove(key, Fault.ALL_SITES),
        drain.startNanos(),
        drain.endNanos(),
        Response.createFailure(Response.Outcome.UNKNOWN, "the move of a drain"));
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

  /** Only its own site writes a probe key, so the rebuilt site masters each of its own. */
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

  private long countLostWrites() {
    return history.calls().stream().collect(Collectors.groupingBy(Call::getKey)).values().stream()
        .mapToLong(calls -> new RebuiltTimeline(calls, destruction).countLostWrites())
        .sum();
  }
}
