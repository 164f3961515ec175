package io.lineal.frontend.redis;

import static io.lineal.frontend.redis.CommandTable.Keys.FIRST;
import static java.util.stream.Collectors.joining;

import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.frontend.service.RecordService;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.ExpiryChange.Condition;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** The commands that set, read or remove a record's expiry time. */
record ExpiryCommands(RecordService records, LongSupplier clockMillis) {
  private static final Reply NO_EXPIRY = Reply.integer(-1);
  private static final Reply NO_RECORD = Reply.integer(-2);

  void addTo(CommandTable table) {
    addPair(table, "EXPIRE", "TTL", ExpiryOption.EX);
    addPair(table, "PEXPIRE", "PTTL", ExpiryOption.PX);
    addPair(table, "EXPIREAT", "EXPIRETIME", ExpiryOption.EXAT);
    addPair(table, "PEXPIREAT", "PEXPIRETIME", ExpiryOption.PXAT);
    table.addWrite("PERSIST", 2, FIRST, call -> changeExpiry(call, ExpiryChange.NEVER));
  }

  private void addPair(CommandTable table, String writeName, String readName, ExpiryOption option) {
    table.addWrite(
        writeName,
        -3,
        FIRST,
        call -> changeExpiry(call, option.parseTime(call, 2).onlyIf(parseCondition(call))));
    table.addRead(
        readName,
        2,
        FIRST,
        call ->
            records
                .read(call.caller(), call.getKey(), call.readOptions(), null)
                .thenApply(record -> formatExpiry(record, option)));
  }

  private CompletableFuture<Reply> changeExpiry(Invocation call, ExpiryChange change) {
    return records
        .write(call.caller(), call.getKey(), Write.expire(change), null)
        .thenApply(result -> Reply.flag(result.changed()));
  }

  private static Condition parseCondition(Invocation call) {
    String options =
        call.getWordsFrom(3).stream()
            .map(Invocation::toKeyword)
            .distinct()
            .sorted()
            .collect(joining(" "));
    return switch (options) {
      case "" -> Condition.ALWAYS;
      case "NX" -> Condition.UNSET;
      case "XX" -> Condition.SET;
      case "GT", "GT XX" -> Condition.LATER;
      case "LT" -> Condition.EARLIER;
      case "LT XX" -> Condition.SET_AND_EARLIER;
      default -> throw Invocation.createSyntaxError("expected [NX], or [XX] [GT | LT]");
    };
  }

  private Reply formatExpiry(VersionedRecord record, ExpiryOption option) {
    if (!ReadCommands.hasFields(record)) {
      return NO_RECORD;
    }
    Instant time = record.getExpiryTime();
    return time == null
        ? NO_EXPIRY
        : Reply.integer(option.formatTime(time, clockMillis.getAsLong()));
  }
}
