package io.lineal.transfer;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import io.lineal.protocol.Limits;
import java.io.ByteArrayInputStream;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads CSV whose first row names the columns. An empty cell is an absent field. */
public final class CsvReader implements RowReader {
  /** Base64 takes four characters for three bytes, and a row has a key beside its fields. */
  private static final int MAX_ROW_LENGTH = 2 * Limits.MAX_RECORD_BYTES;

  private static final String DELIMITERS = ",;\t";
  private static final int HEADER_PREFIX_BYTES = 1 << 16;

  private static final CsvFactory CSV =
      CsvFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(MAX_ROW_LENGTH).build())
          .build();

  private final CsvParser parser;
  private final String keyColumn;
  private final List<String> header;
  private long lineNumber;

  /** Reads the header, and throws if it is missing or has no column named {@code keyColumn}. */
  public CsvReader(InputStream input, String keyColumn, char delimiter) throws IOException {
    this.keyColumn = keyColumn;
    this.parser = CSV.createParser(input);
    parser.setSchema(CsvSchema.emptySchema().withColumnSeparator(delimiter));
    List<String> cells = readNonBlankCells();
    this.header = cells == null ? List.of() : cells.stream().map(String::strip).toList();
    checkHeader(delimiter);
    if (cells != null
        && cells.size() > 1
        && cells.stream().skip(1).allMatch(cell -> cell.startsWith(" "))) {
      throw new IOException(
          "line "
              + lineNumber
              + ": a space follows each delimiter, and would become part of each value");
    }
  }

  /** Uses the comma, semicolon or tab: the first that makes {@code keyColumn} a column. */
  public static CsvReader createWithAnyDelimiter(InputStream input, String keyColumn)
      throws IOException {
    byte[] prefix = input.readNBytes(HEADER_PREFIX_BYTES);
    int delimiter =
        DELIMITERS
            .chars()
            .filter(candidate -> hasValidHeader(prefix, keyColumn, (char) candidate))
            .findFirst()
            .orElse(',');
    return new CsvReader(
        new SequenceInputStream(new ByteArrayInputStream(prefix), input),
        keyColumn,
        (char) delimiter);
  }

  private static boolean hasValidHeader(byte[] prefix, String keyColumn, char delimiter) {
    try {
      var _ = new CsvReader(new ByteArrayInputStream(prefix), keyColumn, delimiter);
      return true;
    } catch (IOException invalidHeader) {
      return false;
    }
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    List<String> cells = readNonBlankCells();
    if (cells == null) {
      return null;
    }
    if (cells.size() != header.size()) {
      throw new IllegalArgumentException(
          "the row has " + cells.size() + " cells; the header has " + header.size());
    }
    Map<String, String> columns = new LinkedHashMap<>();
    for (int index = 0; index < cells.size(); index++) {
      if (cells.get(index).isEmpty()) {
        continue;
      }
      if (header.get(index).isEmpty()) {
        throw new IllegalArgumentException("column " + (index + 1) + " has a value but no name");
      }
      columns.put(header.get(index), cells.get(index));
    }
    return Row.fromColumns(columns, keyColumn);
  }

  @Override
  public long getLineNumber() {
    return lineNumber;
  }

  private void checkHeader(char delimiter) throws IOException {
    if (header.stream().noneMatch(column -> Row.isSameColumn(column, keyColumn))) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "line %d: expected a header with a column '%s', delimited by '%c'; see --key-column and --delimiter",
              Math.max(lineNumber, 1),
              keyColumn,
              delimiter));
    }
    List<String> names = header.stream().filter(name -> !name.isEmpty()).toList();
    if (names.stream().distinct().count() < names.size()) {
      throw new IOException("line " + lineNumber + ": the header has a duplicate column name");
    }
  }

  private @Nullable List<String> readNonBlankCells() throws IOException {
    try {
      while (parser.nextToken() == JsonToken.START_ARRAY) {
        List<String> cells = readCells();
        if (!cells.stream().allMatch(String::isBlank)) {
          return cells;
        }
      }
      return null;
    } catch (CharConversionException e) {
      throw new IOException(
          "the input is not UTF-8, at or after line " + Math.max(lineNumber, 1), e);
    } catch (JsonProcessingException e) {
      throw new IOException(
          "line " + lineNumber + ": a quote is unbalanced or misplaced, or a cell is too long", e);
    }
  }

  private List<String> readCells() throws IOException {
    lineNumber = parser.currentLocation().getLineNr();
    List<String> cells = new ArrayList<>();
    long rowLength = 0;
    while (parser.nextToken() == JsonToken.VALUE_STRING) {
      String cell = parser.getText();
      rowLength += cell.length() + 1;
      if (rowLength > MAX_ROW_LENGTH) {
        throw new IOException(
            "line " + lineNumber + ": the row is longer than " + MAX_ROW_LENGTH + " characters");
      }
      cells.add(cell);
    }
    return cells;
  }
}
