package io.lineal.frontend.diagnosis;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lineal.protocol.Key;
import io.lineal.security.AccessPolicy;
import io.lineal.security.Right;
import io.lineal.status.HotKeyReport;
import io.lineal.status.SlowRequestReport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Selects the entries of a report that an identity may see. A key that another client asked for can
 * be a secret although it has no record. So without the admin right, an identity sees only the keys
 * that its scan would list.
 *
 * @param presenceReader tells whether a key has a record; a key is omitted if that fails
 */
public record KeyFilter(
    AccessPolicy policy, Function<Key, CompletableFuture<Boolean>> presenceReader) {
  public CompletableFuture<HotKeyReport> listHotKeys(HotKeyCounter counter, int limit) {
    HotKeyReport report =
        counter.createReport(policy.getKeyScope()::contains, RequestDiagnostics.MAX_LIMIT);
    return selectEntries(report.keys(), entry -> entry.keyText().toKey(), limit)
        .thenApply(
            keys -> new HotKeyReport(report.windowSeconds(), report.requestsPerSecond(), keys));
  }

  public CompletableFuture<SlowRequestReport> listSlowRequests(
      SlowRequestLog log, int limit, long minMillis) {
    SlowRequestReport report =
        log.createReport(policy.getKeyScope()::contains, RequestDiagnostics.MAX_LIMIT, minMillis);
    return selectEntries(report.requests(), entry -> entry.keyText().toKey(), limit)
        .thenApply(SlowRequestReport::new);
  }

  /** Returns the first {@code limit} visible ones of {@code entries}. */
  public <T> CompletableFuture<List<T>> selectEntries(
      List<T> entries, Function<T, Key> keyExtractor, int limit) {
    List<CompletableFuture<Boolean>> checks =
        entries.stream().map(keyExtractor).map(this::checkVisibility).toList();
    return CompletableFuture.allOf(checks.toArray(CompletableFuture<?>[]::new))
        .thenApplyAsync(
            _ ->
                IntStream.range(0, entries.size())
                    .filter(index -> checks.get(index).join())
                    .limit(limit)
                    .mapToObj(entries::get)
                    .toList());
  }

  private CompletableFuture<Boolean> checkVisibility(Key key) {
    boolean isInScope = policy.getKeyScope().contains(key);
    return isInScope && !policy.hasRight(Right.ADMIN)
        ? presenceReader.apply(key).exceptionally(_ -> false)
        : completedFuture(isInScope);
  }
}
