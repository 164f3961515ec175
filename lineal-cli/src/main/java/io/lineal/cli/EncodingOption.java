package io.lineal.cli;

import static java.util.Objects.requireNonNull;

import io.lineal.client.LinealClient;
import io.lineal.client.VersionedRecord;
import io.lineal.protocol.Key;
import io.lineal.transfer.Row;
import io.lineal.transfer.RowEncoding;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** Converts keys and values between bytes and the text of arguments and output. */
final class EncodingOption {
  @Option(names = "--base64", description = "Keys and values are base64, in arguments and output.")
  private boolean base64;

  Key parseKey(String text) {
    return Key.wrap(decodeArgument(text, "KEY"));
  }

  byte[] decodeArgument(String text, String label) {
    return (base64 ? RowEncoding.BASE64 : RowEncoding.TEXT).decode(text, label);
  }

  /** Binary records are shown in base64 even without the option. */
  Row toRow(VersionedRecord record, LinealClient client) {
    RowEncoding required = RowEncoding.selectFor(record);
    return Row.fromRecord(
        record,
        client.getSiteNames(),
        base64 && required == RowEncoding.TEXT ? RowEncoding.BASE64 : required);
  }

  static List<String> formatRow(Row row, long version) {
    List<String> lines = new ArrayList<>();
    String suffix = row.encoding() == RowEncoding.TEXT ? "" : "  " + row.encoding().getLabel();
    String expiry = row.expiryTime() == null ? "" : "  expires " + row.expiryTime();
    lines.add(
        formatHeading(row.key(), version, requireNonNull(row.masterSite())) + expiry + suffix);
    row.aliases().forEach(alias -> lines.add(ClientCommand.escapeText("  alias " + alias)));
    row.fields()
        .forEach((name, value) -> lines.add(ClientCommand.escapeText("  " + name + "=" + value)));
    return lines;
  }

  static String formatHeading(String key, long version, String masterSite) {
    return ClientCommand.escapeText(key) + "  version " + version + "  master " + masterSite;
  }
}
