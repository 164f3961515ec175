package io.lineal.check.verify;

import io.lineal.check.history.Call;
import io.lineal.check.history.History;
import io.lineal.check.history.KeyClass;
import io.lineal.check.history.Request;
import io.lineal.cluster.fault.Fault;
import io.lineal.cluster.fault.Fault.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** P26 to P28: the calls that must succeed around a change of the sites, or of a prefix's site. */
final class SiteChangeCheck {
  private static final Duration MAX_TAKEOVER_DURATION = Duration.ofSeconds(30);

  private final History history;
  private final List<Requirement> requirements = new ArrayList<>();

  /** {@code name} describes {@code calls} in the report. */
  private record Requirement(String property, String name, List<Call> calls) {}

  SiteChangeCheck(History history) {
    this.history = history;
    Takeover.findIn(history).ifPresent(takeover -> addTakeover(takeover.command()));
    history.findFaults(Kind.ADD_SITE).stream().findFirst().ifPresent(this::addSiteChanges);
    if (!history.findFaults(Kind.CHANGE_PREFIX).isEmpty()) {
      addPrefixes();
    }
  }

  void checkCalls(Consumer<Violation> violations) {
    for (Requirement requirement : requirements) {
      requirement.calls().stream()
          .filter(RestartCheck::hasFailed)
          .map(
              call ->
                  Violation.of(
                      requirement.property(), "one of the " + requirement.name() + " failed", call))
          .forEach(violations);
    }
    for (Fault retirement : history.findFaults(Kind.RETIRED_SITE)) {
      history.calls().stream()
          .filter(call -> call.site() == retirement.site() && call.isDuring(retirement))
          .filter(Call::hasVersion)
          .map(call -> Violation.of("P26", "a retired site answered a call", call))
          .forEach(violations);
    }
    for (Fault takeover : history.findFaults(Kind.TAKE_OVER_SITE)) {
      long durationNanos = takeover.endNanos() - takeover.startNanos();
      if (durationNanos > MAX_TAKEOVER_DURATION.toNanos()) {
        violations.accept(
            Violation.of(
                "P26",
                String.format(
                    Locale.ROOT,
                    "the takeover took %.1f s; expected at most %d s",
                    durationNanos / 1e9,
                    MAX_TAKEOVER_DURATION.toSeconds())));
      }
    }
  }

  Map<String, Long> countCalls() {
    Map<String, Long> counts = new TreeMap<>();
    for (Requirement requirement : requirements) {
      counts.put(requirement.name().replace(' ', '_'), (long) requirement.calls().size());
    }
    return counts;
  }

  private void addTakeover(Fault takeover) {
    Predicate<Call> isSurvivorWrite =
        call ->
            !call.request().isRead()
                && !involvesSite(call, takeover.site())
                && !overlapsFault(call, Kind.KILL);
    addRequirement(
        "P26",
        "writes after the takeover",
        isSurvivorWrite.and(call -> call.startNanos() > takeover.endNanos()));
    addRequirement(
        "P26",
        "local writes during the takeover",
        isSurvivorWrite.and(
            call ->
                KeyClass.PROBE.containsKey(call.getKey())
                    && overlapsFault(call, Kind.TAKE_OVER_SITE)
                    && history.findFaults(Kind.DRAIN_SITE).stream()
                        .noneMatch(drain -> drain.affectsSite(call.site()))));
  }

  /**
   * Clients leave a site before its removal, so only calls that were still in flight there are
   * exempt.
   */
  private void addSiteChanges(Fault firstAddition) {
    List<Fault> removals = history.findFaults(Kind.REMOVE_SITE);
    addRequirement(
        "P27",
        "calls since a site was added",
        call ->
            call.endNanos() >= firstAddition.startNanos()
                && removals.stream()
                    .noneMatch(
                        removal ->
                            involvesSite(call, removal.site())
                                && call.endNanos() > removal.startNanos()));
  }

  private void addPrefixes() {
    List<Fault> kills = history.findFaults(Kind.KILL);
    addRequirement(
        "P28",
        "local inserts during an outage",
        call ->
            KeyClass.TOKEN.containsKey(call.getKey())
                && (overlapsFault(call, Kind.CUT_SITE) || overlapsFault(call, Kind.KILL))
                && kills.stream()
                    .noneMatch(
                        kill ->
                            kill.affectsSite(call.site())
                                && kill.overlapsInterval(call.startNanos(), call.endNanos())));
    addRequirement(
        "P28",
        "calls during a change of their prefix",
        call ->
            KeyClass.INSERT.containsKey(call.getKey())
                && overlapsFault(call, Kind.CHANGE_PREFIX)
                && !overlapsFault(call, Kind.KILL));
  }

  private void addRequirement(String property, String name, Predicate<Call> filter) {
    requirements.add(
        new Requirement(
            property,
            name,
            history.calls().stream()
                .filter(RestartCheck::canAlwaysSucceed)
                .filter(call -> call.request().level() != Request.Level.AUDIT)
                .filter(filter)
                .toList()));
  }

  private boolean overlapsFault(Call call, Kind kind) {
    return history.faults().stream()
        .anyMatch(
            fault ->
                fault.kind() == kind && fault.overlapsInterval(call.startNanos(), call.endNanos()));
  }

  private static boolean involvesSite(Call call, int site) {
    Request request = call.request();
    return call.site() == site
        || (request.operation() == Request.Operation.MOVE && request.targetSite() == site);
  }
}
