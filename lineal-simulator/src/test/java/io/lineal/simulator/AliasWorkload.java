package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static io.lineal.simulator.Violation.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.alias.AliasCollector;
import io.lineal.alias.AliasWrite;
import io.lineal.alias.Outcome;
import io.lineal.alias.SiteRecords;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.FieldsFormat;
import io.lineal.protocol.IdempotencyStamp;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import io.lineal.protocol.alias.AliasChange;
import io.lineal.protocol.alias.AliasEntry;
import io.lineal.protocol.alias.Aliases;
import io.lineal.protocol.alias.ReservedField;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Runs writes with aliases, plain writes, lookups and sweeps on a few keys from all sites. */
final class AliasWorkload {
  static final long TIMEOUT = 5 * SECOND;
  static final List<String> ALIASES = List.of("email:a", "email:b", "name:c", "name:d");
  static final List<Key> KEYS = IntStream.range(0, 6).mapToObj(i -> Key.of("user" + i)).toList();

  final AliasChecker checker;

  /** How often each result has occurred. */
  final Map<String, Integer> resultCounts = new TreeMap<>();

  private final Cluster cluster;
  private final Environment environment;
  private final PlantedBug bug;
  private final double crashProbability;

  /** A defect that the checker must find, made by altering the protocol's requests. */
  enum PlantedBug {
    NONE,
    /** The record's write is not conditional on the version for which it has claimed. */
    UNCONDITIONAL_COMMIT,
    /** An entry is replaced or deleted whatever its version. */
    UNCONDITIONAL_ENTRY_WRITE,
    /** An owner is read from the local site. */
    STALE_READS
  }

  AliasWorkload(Cluster cluster, PlantedBug bug) {
    this.cluster = cluster;
    this.environment = cluster.environment;
    this.bug = bug;
    this.crashProbability = environment.drawElement(List.of(0.0, 0.05, 0.2));
    this.checker = new AliasChecker(cluster.timelines, KEYS, ALIASES);
  }

  void scheduleOperations(int operationCount, long nanos) {
    for (int index = 0; index < operationCount; index++) {
      environment.loop.schedule(environment.random.nextLong(nanos), this::issueOperation);
    }
  }

  private void issueOperation() {
    int site = cluster.drawSite();
    Key key = environment.drawElement(KEYS);
    String alias = environment.drawElement(ALIASES);
    switch (environment.random.nextInt(10)) {
      case 0, 1 -> lookUpAlias(site, alias);
      case 2 -> observe(AliasCollector.collectEntry(drawProcess(site), alias));
      case 3, 4 -> observe(writePlain(site, key, Operation.DELETE));
      case 5 ->
          observe(
              writePlain(
                  site,
                  key,
                  environment.drawElement(
                      List.of(Operation.UPDATE, Operation.REPLACE, Operation.MOVE))));
      default -> issueAliasWrite(site, key);
    }
  }

  CompletableFuture<Outcome> writePlain(int site, Key key, Operation operation) {
    return createProcess(site, SimulatedSiteRecords.NEVER_CRASHES, 0)
        .write(
            new WriteRequest(
                0,
                key,
                environment.loop.getNanos() + TIMEOUT,
                environment.random.nextLong(),
                operation,
                operation == Operation.DELETE || operation == Operation.MOVE
                    ? Bytes.EMPTY
                    : drawFields(),
                WriteRequest.UNCONDITIONAL,
                1,
                operation == Operation.MOVE ? site : WriteRequest.AUTOMATIC_MASTER));
  }

  /** Attempts overlap, and one with an idempotency key may start at any site. */
  private void issueAliasWrite(int site, Key key) {
    List<String> added = ALIASES.stream().filter(_ -> environment.drawBoolean(0.35)).toList();
    List<String> removed =
        ALIASES.stream()
            .filter(alias -> !added.contains(alias) && environment.drawBoolean(0.5))
            .toList();
    long condition =
        environment.drawElement(
            List.of(
                WriteRequest.UNCONDITIONAL,
                WriteRequest.UNCONDITIONAL,
                WriteRequest.IF_ABSENT,
                WriteRequest.IF_PRESENT,
                cluster.timelines.getLatest(key).number()));
    ExpiryChange expiry =
        environment.drawBoolean(0.15)
            ? ExpiryChange.after(Duration.ofMillis(environment.random.nextInt(1, 2000)))
            : ExpiryChange.DEFAULT;
    WriteRequest write =
        new WriteRequest(
            0,
            key,
            environment.loop.getNanos() + environment.drawDuration(300 * MILLISECOND, TIMEOUT),
            environment.random.nextLong(),
            environment.drawElement(List.of(Operation.UPDATE, Operation.REPLACE)),
            new AliasChange(added, removed).addTo(drawFields()),
            condition,
            environment.drawBoolean(0.1) ? cluster.drawSiteCount() : 1,
            WriteRequest.AUTOMATIC_MASTER,
            expiry,
            WriteRequest.NO_PREDECESSOR,
            environment.drawBoolean(0.4)
                ? new IdempotencyStamp(
                    environment.getTrueMillis(), environment.random.nextLong(), 0)
                : null);
    observe(startAttempt(drawProcess(site), site, write));
    while (environment.drawBoolean(0.4)) {
      int retrySite = write.stamp() == null ? site : cluster.drawSite();
      environment.loop.schedule(
          environment.drawDuration(MILLISECOND, 2 * SECOND),
          () -> observe(startAttempt(drawProcess(retrySite), retrySite, write)));
    }
  }

  /** Returns a write that creates or updates {@code key}, and adds {@code aliases}. */
  WriteRequest createClaim(Key key, List<String> aliases, List<String> removedAliases) {
    return new WriteRequest(
        0,
        key,
        environment.loop.getNanos() + TIMEOUT,
        environment.random.nextLong(),
        Operation.UPDATE,
        new AliasChange(aliases, removedAliases).addTo(drawFields()),
        WriteRequest.UNCONDITIONAL,
        1,
        WriteRequest.AUTOMATIC_MASTER);
  }

  CompletableFuture<Outcome> startAttempt(SiteRecords process, int site, WriteRequest request) {
    AliasChecker.CheckedWrite write = checker.registerWrite(request);
    AliasChecker.Interval interval = checker.startAttempt(write);
    CompletableFuture<Outcome> result = new CompletableFuture<>();
    environment.loop.schedule(2 * TIMEOUT, () -> checker.endInterval(interval));
    observe(
        AliasWrite.start(
            process,
            request,
            outcome -> {
              environment.trace("write %x ends with %s", request.writeId(), outcome.status());
              checker.checkOutcome(write, interval, outcome, site);
              resultCounts.merge(outcome.status().name(), 1, Integer::sum);
              result.complete(outcome);
            }));
    return result;
  }

  private void lookUpAlias(int site, String alias) {
    SiteRecords process = drawProcess(site);
    long deadlineNanos = environment.loop.getNanos() + TIMEOUT;
    AliasChecker.Interval interval = checker.startInterval();
    environment.loop.schedule(2 * TIMEOUT, () -> checker.endInterval(interval));
    Function<Key, CompletableFuture<Map.Entry<Key, Outcome>>> read =
        key ->
            process
                .read(new ReadRequest(0, key, deadlineNanos, ReadLevel.LATEST, 0))
                .thenCompose(
                    outcome ->
                        outcome.status() == Status.OK
                            ? CompletableFuture.completedFuture(Map.entry(key, outcome))
                            : new CompletableFuture<>());
    Key entryKey = Aliases.createEntryKey(alias);
    observe(
        read.apply(entryKey)
            .thenCompose(
                entry -> {
                  Key ownerKey = AliasEntry.findOwner(entry.getValue().record());
                  return ownerKey == null
                      ? CompletableFuture.completedFuture(null)
                      : read.apply(ownerKey);
                })
            .thenApply(Optional::ofNullable)
            .thenApply(
                found ->
                    found.filter(owner -> Aliases.listsAlias(owner.getValue().record(), entryKey)))
            .thenAccept(
                found -> {
                  checker.checkLookup(alias, interval, found.map(Map.Entry::getKey), site);
                  resultCounts.merge(found.isPresent() ? "found" : "not found", 1, Integer::sum);
                }));
  }

  /** I5: on a healthy cluster, a claim of free aliases loses only to one that succeeds. */
  void checkRace(List<List<String>> aliasLists) {
    List<CompletableFuture<Outcome>> results = new ArrayList<>();
    for (List<String> aliases : aliasLists) {
      int site = cluster.drawSite();
      results.add(
          startAttempt(
              createProcess(site, SimulatedSiteRecords.NEVER_CRASHES, 0),
              site,
              createClaim(KEYS.get(results.size()), aliases, List.of())));
    }
    for (int index = 0; index < results.size(); index++) {
      Status status = await(results.get(index)).status();
      List<Optional<Key>> holders =
          aliasLists.get(index).stream().map(checker::findHolder).toList();
      require(
          status == Status.OK
              ? holders.stream().allMatch(Optional.of(KEYS.get(index))::equals)
              : status == Status.ALIAS_TAKEN && holders.stream().anyMatch(Optional::isPresent),
          "race without a winner",
          "the claim of %s got %s, and the holders are %s",
          aliasLists.get(index),
          status,
          holders);
    }
  }

  void deleteAllRecords() {
    for (Key key : KEYS) {
      Status status = await(writePlain(cluster.drawSite(), key, Operation.DELETE)).status();
      require(status == Status.OK || status == Status.UNCHANGED, "delete failed", "%s", status);
    }
  }

  /** I7: a sweep deletes exactly the entries of the aliases that no record has. */
  void checkSweep() {
    for (String alias : ALIASES) {
      Optional<Key> holder = checker.findHolder(alias);
      await(
          AliasCollector.collectEntry(
              createProcess(cluster.drawSite(), SimulatedSiteRecords.NEVER_CRASHES, 0), alias));
      require(
          checker.findOwner(alias).equals(holder),
          "wrong sweep",
          "the entry of %s names %s; expected %s",
          alias,
          checker.findOwner(alias),
          holder);
    }
  }

  <T> T await(CompletableFuture<T> future) {
    require(environment.loop.runUntil(future::isDone, 2 * TIMEOUT), "no reply", "to an operation");
    return future.join();
  }

  /** Safety must not depend on the clock, so some processes consider every claim overdue. */
  private SiteRecords drawProcess(int site) {
    return createProcess(
        site,
        environment.drawFault(crashProbability)
            ? environment.random.nextInt(1, 9)
            : SimulatedSiteRecords.NEVER_CRASHES,
        environment.drawFault(0.3)
            ? environment.drawElement(List.of(-3_600_000L, -3000L, 3000L, 3_600_000L))
            : 0);
  }

  SimulatedSiteRecords createProcess(int site, int requestLimit, long clockErrorMillis) {
    return new SimulatedSiteRecords(cluster, site, requestLimit, clockErrorMillis) {
      @Override
      public CompletableFuture<Outcome> read(ReadRequest read) {
        return super.read(bug == PlantedBug.STALE_READS ? read.withLevel(ReadLevel.ANY) : read);
      }

      @Override
      public CompletableFuture<Outcome> write(WriteRequest write) {
        boolean isRecord = KEYS.contains(write.key());
        boolean isInvalidation =
            isRecord
                && (write.expiry().millis() == 1
                    || write.expiry().equals(ExpiryChange.KEEP)
                    || (write.operation() == Operation.UPDATE
                        && FieldsFormat.getCount(write.fields(), 0) == 1
                        && ReservedField.ALIASES.isIn(write.fields(), 0)));
        resultCounts.merge("invalidation", isInvalidation ? 1 : 0, Integer::sum);
        boolean dropsCondition =
            (write.condition() >= 0 || write.hasRevisionCondition())
                && write.condition() < Long.MAX_VALUE
                && !isInvalidation
                && bug
                    == (isRecord
                        ? PlantedBug.UNCONDITIONAL_COMMIT
                        : PlantedBug.UNCONDITIONAL_ENTRY_WRITE);
        return super.write(dropsCondition ? dropCondition(write) : write);
      }
    };
  }

  private static WriteRequest dropCondition(WriteRequest write) {
    return new WriteRequest(
        0,
        write.key(),
        write.deadlineNanos(),
        write.writeId(),
        write.operation(),
        write.fields(),
        WriteRequest.UNCONDITIONAL,
        write.siteCount(),
        write.masterSite(),
        write.expiry(),
        WriteRequest.NO_PREDECESSOR,
        write.stamp());
  }

  private byte[] drawFields() {
    return new FieldsBuilder()
        .set(
            environment.drawElement(List.of("a", "b")).getBytes(UTF_8),
            String.valueOf(environment.random.nextInt(1_000_000)).getBytes(UTF_8))
        .build();
  }

  /** A future would swallow a {@link Violation}, so the event loop throws it. */
  private void observe(CompletableFuture<?> future) {
    var _ =
        future.exceptionally(
            failure -> {
              environment.loop.schedule(
                  0,
                  () -> {
                    if (failure.getCause() instanceof Violation violation) {
                      throw violation;
                    }
                    throw new CompletionException(failure);
                  });
              return null;
            });
  }
}
