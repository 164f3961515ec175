package io.lineal.alias;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lineal.alias.Steps.EntryState;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.WriteRequest;
import io.lineal.protocol.alias.AliasEntry;
import io.lineal.protocol.alias.Aliases;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The entries that one attempt of a write claims for its key (I2 to I5). */
final class Claims {
  private static final long MIN_POLL_NANOS = Duration.ofMillis(2).toNanos();
  private static final long MAX_POLL_NANOS = Duration.ofMillis(50).toNanos();
  private static final int MAX_CLAIMS_PER_ENTRY = 256;

  private final Steps steps;
  private final Key key;
  private final AliasEntry.Claim claim;

  /** The aliases whose entries may have {@link #claim}. */
  private final SortedSet<String> claimedAliases = new TreeSet<>();

  /** The result for one alias or for all, from the best to the worst. */
  enum State {
    ACQUIRED,
    /** The write of another key has a pending claim. */
    BLOCKED,
    /** The record no longer has the base for which the claims are. */
    STALE,
    /** Another record has the alias. */
    TAKEN
  }

  /** {@code alias} is the first one with {@code state}. */
  record Result(State state, String alias) {}

  Claims(Steps steps, Key key) {
    this.steps = steps;
    this.key = key;
    this.claim = new AliasEntry.Claim(steps.records().generateId(), steps.computeDeadlineMillis());
  }

  /**
   * Claims the sorted {@code aliases} for a write that is conditional on the base of {@code
   * baseRecord}. The result is never {@code BLOCKED}.
   */
  CompletableFuture<Result> acquireAll(List<String> aliases, byte[] baseRecord) {
    return acquireInOrder(aliases, baseRecord, aliases.size(), MIN_POLL_NANOS);
  }

  /**
   * I5: tries the first {@code count} aliases at once. While it waits for one, it keeps no claim on
   * a later one, so that no two writes wait for each other.
   */
  private CompletableFuture<Result> acquireInOrder(
      List<String> aliases, byte[] baseRecord, int count, long pollNanos) {
    if (aliases.isEmpty()) {
      return completedFuture(new Result(State.ACQUIRED, ""));
    }
    List<CompletableFuture<State>> attempts =
        aliases.stream().limit(count).map(alias -> acquire(alias, baseRecord)).toList();
    return joinAll(attempts)
        .thenCompose(
            _ -> {
              List<State> states = attempts.stream().map(CompletableFuture::join).toList();
              State worst = states.stream().max(State::compareTo).orElseThrow();
              List<String> rest =
                  aliases.subList(
                      worst == State.ACQUIRED ? count : states.indexOf(worst), aliases.size());
              return switch (worst) {
                case ACQUIRED -> acquireInOrder(rest, baseRecord, rest.size(), MIN_POLL_NANOS);
                case BLOCKED ->
                    release(steps, Set.copyOf(rest))
                        .thenCompose(_ -> steps.sleep(pollNanos))
                        .thenCompose(
                            _ ->
                                acquireInOrder(
                                    rest, baseRecord, 1, Math.min(2 * pollNanos, MAX_POLL_NANOS)));
                case STALE, TAKEN -> completedFuture(new Result(worst, rest.getFirst()));
              };
            });
  }

  /** A new alias usually has no entry, so the first step is the write. */
  private CompletableFuture<State> acquire(String alias, byte[] baseRecord) {
    return Aliases.listAliases(baseRecord).contains(alias) || claimedAliases.contains(alias)
        ? inspectAndAcquire(alias, baseRecord)
        : writeClaim(alias, baseRecord, createEntry(baseRecord), WriteRequest.IF_ABSENT);
  }

  private CompletableFuture<State> inspectAndAcquire(String alias, byte[] baseRecord) {
    return steps.inspectEntry(alias).thenCompose(state -> acquireFrom(alias, baseRecord, state));
  }

  private CompletableFuture<State> acquireFrom(
      String alias, byte[] baseRecord, @Nullable EntryState state) {
    if (state == null) {
      return writeClaim(alias, baseRecord, createEntry(baseRecord), WriteRequest.IF_ABSENT);
    }
    AliasEntry entry = state.entry();
    boolean isOwn = entry.owner().equals(key);
    if (isOwn && Aliases.getBase(state.ownerRecord()) != Aliases.getBase(baseRecord)) {
      return completedFuture(State.STALE);
    }
    if (state.isHeld()) {
      return completedFuture(isOwn ? State.ACQUIRED : State.TAKEN);
    }
    if (!state.isPending()) {
      return writeClaim(alias, baseRecord, createEntry(baseRecord), state.version());
    }
    if (isOwn && entry.hasClaim(claim.id())) {
      return completedFuture(State.ACQUIRED);
    }
    if (isOwn && entry.claims().size() < MAX_CLAIMS_PER_ENTRY) {
      return writeClaim(alias, baseRecord, entry.withClaim(claim), state.version());
    }
    return steps.isOverdue(entry)
        ? steps.invalidateClaim(state).thenCompose(_ -> inspectAndAcquire(alias, baseRecord))
        : completedFuture(State.BLOCKED);
  }

  private CompletableFuture<State> writeClaim(
      String alias, byte[] baseRecord, AliasEntry entry, long condition) {
    // An entry that is restored for a listed alias is in use at once, and so is never released.
    if (!Aliases.listAliases(baseRecord).contains(alias)) {
      claimedAliases.add(alias);
    }
    return steps
        .writeEntry(alias, entry, condition)
        .thenCompose(
            isWritten ->
                isWritten ? completedFuture(State.ACQUIRED) : inspectAndAcquire(alias, baseRecord));
  }

  private AliasEntry createEntry(byte[] baseRecord) {
    return new AliasEntry(key, Aliases.getBase(baseRecord), List.of(claim));
  }

  /**
   * I5: withdraws all claims. No write that this attempt has sent may commit, or have committed.
   */
  CompletableFuture<?> releaseAll() {
    return StepException.ignoreRefusal(
        release(Steps.createForCleanup(steps.records()), Set.copyOf(claimedAliases))
            .thenApply(_ -> true));
  }

  private CompletableFuture<?> release(Steps releaseSteps, Set<String> aliases) {
    return joinAll(
        List.copyOf(claimedAliases).stream()
            .filter(aliases::contains)
            .map(alias -> release(releaseSteps, alias))
            .toList());
  }

  private CompletableFuture<Boolean> release(Steps releaseSteps, String alias) {
    return releaseSteps
        .readLatest(Aliases.createEntryKey(alias))
        .thenCompose(
            record -> {
              AliasEntry entry = AliasEntry.parse(record);
              return entry == null || !entry.hasClaim(claim.id())
                  ? completedFuture(true)
                  : releaseSteps.writeEntry(
                      alias, entry.withoutClaim(claim.id()), RecordFormat.getVersion(record, 0));
            })
        .thenCompose(
            isReleased ->
                isReleased
                    ? completedFuture(claimedAliases.remove(alias))
                    : release(releaseSteps, alias));
  }

  static CompletableFuture<?> joinAll(List<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }
}
