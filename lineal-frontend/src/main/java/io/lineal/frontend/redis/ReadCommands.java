package io.lineal.frontend.redis;

import static io.lineal.frontend.redis.CommandTable.Keys.ALL;
import static io.lineal.frontend.redis.CommandTable.Keys.FIRST;

import io.lineal.client.ReadOptions;
import io.lineal.client.VersionedRecord;
import io.lineal.frontend.service.RecordService;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.alias.Aliases;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** The commands that read records. As in Redis, a hash without fields does not exist. */
record ReadCommands(RecordService records) {
  private static final String RECORD_GET = "RECORD.GET";

  void addTo(CommandTable table) {
    addCommand(table, "HGET", 3, (call, record) -> getValue(record, call.getBytes(2)));
    addCommand(table, "HMGET", -3, ReadCommands::getValues);
    addCommand(table, "HGETALL", 2, (_, record) -> new HashReply(record));
    addCommand(table, "HKEYS", 2, (_, record) -> writer -> writeList(writer, record, true, false));
    addCommand(table, "HVALS", 2, (_, record) -> writer -> writeList(writer, record, false, true));
    addCommand(table, "HLEN", 2, (_, record) -> Reply.integer(countFields(record)));
    addCommand(
        table,
        "HEXISTS",
        3,
        (call, record) -> Reply.flag(record.getBytes(call.getBytes(2)) != null));
    addCommand(table, "TYPE", 2, (_, record) -> Reply.status(getTypeName(record)));
    table.addRead("EXISTS", -2, ALL, this::countExisting);
    table.addRead(RECORD_GET, -2, FIRST, this::getRecord);
  }

  static boolean hasFields(VersionedRecord record) {
    return countFields(record) > 0;
  }

  static String getTypeName(VersionedRecord record) {
    if (!hasFields(record)) {
      return "none";
    }
    return StringCommands.isString(record) ? "string" : "hash";
  }

  private void addCommand(
      CommandTable table,
      String name,
      int arity,
      BiFunction<Invocation, VersionedRecord, Reply> format) {
    table.addRead(
        name,
        arity,
        FIRST,
        call ->
            records
                .read(call.caller(), call.getKey(), call.readOptions(), null)
                .thenApply(new Formatter(format, call)));
  }

  /** A capturing lambda would be slower to allocate. */
  private record Formatter(BiFunction<Invocation, VersionedRecord, Reply> format, Invocation call)
      implements Function<VersionedRecord, Reply> {
    @Override
    public Reply apply(VersionedRecord record) {
      return format.apply(call, record);
    }
  }

  private record HashReply(VersionedRecord record) implements Reply {
    @Override
    public void writeTo(RespWriter writer) {
      writer.writeMapHeader(countFields(record));
      writeFields(writer, record, true, true);
    }
  }

  private CompletableFuture<Reply> countExisting(Invocation call) {
    ReadOptions options = call.readOptions();
    return call.keys().stream()
        .map(
            key ->
                records
                    .read(call.caller(), key, options, null)
                    .thenApply(record -> hasFields(record) ? 1 : 0))
        .reduce((first, second) -> first.thenCombine(second, Integer::sum))
        .orElseThrow()
        .thenApply(Reply::integer);
  }

  private CompletableFuture<Reply> getRecord(Invocation call) {
    return records
        .read(call.caller(), call.getKey(), parseReadOptions(call), null)
        .thenApply(
            record ->
                Reply.array(
                    Reply.integer(record.getVersion()),
                    writer -> writeList(writer, record, true, true)));
  }

  /** Returns the options with which the read {@code commandName} runs. */
  static ReadOptions selectReadOptions(String commandName, Invocation call) {
    return commandName.equals(RECORD_GET) ? parseReadOptions(call) : call.readOptions();
  }

  /** Parses {@code [ANY | MONOTONIC | LATEST] [ATLEAST version]}. */
  static ReadOptions parseReadOptions(Invocation call) {
    int wordCount = call.getWordCount();
    boolean hasMinVersion = wordCount >= 4 && call.getKeyword(wordCount - 2).equals("ATLEAST");
    int levelWordCount = wordCount - (hasMinVersion ? 4 : 2);
    ReadOptions options = call.readOptions();
    if (levelWordCount > 0) {
      options = parseLevel(levelWordCount == 1 ? call.getKeyword(2) : "");
    }
    if (call.connection().isLatestRequired(call.caller().policy())) {
      options = ReadOptions.LATEST;
    }
    return hasMinVersion ? options.withMinVersion(call.getInteger(wordCount - 1)) : options;
  }

  private static ReadOptions parseLevel(String keyword) {
    return switch (keyword) {
      case "ANY" -> ReadOptions.ANY;
      case "MONOTONIC" -> ReadOptions.MONOTONIC;
      case "LATEST" -> ReadOptions.LATEST;
      default ->
          throw Invocation.createSyntaxError(
              "expected [ANY | MONOTONIC | LATEST] [ATLEAST version]");
    };
  }

  static int countFields(VersionedRecord record) {
    return Aliases.countUserFields(record.getEncoding());
  }

  private static Reply getValue(VersionedRecord record, byte[] name) {
    byte[] value = record.getBytes(name);
    return value == null ? Reply.NULL : Reply.bulk(value);
  }

  /** Repeating a name repeats its value, so the size of the reply needs a limit of its own. */
  private static Reply getValues(Invocation call, VersionedRecord record) {
    List<Reply> values = new ArrayList<>();
    long replyBytes = 0;
    for (byte[] name : call.getWordsFrom(2)) {
      byte[] value = record.getBytes(name);
      replyBytes += value == null ? 0 : value.length;
      if (replyBytes > RespDecoder.MAX_COMMAND_BYTES) {
        throw new IllegalArgumentException(
            "the reply exceeds the limit of " + RespDecoder.MAX_COMMAND_BYTES + " bytes");
      }
      values.add(value == null ? Reply.NULL : Reply.bulk(value));
    }
    return Reply.array(values);
  }

  static void writeList(RespWriter writer, VersionedRecord record, boolean names, boolean values) {
    writer.writeArrayHeader(countFields(record) * (names && values ? 2 : 1));
    writeFields(writer, record, names, values);
  }

  private static void writeFields(
      RespWriter writer, VersionedRecord record, boolean names, boolean values) {
    for (FieldCursor field = record.createCursor(); field.next(); ) {
      byte[] bytes = field.getArray();
      if (names) {
        writer.writeBulk(bytes, field.getNameOffset(), field.getNameLength());
      }
      if (values) {
        writer.writeBulk(bytes, field.getValueOffset(), field.getValueLength());
      }
    }
  }
}
