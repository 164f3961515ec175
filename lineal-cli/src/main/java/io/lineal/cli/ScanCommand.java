package io.lineal.cli;

import io.lineal.client.LinealClient;
import io.lineal.client.RecordPage;
import io.lineal.client.VersionedRecord;
import io.lineal.protocol.Key;
import io.lineal.protocol.ScanPosition;
import io.lineal.transfer.Row;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "scan", description = "List one page of a site's records, in hash slot order.")
final class ScanCommand extends ClientCommand {
  private static final int MAX_LIMIT = 1000;

  /** The cursor is the last key in hexadecimal, or null at the end of the scan. */
  record Report(List<Map<String, Object>> records, @Nullable String cursor) {}

  @Mixin private EncodingOption encoding;

  @Option(
      names = "--limit",
      paramLabel = "COUNT",
      defaultValue = "100",
      description = "The number of records, at most " + MAX_LIMIT + ". Default: ${DEFAULT-VALUE}.")
  private int limit;

  @Option(
      names = "--cursor",
      paramLabel = "CURSOR",
      description = "Continue after the page that printed this cursor.")
  private @Nullable String cursor;

  @Override
  int runWith(LinealClient client) throws IOException {
    if (limit < 1 || limit > MAX_LIMIT) {
      throw new IllegalArgumentException(
          "--limit is " + limit + "; expected 1 to " + MAX_LIMIT + " (export writes all records)");
    }
    List<VersionedRecord> records = new ArrayList<>();
    ScanPosition position = cursor == null ? ScanPosition.atSlot(0) : parseCursor(cursor);
    while (position != null && records.size() < limit) {
      RecordPage page = client.scan(position, limit - records.size());
      records.addAll(page.records());
      position = page.next();
    }
    printPage(
        client,
        records,
        position == null ? null : HexFormat.of().formatHex(records.getLast().getKey().getBytes()));
    return ExitCode.OK;
  }

  private void printPage(
      LinealClient client, List<VersionedRecord> records, @Nullable String nextCursor)
      throws IOException {
    List<Map<String, Object>> documents = new ArrayList<>();
    List<String> lines = new ArrayList<>();
    for (VersionedRecord record : records) {
      Row row = encoding.toRow(record, client);
      documents.add(row.toJson(record.getVersion()));
      lines.addAll(EncodingOption.formatRow(row, record.getVersion()));
    }
    printResult(new Report(documents, nextCursor), lines);
    if (nextCursor != null && !json) {
      printMessage("Continue with --cursor " + nextCursor);
    }
  }

  private static ScanPosition parseCursor(String text) {
    try {
      return ScanPosition.after(Key.wrap(HexFormat.of().parseHex(text)));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("--cursor is not a cursor that scan printed", e);
    }
  }
}
