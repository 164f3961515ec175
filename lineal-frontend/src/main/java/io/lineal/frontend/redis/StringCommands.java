package io.lineal.frontend.redis;

import static io.lineal.frontend.redis.CommandTable.Keys.ALL;
import static io.lineal.frontend.redis.CommandTable.Keys.FIRST;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.lineal.client.ConditionFailedException;
import io.lineal.client.LinealException;
import io.lineal.client.ReadOptions;
import io.lineal.client.RefusedException;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.frontend.service.RecordService;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import io.lineal.security.Right;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** The commands on strings. A string is a record whose only field is {@code _string}. */
record StringCommands(RecordService records) {
  private static final byte[] FIELD_NAME = WriteRequest.STRING_FIELD_NAME.getBytes(UTF_8);
  private static final int MAX_EXCHANGE_ATTEMPT_COUNT = 5;
  private static final Write EMPTY_UPDATE = Write.update(Map.of());
  private static final Reply WRONG_TYPE =
      Reply.error("WRONGTYPE the key holds a hash; expected a string");

  void addTo(CommandTable table) {
    table.addRead("GET", 2, FIRST, call -> readRecord(call).thenApply(StringCommands::formatValue));
    table.addRead(
        "STRLEN", 2, FIRST, call -> readRecord(call).thenApply(StringCommands::formatLength));
    table.addRead("MGET", -2, ALL, this::getValues);
    table.addWrite("SET", -3, FIRST, this::setValue);
    table.addWrite("SETEX", 4, FIRST, call -> setExpiring(call, ExpiryOption.EX));
    table.addWrite("PSETEX", 4, FIRST, call -> setExpiring(call, ExpiryOption.PX));
    table.addWrite(
        "SETNX", 3, FIRST, call -> tryCreate(call, createWrite(call, 2)).thenApply(Reply::flag));
    table.addWrite(
        "GETSET", 3, FIRST, call -> exchangeValue(call, createWrite(call, 2), _ -> true, 1));
    table.addWrite(
        "GETDEL",
        2,
        FIRST,
        call -> exchangeValue(call, Write.delete(), ReadCommands::hasFields, 1));
    table.addWrite("GETEX", -2, FIRST, this::getAndExpire);
    table.addWrite("INCR", 2, FIRST, call -> incrementValue(call, 1));
    table.addWrite("DECR", 2, FIRST, call -> incrementValue(call, -1));
    table.addWrite("INCRBY", 3, FIRST, call -> incrementValue(call, call.getInteger(2)));
    table.addWrite("DECRBY", 3, FIRST, this::decrementValue);
  }

  static boolean isString(VersionedRecord record) {
    return ReadCommands.countFields(record) == 1 && record.getBytes(FIELD_NAME) != null;
  }

  private CompletableFuture<VersionedRecord> readRecord(Invocation call) {
    return records.read(call.caller(), call.getKey(), call.readOptions(), null);
  }

  private CompletableFuture<Reply> getValues(Invocation call) {
    List<CompletableFuture<Reply>> values =
        call.keys().stream()
            .map(key -> records.read(call.caller(), key, call.readOptions(), null))
            .map(
                read -> read.thenApply(record -> isHash(record) ? Reply.NULL : formatValue(record)))
            .toList();
    return CompletableFuture.allOf(values.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> Reply.array(values.stream().map(CompletableFuture::join).toList()));
  }

  private CompletableFuture<Reply> setValue(Invocation call) {
    SetOptions options = SetOptions.parse(call);
    Write write = createWrite(call, 2).withExpiry(options.expiry());
    if (options.returnsPrevious()) {
      return exchangeValue(call, write, options::isConditionMet, 1);
    }
    return (options.ifAbsent()
            ? tryCreate(call, write)
            : tryWrite(call, options.ifPresent() ? write.ifPresent() : write))
        .thenApply(written -> written ? Reply.OK : Reply.NULL);
  }

  /**
   * Writes unless the key exists. A record without fields, which another interface can leave, is
   * present at its master, but reads as absent here. An identity with excluded fields may not
   * replace it, and is told so.
   */
  private CompletableFuture<Boolean> tryCreate(Invocation call, Write write) {
    if (!call.caller().policy().hasRight(Right.READ)) {
      return tryWrite(call, write.ifAbsent());
    }
    return records
        .write(call.caller(), call.getKey(), write.ifAbsent(), null)
        .thenApply(_ -> true)
        .exceptionallyCompose(
            failure ->
                LinealException.unwrap(failure) instanceof ConditionFailedException mismatch
                    ? tryReplaceEmpty(call, write, mismatch.getVersion())
                    : failedFuture(failure));
  }

  /**
   * The local replica shows a record as absent by its own clock, so only the master decides that.
   */
  private CompletableFuture<Boolean> tryReplaceEmpty(Invocation call, Write write, long version) {
    return records
        .read(call.caller(), call.getKey(), ReadOptions.MONOTONIC.withMinVersion(version), null)
        .thenCompose(
            record ->
                ReadCommands.hasFields(record)
                    ? completedFuture(false)
                    : tryWrite(
                        call,
                        record.isPresent()
                            ? write.ifVersion(record.getVersion())
                            : write.ifAbsent()));
  }

  private CompletableFuture<Reply> setExpiring(Invocation call, ExpiryOption option) {
    Write write = createWrite(call, 3).withExpiry(option.parsePositive(call, 2));
    return records.write(call.caller(), call.getKey(), write, null).thenApply(_ -> Reply.OK);
  }

  private CompletableFuture<Reply> getAndExpire(Invocation call) {
    if (call.getWordCount() == 2) {
      return readRecord(call).thenApply(StringCommands::formatValue);
    }
    boolean persists = call.getKeyword(2).equals("PERSIST");
    if (call.getWordCount() != (persists ? 3 : 4)) {
      throw Invocation.createSyntaxError("expected PERSIST, or EX, PX, EXAT or PXAT with a time");
    }
    ExpiryChange change =
        persists
            ? ExpiryChange.NEVER
            : ExpiryOption.parseName(call.getKeyword(2)).parsePositive(call, 3);
    return exchangeValue(call, Write.expire(change), ReadCommands::hasFields, 1);
  }

  /** Returns the value that {@code write} replaces, so that only one GETDEL gets a reset token. */
  private CompletableFuture<Reply> exchangeValue(
      Invocation call, Write write, Predicate<VersionedRecord> needsWrite, int attemptNumber) {
    if (attemptNumber > MAX_EXCHANGE_ATTEMPT_COUNT) {
      return completedFuture(
          new Reply.Refusal(
              "REFUSED the key changed during each of "
                  + MAX_EXCHANGE_ATTEMPT_COUNT
                  + " attempts"));
    }
    return records
        .read(call.caller(), call.getKey(), ReadOptions.LATEST, null)
        .thenCompose(
            record -> {
              CompletableFuture<Reply> value = completedFuture(formatValue(record));
              boolean writes = needsWrite.test(record);
              if (isHash(record)
                  || (!writes && records.selectSiteCount(call.caller(), write) == 1)) {
                return value;
              }
              // T5: a write without effect waits until enough sites have the version that was read.
              return tryWrite(call, (writes ? write : EMPTY_UPDATE).ifVersion(record.getVersion()))
                  .thenCompose(
                      written ->
                          written
                              ? value
                              : exchangeValue(call, write, needsWrite, attemptNumber + 1));
            });
  }

  private CompletableFuture<Reply> decrementValue(Invocation call) {
    long amount = call.getInteger(2);
    if (amount == Long.MIN_VALUE) {
      throw new IllegalArgumentException("decrement would overflow");
    }
    return incrementValue(call, -amount);
  }

  private CompletableFuture<Reply> incrementValue(Invocation call, long amount) {
    Write increment = Write.increment(FIELD_NAME, amount);
    if (!call.caller().policy().hasHiddenFields()) {
      return writeIncrement(call, increment.ifNoOtherField());
    }
    // The master's condition would reveal an excluded field, which a read omits.
    return records
        .read(call.caller(), call.getKey(), ReadOptions.LATEST, null)
        .thenCompose(
            record ->
                isHash(record) ? completedFuture(WRONG_TYPE) : writeIncrement(call, increment));
  }

  private CompletableFuture<Reply> writeIncrement(Invocation call, Write increment) {
    return records
        .write(call.caller(), call.getKey(), increment, null)
        .thenApply(result -> Reply.integer(result.value()))
        .exceptionally(
            failure ->
                switch (LinealException.unwrap(failure)) {
                  case ConditionFailedException _ -> WRONG_TYPE;
                  case RefusedException refusal when refusal.getStatus() == Status.NOT_AN_INTEGER ->
                      Reply.error("ERR value is not an integer or out of range");
                  default -> Errors.toReply(failure);
                });
  }

  /** The result is false if the condition of {@code write} failed. */
  private CompletableFuture<Boolean> tryWrite(Invocation call, Write write) {
    return records
        .write(call.caller(), call.getKey(), write, null)
        .thenApply(_ -> true)
        .exceptionallyCompose(
            failure ->
                LinealException.unwrap(failure) instanceof ConditionFailedException
                    ? completedFuture(false)
                    : failedFuture(failure));
  }

  private static Write createWrite(Invocation call, int valueIndex) {
    return Write.replace(new FieldsBuilder().set(FIELD_NAME, call.getBytes(valueIndex)).build());
  }

  private static boolean isHash(VersionedRecord record) {
    return ReadCommands.hasFields(record) && !isString(record);
  }

  private static Reply formatValue(VersionedRecord record) {
    if (isHash(record)) {
      return WRONG_TYPE;
    }
    byte[] value = record.getBytes(FIELD_NAME);
    return value == null ? Reply.NULL : Reply.bulk(value);
  }

  private static Reply formatLength(VersionedRecord record) {
    byte[] value = record.getBytes(FIELD_NAME);
    return isHash(record) ? WRONG_TYPE : Reply.integer(value == null ? 0 : value.length);
  }
}
