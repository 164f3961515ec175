package io.lineal.frontend.redis;

import static io.lineal.frontend.redis.CommandTable.Keys.FIRST;

import io.lineal.client.IdempotencyKey;
import io.lineal.client.Write;
import io.lineal.client.WriteResult;
import io.lineal.frontend.service.RecordService;
import io.lineal.frontend.service.WriteDeadline;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;

/** The {@code RECORD.} commands that write. They share their options. */
record RecordWriteCommands(RecordService records, IntSupplier siteCounter) {
  static final String INCREMENT = "RECORD.INCRBY";

  private static final String OPTIONS =
      "[IFVERSION version] [SITES n] [DEADLINE time] [IDEMPOTENCYKEY key]";

  private static final List<String> ALIAS_OPTIONS = List.of("ALIAS", "UNALIAS");

  void addTo(CommandTable table) {
    table.addWrite("RECORD.SET", -5, FIRST, this::setFields);
    table.addWrite(INCREMENT, -4, FIRST, this::incrementField);
    table.addWrite("RECORD.DEL", -2, FIRST, this::deleteRecord);
  }

  private CompletableFuture<Reply> setFields(Invocation call) {
    int fieldsIndex = 2;
    boolean changesAliases = false;
    while (fieldsIndex < call.getWordCount() && !call.getKeyword(fieldsIndex).equals("FIELDS")) {
      changesAliases |= ALIAS_OPTIONS.contains(call.getKeyword(fieldsIndex));
      fieldsIndex += 2;
    }
    if (fieldsIndex >= call.getWordCount()) {
      throw Invocation.createSyntaxError(
          "expected " + OPTIONS + " [ALIAS alias ...] [UNALIAS alias ...] FIELDS field value ...");
    }
    Write write =
        changesAliases && fieldsIndex + 1 == call.getWordCount()
            ? Write.update(Map.of())
            : WriteCommands.parseUpdate(call, fieldsIndex + 1);
    return writeRecord(call, write, 2, fieldsIndex)
        .thenApply(result -> Reply.integer(result.version()));
  }

  private CompletableFuture<Reply> incrementField(Invocation call) {
    Write write = Write.increment(call.getBytes(2), call.getInteger(3));
    return writeRecord(call, write, 4, call.getWordCount())
        .thenApply(result -> Reply.integer(result.value()));
  }

  private CompletableFuture<Reply> deleteRecord(Invocation call) {
    return writeRecord(call, Write.delete(), 2, call.getWordCount())
        .thenApply(result -> Reply.flag(result.changed()));
  }

  /** Applies the options from {@code startIndex} up to {@code endIndex} to {@code change}. */
  private CompletableFuture<WriteResult> writeRecord(
      Invocation call, Write change, int startIndex, int endIndex) {
    if ((endIndex - startIndex) % 2 != 0) {
      throw Invocation.createSyntaxError("expected " + OPTIONS);
    }
    Write write = change;
    Map<String, Integer> valueIndexes = new HashMap<>();
    for (int index = startIndex; index < endIndex; index += 2) {
      String option = call.getKeyword(index);
      if (valueIndexes.put(option, index + 1) != null && !ALIAS_OPTIONS.contains(option)) {
        throw Invocation.createSyntaxError("option " + option + " is repeated");
      }
      write =
          switch (option) {
            case "IFVERSION" -> write.ifVersion(call.getInteger(index + 1));
            case "ALIAS" -> write.withAliases(call.getText(index + 1));
            case "UNALIAS" -> write.withoutAliases(call.getText(index + 1));
            case "SITES" -> write.withSiteCount(parseSiteCount(call, index + 1));
            case "DEADLINE", KeyedRefusals.OPTION -> write;
            default -> throw Invocation.createSyntaxError("unknown option " + option);
          };
    }
    Integer keyIndex = valueIndexes.get(KeyedRefusals.OPTION);
    if (keyIndex != null) {
      IdempotencyKey idempotencyKey = IdempotencyKey.parse(call.getText(keyIndex));
      write = records.applyIdempotencyKey(call.caller(), call.getKey(), write, idempotencyKey);
    }
    Integer deadlineIndex = valueIndexes.get("DEADLINE");
    if (deadlineIndex != null) {
      write = records.applyDeadline(write, new WriteDeadline(call.getInteger(deadlineIndex)));
    }
    return records.write(call.caller(), call.getKey(), write, null);
  }

  private int parseSiteCount(Invocation call, int index) {
    long count = call.getInteger(index);
    int siteCount = siteCounter.getAsInt();
    if (count < 1 || count > siteCount) {
      throw new IllegalArgumentException(
          String.format(Locale.ROOT, "SITES is %d; expected 1 to %d", count, siteCount));
    }
    return (int) count;
  }
}
