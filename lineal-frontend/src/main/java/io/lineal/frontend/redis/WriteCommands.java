package io.lineal.frontend.redis;

import static io.lineal.frontend.redis.CommandTable.Keys.ALL;
import static io.lineal.frontend.redis.CommandTable.Keys.FIRST;

import io.lineal.client.ConditionFailedException;
import io.lineal.client.LinealException;
import io.lineal.client.Write;
import io.lineal.client.WriteResult;
import io.lineal.frontend.service.RecordService;
import io.lineal.protocol.FieldsBuilder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntSupplier;

/** The commands that write. */
record WriteCommands(RecordService records, IntSupplier siteCounter) {
  void addTo(CommandTable table) {
    table.addWrite(
        "HSET",
        -4,
        FIRST,
        call ->
            writeHash(call, parseUpdate(call, 2), result -> Reply.integer(result.affectedCount())));
    table.addWrite(
        "HMSET", -4, FIRST, call -> writeHash(call, parseUpdate(call, 2), _ -> Reply.OK));
    table.addWrite("HSETNX", 4, FIRST, this::setIfAbsent);
    table.addWrite("HINCRBY", 4, FIRST, this::incrementField);
    table.addWrite("HDEL", -3, FIRST, this::removeFields);
    table.addWrite("DEL", -2, ALL, this::deleteRecords);
    table.addWrite("UNLINK", -2, ALL, this::deleteRecords);
    new RecordWriteCommands(records, siteCounter).addTo(table);
  }

  private CompletableFuture<Reply> setIfAbsent(Invocation call) {
    Write write = Write.setIfAbsent(call.getBytes(2), call.getBytes(3));
    return writeHash(call, write, result -> Reply.flag(result.changed()));
  }

  private CompletableFuture<Reply> incrementField(Invocation call) {
    Write write = Write.increment(call.getBytes(2), call.getInteger(3));
    return writeHash(call, write, result -> Reply.integer(result.value()));
  }

  /** The master's test for a string would reveal an excluded field, which a read omits. */
  private CompletableFuture<Reply> writeHash(
      Invocation call, Write write, Function<WriteResult, Reply> format) {
    boolean testsType = !call.caller().policy().hasHiddenFields() && records.isCurrentFormat();
    return records
        .write(call.caller(), call.getKey(), testsType ? write.ifTypeKept() : write, null)
        .handle(
            (result, failure) -> {
              if (failure == null) {
                return format.apply(result);
              }
              return LinealException.unwrap(failure) instanceof ConditionFailedException
                  ? Reply.error("WRONGTYPE the key holds a string; expected a hash")
                  : Errors.toReply(failure);
            });
  }

  /** Parses the names and values that start at {@code startIndex}. */
  static Write parseUpdate(Invocation call, int startIndex) {
    int wordCount = call.getWordCount() - startIndex;
    if (wordCount == 0 || wordCount % 2 != 0) {
      throw Invocation.createArityError(call.getKeyword(0));
    }
    FieldsBuilder fields = new FieldsBuilder();
    for (int index = startIndex; index < call.getWordCount(); index += 2) {
      fields.set(call.getBytes(index), call.getBytes(index + 1));
    }
    return Write.update(fields.build());
  }

  private CompletableFuture<Reply> removeFields(Invocation call) {
    FieldsBuilder fields = new FieldsBuilder();
    call.getWordsFrom(2).forEach(fields::remove);
    Write write =
        call.caller().policy().hasHiddenFields()
            ? Write.update(fields.build())
            : Write.updateOrDelete(fields.build());
    return records
        .write(call.caller(), call.getKey(), write, null)
        .thenApply(result -> Reply.integer(result.affectedCount()));
  }

  /** Records are independent, so a failure of one delete says nothing about the others. */
  private CompletableFuture<Reply> deleteRecords(Invocation call) {
    // NOPERM must mean that no key was deleted.
    call.keys().forEach(call.caller().policy()::checkKey);
    List<CompletableFuture<WriteResult>> deletes =
        call.keys().stream()
            .distinct()
            .map(key -> records.write(call.caller(), key, Write.delete(), null))
            .toList();
    return CompletableFuture.allOf(deletes.toArray(CompletableFuture<?>[]::new))
        .handle(
            (_, failure) -> {
              if (failure == null) {
                return Reply.integer(
                    deletes.stream().filter(delete -> delete.join().changed()).count());
              }
              return deletes.size() == 1
                  ? Errors.toReply(failure)
                  : Reply.error("UNKNOWN some of the keys may not have been deleted");
            });
  }
}
