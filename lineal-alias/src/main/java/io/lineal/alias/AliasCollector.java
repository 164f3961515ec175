package io.lineal.alias;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;

/** I7: deletes the entries of aliases that no record has. Any node may do so at any time. */
public final class AliasCollector {
  private AliasCollector() {}

  /** Returns true if it has deleted the entry, and false if it is in use or a step has failed. */
  public static CompletableFuture<Boolean> collectEntry(SiteRecords records, String alias) {
    return StepException.ignoreRefusal(collectEntry(Steps.createForCleanup(records), alias));
  }

  private static CompletableFuture<Boolean> collectEntry(Steps steps, String alias) {
    return steps
        .inspectEntry(alias)
        .thenCompose(
            state -> {
              if (state == null || state.isHeld()) {
                return completedFuture(false);
              }
              if (!state.isPending()) {
                return steps.deleteEntry(alias, state.version());
              }
              return steps.isOverdue(state.entry())
                  ? steps.invalidateClaim(state).thenCompose(_ -> collectEntry(steps, alias))
                  : completedFuture(false);
            });
  }
}
