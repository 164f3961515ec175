package io.lineal.frontend.redis;

import io.lineal.client.VersionedRecord;
import io.lineal.frontend.service.RecordService;
import java.util.concurrent.CompletableFuture;

/** The commands that read aliases. {@code RECORD.SET} changes them. */
record AliasCommands(RecordService records) {
  void addTo(CommandTable table) {
    // An alias is no key, so any node answers, without a redirect.
    table.addRead("RECORD.FIND", -2, CommandTable.Keys.NONE, this::findRecord);
    table.addRead("RECORD.ALIASES", 2, CommandTable.Keys.FIRST, this::listAliases);
  }

  private CompletableFuture<Reply> findRecord(Invocation call) {
    return records
        .readByAlias(call.caller(), call.getText(1), ReadCommands.parseReadOptions(call), null)
        .thenApply(found -> found.map(AliasCommands::formatRecord).orElse(Reply.NULL));
  }

  private CompletableFuture<Reply> listAliases(Invocation call) {
    return records
        .read(call.caller(), call.getKey(), call.readOptions(), null)
        .thenApply(AliasCommands::formatAliases);
  }

  private static Reply formatRecord(VersionedRecord record) {
    return Reply.array(
        Reply.bulk(record.getKey().getBytes()),
        Reply.integer(record.getVersion()),
        writer -> ReadCommands.writeList(writer, record, true, true),
        formatAliases(record));
  }

  private static Reply formatAliases(VersionedRecord record) {
    return Reply.array(record.getAliases().stream().<Reply>map(Reply::bulk).toList());
  }
}
