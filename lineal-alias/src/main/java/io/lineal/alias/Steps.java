package io.lineal.alias;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.Operation;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import io.lineal.protocol.alias.AliasEntry;
import io.lineal.protocol.alias.Aliases;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The reads and writes from which the protocol is built. Their futures fail with {@link
 * StepException}.
 *
 * @param siteCount T5: that of the write which needs the steps, so that a lost site loses neither
 */
record Steps(SiteRecords records, long deadlineNanos, int siteCount) {
  /** A version that no record reaches (C5). */
  static final long IMPOSSIBLE_VERSION = Long.MAX_VALUE;

  static final byte[] NO_FIELDS = new FieldsBuilder().build();
  private static final ExpiryChange ALREADY_EXPIRED = ExpiryChange.at(Instant.ofEpochMilli(1));

  /** Returns steps that no caller awaits. */
  static Steps createForCleanup(SiteRecords records) {
    return new Steps(records, records.getNanos() + Limits.DEFAULT_TIMEOUT.toNanos(), 1);
  }

  /** An entry that names an owner, and the owner's record as a later read has found it. */
  record EntryState(String alias, long version, AliasEntry entry, byte[] ownerRecord) {
    boolean isHeld() {
      return Aliases.listAliases(ownerRecord).contains(alias);
    }

    /** I3: returns true if a write that relies on the entry can still add the alias. */
    boolean isPending() {
      return !isHeld() && Aliases.getBase(ownerRecord) == entry.base();
    }
  }

  /** Returns the record as this site has it. An expired one is absent under its version (E2). */
  CompletableFuture<byte[]> readLocal(Key key) {
    return read(key, ReadLevel.ANY);
  }

  /** Returns the newest record. E6: a write makes the master delete one that a read only hides. */
  CompletableFuture<byte[]> readLatest(Key key) {
    return read(key, ReadLevel.LATEST)
        .thenCompose(
            record ->
                RecordFormat.isExpiredReply(record)
                    ? write(key, Operation.DELETE, Bytes.EMPTY, IMPOSSIBLE_VERSION)
                        .thenCompose(_ -> readLatest(key))
                    : completedFuture(record));
  }

  private CompletableFuture<byte[]> read(Key key, ReadLevel level) {
    return records
        .read(new ReadRequest(0, key, deadlineNanos, level, 0))
        .thenApply(outcome -> requireOk(outcome).record());
  }

  /** Reads the entry, and only then its owner (I3). The result is null if there is no entry. */
  CompletableFuture<@Nullable EntryState> inspectEntry(String alias) {
    return readLatest(Aliases.createEntryKey(alias))
        .thenCompose(
            record -> {
              AliasEntry entry = AliasEntry.parse(record);
              long version = RecordFormat.getVersion(record, 0);
              return entry == null
                  ? completedFuture(null)
                  : readLatest(entry.owner())
                      .thenApply(owner -> new EntryState(alias, version, entry, owner));
            });
  }

  /**
   * Stores {@code entry}, or deletes it if it has no claim. Returns false for a failed condition.
   */
  CompletableFuture<Boolean> writeEntry(String alias, AliasEntry entry, long condition) {
    return entry.claims().isEmpty()
        ? deleteEntry(alias, condition)
        : write(Aliases.createEntryKey(alias), Operation.REPLACE, entry.encodeFields(), condition);
  }

  CompletableFuture<Boolean> deleteEntry(String alias, long version) {
    return write(Aliases.createEntryKey(alias), Operation.DELETE, Bytes.EMPTY, version);
  }

  /** I4: returns true once the writes that rely on {@code entry} should have ended. */
  boolean isOverdue(AliasEntry entry) {
    // No write has so distant a deadline, unless a clock is wrong.
    long maxMillis = 2 * Limits.MAX_TIMEOUT.toMillis();
    return entry.claims().stream()
        .map(claim -> claim.deadlineMillis() - records.getWallMillis())
        .allMatch(remainingMillis -> remainingMillis < 0 || remainingMillis > maxMillis);
  }

  long computeDeadlineMillis() {
    return records.getWallMillis()
        + TimeUnit.NANOSECONDS.toMillis(deadlineNanos - records.getNanos());
  }

  /**
   * I4: changes the base of a pending entry's owner, so that no write can meet its condition. An
   * absent owner becomes a record that has already expired, which no read shows.
   */
  CompletableFuture<Boolean> invalidateClaim(EntryState state) {
    byte[] record = state.ownerRecord();
    if (Aliases.hasList(record)) {
      byte[] list = encodeList(new FieldsBuilder(), Aliases.listAliases(record));
      return write(state.entry().owner(), Operation.UPDATE, list, state.entry().base());
    }
    boolean isPresent = RecordFormat.isPresent(record, 0);
    int fieldsEnd =
        record.length - (RecordFormat.hasExpiry(record, 0) ? RecordFormat.EXPIRY_BYTES : 0);
    return write(
        state.entry().owner(),
        Operation.REPLACE,
        isPresent ? Arrays.copyOfRange(record, RecordFormat.HEADER_BYTES, fieldsEnd) : NO_FIELDS,
        state.entry().base(),
        isPresent ? ExpiryChange.KEEP : ALREADY_EXPIRED);
  }

  /** Returns {@code fields} with a list of {@code aliases} that has a new revision. */
  byte[] encodeList(FieldsBuilder fields, List<String> aliases) {
    return Aliases.setList(fields, WriteRequest.createRevision(records.generateId()), aliases)
        .build();
  }

  /** I2: gives a present record an empty list unless it has one, so that its base is stable. */
  CompletableFuture<Boolean> addEmptyList(Key key) {
    byte[] list = encodeList(new FieldsBuilder(), List.of());
    return write(key, Operation.SET_IF_ABSENT, list, WriteRequest.IF_PRESENT);
  }

  /** Waits for {@code durationNanos}, or fails at once if that would reach the deadline. */
  CompletableFuture<?> sleep(long durationNanos) {
    return deadlineNanos - records.getNanos() > durationNanos
        ? records.sleep(durationNanos)
        : failedFuture(new StepException(Outcome.of(Status.DEADLINE_EXCEEDED)));
  }

  private CompletableFuture<Boolean> write(
      Key key, Operation operation, byte[] fields, long condition) {
    return write(key, operation, fields, condition, ExpiryChange.DEFAULT);
  }

  private CompletableFuture<Boolean> write(
      Key key, Operation operation, byte[] fields, long condition, ExpiryChange expiry) {
    return records
        .write(
            new WriteRequest(
                0,
                key,
                deadlineNanos,
                records.generateId(),
                operation,
                fields,
                condition,
                siteCount,
                WriteRequest.AUTOMATIC_MASTER,
                expiry))
        .thenApply(
            outcome -> {
              if (outcome.status() == Status.CONDITION_FAILED
                  || outcome.status() == Status.UNCHANGED) {
                return false;
              }
              requireOk(outcome);
              return true;
            });
  }

  private static Outcome requireOk(Outcome outcome) {
    if (outcome.status() != Status.OK) {
      throw new StepException(outcome);
    }
    return outcome;
  }
}
