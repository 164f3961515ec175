package io.lineal.cli;

import io.lineal.client.LinealClient;
import io.lineal.client.ReadOptions;
import io.lineal.client.Session;
import io.lineal.client.VersionedRecord;
import io.lineal.config.ConsistencyRules;
import io.lineal.protocol.FieldNameList;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.Utf8;
import io.lineal.transfer.Row;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(name = "get", description = "Read a record. Exits with 1 if it is absent.")
final class GetCommand extends KeyCommand {
  @Option(
      names = "--consistency",
      paramLabel = "LEVEL",
      description = "any, monotonic or latest. Default: latest or the operator's default.")
  private @Nullable ReadLevel level;

  @Option(
      names = "--min-version",
      paramLabel = "VERSION",
      description = "The lowest acceptable version.")
  private long minVersion;

  @Option(
      names = "--fields",
      paramLabel = "NAME[,NAME...]",
      description = "The fields to return. Default: all.")
  private List<String> fieldNames = new ArrayList<>();

  @Option(names = "--by-alias", description = "KEY is an alias of the record.")
  private boolean byAlias;

  @Override
  int runInSession(LinealClient client, Session session, Key key) throws IOException {
    ReadOptions options = ReadOptions.of(level).withMinVersion(minVersion);
    VersionedRecord found =
        byAlias
            ? session.getByAlias(key.toString(), options).orElse(null)
            : session.get(key, options);
    if (found == null) {
      printResult(Map.of("present", false, "session", session.getToken().encode()), List.of());
      printMessage("lineal: no record has the alias " + escapeText(keyText));
      return ExitCode.SOFTWARE;
    }
    VersionedRecord record = selectFields(found);
    Row row = encoding.toRow(record, client);
    Map<String, Object> document = row.toJson(record.getVersion());
    document.put("present", record.isPresent());
    ReadLevel servedLevel = record.getLevel();
    if (servedLevel != null) {
      document.put("consistency", ConsistencyRules.formatLevel(servedLevel));
    }
    document.put("session", session.getToken().encode());
    if (record.isPresent()) {
      printResult(document, EncodingOption.formatRow(row, record.getVersion()));
      return ExitCode.OK;
    }
    printResult(document, List.of());
    printMessage("lineal: " + escapeText(keyText) + " is absent at version " + record.getVersion());
    return ExitCode.SOFTWARE;
  }

  private VersionedRecord selectFields(VersionedRecord record) {
    if (fieldNames.isEmpty()) {
      return record;
    }
    String names = String.join(",", NameLists.splitLists(fieldNames));
    FieldNameList list = new FieldNameList(Utf8.encodeText(names, "a field name"));
    return record.selectFields(list.findNames(record.createCursor()));
  }
}
