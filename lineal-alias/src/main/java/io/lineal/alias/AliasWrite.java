package io.lineal.alias;

import static io.lineal.protocol.IdempotencyStamp.CONDITION_TEST_TAG;
import static io.lineal.protocol.IdempotencyStamp.PROVISIONAL_TAG;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.IdempotencyStamp;
import io.lineal.protocol.Operation;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.RecordTooLargeException;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import io.lineal.protocol.alias.AliasChange;
import io.lineal.protocol.alias.Aliases;
import io.lineal.protocol.alias.ReservedField;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One attempt of a write that has an {@link AliasChange}. It reads the record, claims the added
 * aliases for its base, and writes the record on the condition of that base (I2). That one write
 * commits the fields and the aliases, so a crash at any step leaves only unused entries.
 */
public final class AliasWrite {
  /** The tags from 1 to {@link Aliases#MAX_COUNT} each name an added alias that is taken. */
  private static final int TOO_LARGE_TAG = Aliases.MAX_COUNT + 1;

  private final SiteRecords records;
  private final WriteRequest write;
  private final AliasChange change;
  private final Steps steps;
  private final Claims claims;

  /** The record on which the latest step is based. */
  private byte[] baseRecord = RecordFormat.createHeader(0, 0);

  private int restartCount;

  private AliasWrite(SiteRecords records, WriteRequest write) {
    this.records = records;
    this.write = write;
    this.change = AliasChange.parse(write.fields());
    this.steps = new Steps(records, write.deadlineNanos(), write.siteCount());
    this.claims = new Claims(steps, write.key());
  }

  /**
   * Runs the valid {@code write}, on the thread of {@code records}. The future completes after
   * {@code onOutcome} has been called, once the entries that are no longer used are deleted.
   */
  public static CompletableFuture<?> start(
      SiteRecords records, WriteRequest write, Consumer<Outcome> onOutcome) {
    AliasWrite attempt = new AliasWrite(records, write);
    return attempt
        .steps
        .readLocal(write.key())
        .thenCompose(record -> attempt.applyTo(record, /* isLatest= */ false))
        .exceptionally(StepException::getRefusal)
        .thenCompose(
            outcome -> {
              onOutcome.accept(outcome);
              return attempt.cleanUp(outcome);
            });
  }

  private CompletableFuture<Outcome> applyToLatest() {
    return steps
        .readLatest(write.key())
        .thenCompose(record -> applyTo(record, /* isLatest= */ true));
  }

  /** A stale {@code record} is safe to build on, but proves no failure. */
  private CompletableFuture<Outcome> applyTo(byte[] record, boolean isLatest) {
    baseRecord = record;
    List<String> aliases = computeAliases();
    if (!write.isConditionMet(record)) {
      return testCondition();
    }
    if (RecordFormat.isExpiredReply(record) || (!isLatest && aliases.size() > Aliases.MAX_COUNT)) {
      return applyToLatest();
    }
    if (aliases.size() > Aliases.MAX_COUNT) {
      String cause =
          "the record would have " + aliases.size() + " aliases; the limit is " + Aliases.MAX_COUNT;
      return reject(new Outcome(Status.INVALID, 0, cause.getBytes(UTF_8)), PROVISIONAL_TAG);
    }
    return claims
        .acquireAll(change.added(), record)
        .thenCompose(
            result ->
                switch (result.state()) {
                  case ACQUIRED -> commit(aliases);
                  case TAKEN ->
                      isLatest || write.condition() == WriteRequest.UNCONDITIONAL
                          ? rejectAsTaken(result.alias())
                          : verifyTaken(result);
                  case STALE, BLOCKED -> restart();
                });
  }

  private List<String> computeAliases() {
    return change.applyTo(
        write.operation() == Operation.REPLACE ? List.of() : Aliases.listAliases(baseRecord));
  }

  /** C6: an empty update lets the master fail the condition, or return an earlier result (T1). */
  private CompletableFuture<Outcome> testCondition() {
    WriteRequest test =
        createRequest(
            Operation.UPDATE,
            Steps.NO_FIELDS,
            write.condition(),
            ExpiryChange.DEFAULT,
            CONDITION_TEST_TAG);
    return records
        .write(test)
        .thenCompose(
            outcome ->
                outcome.status() == Status.UNCHANGED
                        && (write.stamp() == null || outcome.affectedCount() == CONDITION_TEST_TAG)
                    ? applyToLatest()
                    : completedFuture(decodeTestResult(outcome)));
  }

  /** A write that cannot change the record is not applied, even if its reply is missing. */
  private Outcome decodeTestResult(Outcome outcome) {
    return outcome.status() == Status.UNKNOWN
        ? Outcome.of(Status.DEADLINE_EXCEEDED)
        : decodeResult(outcome);
  }

  /** A failed condition takes precedence over a taken alias. */
  private CompletableFuture<Outcome> verifyTaken(Claims.Result result) {
    return steps
        .readLatest(write.key())
        .thenCompose(
            record ->
                write.isConditionMet(record)
                    ? rejectAsTaken(result.alias())
                    : applyTo(record, /* isLatest= */ true));
  }

  private CompletableFuture<Outcome> rejectAsTaken(String alias) {
    return reject(createTakenOutcome(alias), 1 + change.added().indexOf(alias));
  }

  private static Outcome createTakenOutcome(String alias) {
    return new Outcome(Status.ALIAS_TAKEN, 0, alias.getBytes(UTF_8));
  }

  /**
   * T1: an earlier attempt may have committed, and have caused {@code rejection}. A write with the
   * same ID, whose condition cannot hold, gets that attempt's result if there is one. T7: with an
   * idempotency key, the master otherwise records {@code tag} as the result of all attempts.
   */
  private CompletableFuture<Outcome> reject(Outcome rejection, int tag) {
    return sendWrite(Steps.NO_FIELDS, Steps.IMPOSSIBLE_VERSION, tag)
        .thenApply(
            outcome -> hasFailedOwnCondition(outcome) ? rejection : decodeTestResult(outcome));
  }

  /** Returns true if a condition of this attempt has failed, and no result is recorded. */
  private boolean hasFailedOwnCondition(Outcome outcome) {
    return outcome.status() == Status.CONDITION_FAILED
        && (write.stamp() == null || outcome.affectedCount() == PROVISIONAL_TAG);
  }

  /** Turns a recorded tag back into its rejection. */
  private Outcome decodeResult(Outcome outcome) {
    if (outcome.status() != Status.CONDITION_FAILED) {
      return outcome;
    }
    int tag = outcome.affectedCount();
    if (tag == 0 || tag == CONDITION_TEST_TAG) {
      return new Outcome(Status.CONDITION_FAILED, 0, outcome.record());
    }
    return tag <= change.added().size()
        ? createTakenOutcome(change.added().get(tag - 1))
        : Outcome.of(Status.TOO_LARGE);
  }

  private CompletableFuture<Outcome> commit(List<String> aliases) {
    byte[] fields;
    try {
      fields = encodeFields(aliases);
    } catch (RecordTooLargeException _) {
      return reject(Outcome.of(Status.TOO_LARGE), TOO_LARGE_TAG);
    }
    return sendWrite(fields, selectCondition(), PROVISIONAL_TAG)
        .thenCompose(
            outcome ->
                hasFailedOwnCondition(outcome)
                    ? restart()
                    : completedFuture(decodeResult(outcome)));
  }

  private byte[] encodeFields(List<String> aliases) {
    FieldsBuilder fields = ReservedField.ALIAS_CHANGE.copyOtherFields(write.fields(), 0);
    if (change.added().isEmpty() && aliases.equals(Aliases.listAliases(baseRecord))) {
      return fields.build();
    }
    if (!aliases.isEmpty()) {
      return steps.encodeList(fields, aliases);
    }
    return write.operation() == Operation.UPDATE
        ? fields.remove(ReservedField.ALIASES.copyName()).build()
        : fields.build();
  }

  /** Returns a condition that implies both the caller's and the base. */
  private long selectCondition() {
    if (write.isImport()) {
      return WriteRequest.createImportCondition(RecordFormat.getVersion(baseRecord, 0));
    }
    return write.condition() >= 0 ? write.condition() : Aliases.getBase(baseRecord);
  }

  /** Without a list, any other write changes the base, so a busy record first gets one. */
  private CompletableFuture<Outcome> restart() {
    boolean needsList =
        ++restartCount > 1
            && RecordFormat.isPresent(baseRecord, 0)
            && !Aliases.hasList(baseRecord)
            && (write.condition() == WriteRequest.UNCONDITIONAL
                || write.condition() == WriteRequest.IF_PRESENT);
    return needsList
        ? steps.addEmptyList(write.key()).thenCompose(_ -> applyToLatest())
        : applyToLatest();
  }

  private CompletableFuture<Outcome> sendWrite(byte[] fields, long condition, int tag) {
    return records.write(createRequest(write.operation(), fields, condition, write.expiry(), tag));
  }

  private WriteRequest createRequest(
      Operation operation, byte[] fields, long condition, ExpiryChange expiry, int tag) {
    IdempotencyStamp stamp = write.stamp();
    return new WriteRequest(
        0,
        write.key(),
        write.deadlineNanos(),
        write.writeId(),
        operation,
        fields,
        condition,
        write.siteCount(),
        write.masterSite(),
        expiry,
        WriteRequest.NO_PREDECESSOR,
        stamp == null ? null : stamp.withTag(tag));
  }

  private CompletableFuture<?> cleanUp(Outcome outcome) {
    if (outcome.status() == Status.UNKNOWN) {
      return completedFuture(null);
    }
    if (outcome.status() != Status.OK
        || outcome.getVersion() <= RecordFormat.getVersion(baseRecord, 0)) {
      return claims.releaseAll();
    }
    List<String> aliases = computeAliases();
    return Claims.joinAll(
        Aliases.listAliases(baseRecord).stream()
            .filter(alias -> !aliases.contains(alias))
            .map(alias -> AliasCollector.collectEntry(records, alias))
            .toList());
  }
}
