package io.lineal.check.verify;

import io.lineal.check.history.HashCall;
import io.lineal.check.history.History;
import io.lineal.check.history.KeyClass;
import io.lineal.check.history.Response.Outcome;
import io.lineal.cluster.fault.Fault;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * P24, P25: hash commands, and their equivalents in the other interfaces, are linearizable. Their
 * replies have no version, so this searches for an order of each key's commands. The search is
 * exponential, so the workload sends few to one key.
 */
final class HashCheck {
  /** {@code remaining} are the commands that are not ordered yet. */
  private record SearchState(HashModel hash, Set<HashCall> remaining) {}

  private final History history;
  private final Consumer<Violation> violations;

  HashCheck(History history, Consumer<Violation> violations) {
    this.history = history;
    this.violations = violations;
  }

  void checkKeys() {
    Optional<Takeover> takeover = Takeover.findIn(history);
    history.hashCalls().stream()
        .map(call -> takeover.isPresent() ? takeover.get().normalizeCall(call) : call)
        .filter(call -> call.outcome() != Outcome.REFUSED)
        .collect(Collectors.groupingBy(HashCall::getKey))
        .values()
        .forEach(this::checkKey);
  }

  private void checkKey(List<HashCall> calls) {
    if (!mayHaveLostWrites(calls)
        && !canOrder(new SearchState(HashModel.EMPTY, Set.copyOf(calls)), new HashSet<>())) {
      violations.accept(
          new Violation(
              KeyClass.COUNTER.containsKey(calls.getFirst().getKey()) ? "P25" : "P24",
              "no order of a key's hash commands gives their replies",
              calls.stream()
                  .sorted(Comparator.comparingLong(HashCall::startNanos))
                  .map(HashCall::toString)
                  .toList()));
    }
  }

  private boolean mayHaveLostWrites(List<HashCall> calls) {
    return history.findFaults(Fault.Kind.DESTROY_SITE).stream()
        .anyMatch(fault -> calls.stream().anyMatch(call -> call.startNanos() < fault.endNanos()));
  }

  /** A command without a result takes effect at any time after its start, or never. */
  private static boolean canOrder(SearchState state, Set<SearchState> visited) {
    OptionalLong firstEndNanos =
        state.remaining().stream()
            .filter(call -> call.outcome() == Outcome.OK)
            .mapToLong(HashCall::endNanos)
            .min();
    if (firstEndNanos.isEmpty()) {
      return true;
    }
    return visited.add(state)
        && state.remaining().stream()
            .filter(call -> call.startNanos() <= firstEndNanos.getAsLong())
            .filter(call -> call.outcome() != Outcome.OK || state.hash().allowsReply(call))
            .anyMatch(call -> canOrder(applyCall(state, call), visited));
  }

  private static SearchState applyCall(SearchState state, HashCall call) {
    Set<HashCall> remaining = new HashSet<>(state.remaining());
    remaining.remove(call);
    return new SearchState(state.hash().applyCommand(call.words()), remaining);
  }
}
