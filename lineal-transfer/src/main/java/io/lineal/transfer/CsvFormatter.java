package io.lineal.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import io.lineal.client.VersionedRecord;
import io.lineal.protocol.SiteNames;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Writes the key, the master site, the encoding, the chosen fields, the expiry time and the aliases
 * of each record as CSV.
 */
public final class CsvFormatter implements RowFormatter {
  private static final List<String> LEADING_COLUMNS =
      List.of(Row.KEY, Row.MASTER_SITE, Row.ENCODING);

  /** The characters that start a formula in a spreadsheet, and their full-width forms. */
  private static final String FORMULA_PREFIXES = "=+-@＝＋－＠";

  private final List<String> fieldNames;
  private final List<byte[]> encodedNames;
  private final boolean hasAliasColumn;
  private final ObjectWriter writer;

  public CsvFormatter(List<String> fieldNames, char delimiter) {
    this(fieldNames, delimiter, /* hasAliasColumn= */ false);
  }

  public CsvFormatter(List<String> fieldNames, char delimiter, boolean hasAliasColumn) {
    this.hasAliasColumn = hasAliasColumn;
    for (String name : fieldNames) {
      if (Row.isReservedColumn(name, Row.KEY) || name.isEmpty() || !name.equals(name.strip())) {
        throw new IllegalArgumentException(
            "field '" + name + "' cannot be a CSV column; use JSON Lines");
      }
    }
    this.fieldNames = fieldNames.stream().distinct().toList();
    this.encodedNames = fieldNames.stream().map(name -> name.getBytes(UTF_8)).toList();
    this.writer = new CsvMapper().writer(CsvSchema.emptySchema().withColumnSeparator(delimiter));
  }

  static boolean isExportHeader(List<String> header) {
    return header.size() >= LEADING_COLUMNS.size()
        && header.subList(0, LEADING_COLUMNS.size()).equals(LEADING_COLUMNS);
  }

  @Override
  public byte[] formatHeader() throws IOException {
    return writer.writeValueAsBytes(
        Stream.of(
                LEADING_COLUMNS,
                fieldNames,
                hasAliasColumn ? List.of(Row.EXPIRY_TIME, Row.ALIASES) : List.of(Row.EXPIRY_TIME))
            .flatMap(List::stream)
            .toArray());
  }

  @Override
  public boolean isHeaderWithoutExpiry(byte[] header) throws IOException {
    return Arrays.equals(
        header,
        writer.writeValueAsBytes(
            Stream.concat(LEADING_COLUMNS.stream(), fieldNames.stream()).toArray()));
  }

  @Override
  public byte[] formatRecord(VersionedRecord record, List<String> siteNames) throws IOException {
    VersionedRecord selection = record.selectFields(encodedNames);
    Row row = Row.fromRecord(selection, siteNames, RowEncoding.selectFor(selection));
    List<String> cells = new ArrayList<>();
    cells.add(escapeCell(row.key()));
    cells.add(SiteNames.getName(siteNames, record.getMasterSite()));
    cells.add(formatEncoding(row));
    for (String name : fieldNames) {
      String value = row.fields().get(name);
      cells.add(value == null ? "" : escapeCell(value));
    }
    cells.add(Objects.toString(row.expiryTime(), ""));
    List<String> aliases = record.getAliases();
    if (hasAliasColumn) {
      cells.add(aliases.isEmpty() ? "" : JsonLinesFormatter.JSON.writeValueAsString(aliases));
    } else if (!aliases.isEmpty()) {
      throw new IOException("the cluster got its first aliases during the export; start it again");
    }
    return writer.writeValueAsBytes(cells.toArray());
  }

  private static String formatEncoding(Row row) {
    if (row.encoding() != RowEncoding.TEXT) {
      return row.encoding().getLabel();
    }
    boolean escaped =
        needsEscape(row.key())
            || row.fields().values().stream().anyMatch(CsvFormatter::needsEscape);
    return escaped ? RowEncoding.ESCAPED.getLabel() : "";
  }

  private static String escapeCell(String text) {
    return needsEscape(text) ? RowEncoding.ESCAPE_PREFIX + text : text;
  }

  /**
   * Returns true if {@code text} would be imported as an absent field, lose its escape prefix, or
   * run as a formula. Leading spaces do not prevent that, since a spreadsheet may trim a cell.
   */
  private static boolean needsEscape(String text) {
    return text.isBlank()
        || text.startsWith(RowEncoding.ESCAPE_PREFIX)
        || FORMULA_PREFIXES.indexOf(text.stripLeading().charAt(0)) >= 0;
  }
}
