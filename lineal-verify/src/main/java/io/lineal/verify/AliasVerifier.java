package io.lineal.verify;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lineal.client.AliasTakenException;
import io.lineal.client.ConditionFailedException;
import io.lineal.client.LinealClient;
import io.lineal.client.LinealException;
import io.lineal.client.ReadOptions;
import io.lineal.client.RecordPage;
import io.lineal.client.RefusedException;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.protocol.Key;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.alias.AliasEntry;
import io.lineal.protocol.alias.Aliases;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * I8: finds the records that list an alias whose entry does not name them, as the loss of a site or
 * a restore can leave. It reads one site, while the cluster serves.
 */
public final class AliasVerifier {
  private static final int PAGE_RECORD_COUNT = 500;
  private static final int MAX_ATTEMPT_COUNT = 10;
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private final LinealClient client;
  private final Throttle throttle;
  private final boolean repairs;

  /** What has become of an alias that its record had lost. */
  public enum State {
    LOST,
    /** It was free, and the record has it again. */
    RESTORED,
    /** Another record has it, so this one no longer lists it. */
    REMOVED
  }

  /** An alias that the record {@code key} lists, but by which no read finds it. */
  public record LostAlias(String key, String alias, State state) {}

  /**
   * The result of one pass.
   *
   * @param failure why the pass has ended early, or null
   */
  public record Report(long aliasCount, List<LostAlias> lostAliases, @Nullable String failure) {
    public static final Report EMPTY = new Report(0, List.of(), null);

    public long countUnrepaired() {
      return lostAliases.stream().filter(lost -> lost.state() == State.LOST).count();
    }
  }

  public AliasVerifier(LinealClient client, Throttle throttle, boolean repairs) {
    this.client = client;
    this.throttle = throttle;
    this.repairs = repairs;
  }

  /** A cluster that has never had an alias costs one read. */
  public Report verifyAliases() throws InterruptedException {
    List<LostAlias> lostAliases = new ArrayList<>();
    long aliasCount = 0;
    try {
      ScanPosition next = callWithRetries(client::hasUsedAliases) ? ScanPosition.atSlot(0) : null;
      while (next != null) {
        ScanPosition position = next;
        RecordPage page = callWithRetries(() -> client.scan(position, PAGE_RECORD_COUNT));
        throttle.waitForKeys(page.records().size());
        lostAliases.addAll(callWithRetries(() -> verifyPage(page)));
        aliasCount += page.records().stream().mapToInt(record -> record.getAliases().size()).sum();
        next = page.next();
      }
      return new Report(aliasCount, lostAliases, null);
    } catch (LinealException e) {
      return new Report(aliasCount, lostAliases, e.getMessage());
    }
  }

  private List<LostAlias> verifyPage(RecordPage page) {
    List<CompletableFuture<List<LostAlias>>> results = new ArrayList<>();
    for (VersionedRecord record : page.records()) {
      record.getAliases().forEach(alias -> results.add(verifyAlias(record.getKey(), alias)));
    }
    try {
      return results.stream().flatMap(result -> result.join().stream()).toList();
    } catch (CompletionException e) {
      throw e.getCause() instanceof LinealException failure ? failure : e;
    }
  }

  /** Only an alias that seems lost at this site costs reads at {@code LATEST}. */
  private CompletableFuture<List<LostAlias>> verifyAlias(Key key, String alias) {
    return isOwner(key, alias, ReadOptions.ANY)
        .thenCompose(isOwner -> isOwner ? completedFuture(List.of()) : verifyLoss(key, alias));
  }

  /**
   * The record must be unchanged around the read of the entry, or it may have dropped the alias.
   */
  private CompletableFuture<List<LostAlias>> verifyLoss(Key key, String alias) {
    return client
        .getAsync(key, ReadOptions.LATEST)
        .thenCompose(
            before ->
                before.getAliases().contains(alias)
                    ? isOwner(key, alias, ReadOptions.LATEST)
                        .thenCompose(
                            isOwner ->
                                isOwner ? completedFuture(List.of()) : handleLoss(before, alias))
                    : completedFuture(List.of()));
  }

  private CompletableFuture<List<LostAlias>> handleLoss(VersionedRecord before, String alias) {
    Key key = before.getKey();
    return client
        .getAsync(key, ReadOptions.LATEST)
        .thenCompose(
            after -> {
              if (after.getVersion() != before.getVersion()) {
                return verifyLoss(key, alias);
              }
              return (repairs ? repairAlias(after, alias) : completedFuture(State.LOST))
                  .thenApply(state -> List.of(new LostAlias(key.toString(), alias, state)))
                  .exceptionallyCompose(
                      failure ->
                          LinealException.unwrap(failure) instanceof ConditionFailedException
                              ? verifyLoss(key, alias)
                              : CompletableFuture.failedFuture(failure));
            });
  }

  private CompletableFuture<State> repairAlias(VersionedRecord record, String alias) {
    Write update = Write.update(Map.of()).ifVersion(record.getVersion());
    return client
        .writeAsync(record.getKey(), update.withAliases(alias))
        .thenApply(_ -> State.RESTORED)
        .exceptionallyCompose(
            failure ->
                LinealException.unwrap(failure) instanceof AliasTakenException
                    ? client
                        .writeAsync(record.getKey(), update.withoutAliases(alias))
                        .thenApply(_ -> State.REMOVED)
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Boolean> isOwner(Key key, String alias, ReadOptions options) {
    return client
        .getAsync(Aliases.createEntryKey(alias), options)
        .thenApply(record -> AliasEntry.parse(record.getEncoding()))
        .thenApply(entry -> entry != null && entry.owner().equals(key));
  }

  private static <T> T callWithRetries(Supplier<T> call) throws InterruptedException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return call.get();
      } catch (LinealException e) {
        if (attemptCount == MAX_ATTEMPT_COUNT
            || (e instanceof RefusedException refusal && !refusal.isTransient())) {
          throw e;
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }
}
