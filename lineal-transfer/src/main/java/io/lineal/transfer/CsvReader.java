package io.lineal.transfer;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.transfer.CsvDialect.Quotes;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.SequenceInputStream;
import java.io.StringReader;
import java.nio.charset.Charset;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads CSV or TSV whose first row names the columns. An empty cell is an absent field. */
public final class CsvReader implements RowReader {
  private static final int PREFIX_BYTES = 1 << 16;

  private static final String NULL_MARKER = "\\N";

  /** For which a writer of TSV encloses a cell. Excel does so for a comma too. */
  private static final Pattern NEEDS_QUOTES = Pattern.compile("[\t\r\n\",]");

  private static final Pattern TOTALS_KEY =
      Pattern.compile("((grand|sub)[ -]?)?totals?:?|sum:?|.+ totals?", Pattern.CASE_INSENSITIVE);

  private final CellReader cellReader;
  private final CsvDialect dialect;
  private final String keyColumn;
  private final List<String> headerCells;
  private final List<String> header;

  private final RepeatedHeaders repeatedHeaders;

  /** An export's quotes always enclose, and it means every character as it stands. */
  private final boolean isExport;

  /** A writer that quotes the header also quotes cells that do not need it. */
  private final boolean isHeaderQuoted;

  private boolean isAfterHeader = true;
  private boolean isLastRowExact;
  private boolean hasEnclosingQuotes;
  private boolean hasLiteralQuotes;
  private long firstEnclosedLine;
  private @Nullable String quoteAmbiguity;

  private CsvReader(Reader input, CsvDialect dialect, String keyColumn) throws IOException {
    this.cellReader = new CellReader(new EofMarkerFilter(input), dialect);
    this.dialect = dialect;
    this.keyColumn = keyColumn;
    this.headerCells = Objects.requireNonNull(cellReader.readCells());
    this.isHeaderQuoted = IntStream.range(0, headerCells.size()).allMatch(cellReader::isQuoted);
    this.header = headerCells.stream().map(String::strip).toList();
    this.repeatedHeaders = new RepeatedHeaders(header, keyColumn);
    this.isExport = CsvFormatter.isExportHeader(header);
    checkEncoding(header);
    List<String> names = header.stream().filter(name -> !name.isEmpty()).toList();
    if (names.stream().distinct().count() < names.size()) {
      throw new IOException("line " + getLineNumber() + ": the header has a duplicate column name");
    }
  }

  /**
   * Reads the header, and throws if it is missing or has no column named {@code keyColumn}.
   *
   * @param delimiter null to detect it
   */
  public static CsvReader open(
      InputStream input, String keyColumn, @Nullable Character delimiter, Quotes quotes)
      throws IOException {
    byte[] prefixBytes = input.readNBytes(PREFIX_BYTES);
    // Excel's "Unicode Text" is TSV in UTF-16.
    Charset charset = TextInput.hasUtf16Mark(prefixBytes) ? UTF_16 : UTF_8;
    if (charset.equals(UTF_8)) {
      TextInput.checkNotUtf16(prefixBytes);
    }
    String prefix = new String(prefixBytes, charset);
    String text = prefix.startsWith(TextInput.BYTE_ORDER_MARK) ? prefix.substring(1) : prefix;
    CsvDialect dialect = CsvDialect.detect(text, keyColumn, delimiter, quotes);
    String rows = CsvDialect.SEPARATOR_LINE.matcher(text).replaceFirst("");
    String wholeLines = prefixBytes.length < PREFIX_BYTES ? rows : removeLastLine(rows);
    new CsvReader(new StringReader(wholeLines), dialect, keyColumn).checkQuotesOfPrefix();

    Reader reader =
        TextInput.createReader(
            new SequenceInputStream(new ByteArrayInputStream(prefixBytes), input), charset);
    var _ = reader.skip(prefix.length() - rows.length());
    return new CsvReader(reader, dialect, keyColumn);
  }

  /** A line that the prefix cuts can look like another one. The header is always kept. */
  private static String removeLastLine(String rows) {
    String earlierLines =
        rows.substring(0, Math.max(rows.lastIndexOf('\n'), rows.lastIndexOf('\r')) + 1);
    return earlierLines.isBlank() ? rows : earlierLines;
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    List<String> cells = readCheckedCells();
    if (cells == null) {
      return null;
    }
    boolean followsHeader = isAfterHeader;
    isAfterHeader = repeatedHeaders.isSameHeader(cells);
    if (cells.size() != header.size()) {
      throw new IllegalArgumentException(
          "the row has " + cells.size() + " cells; the header has " + header.size());
    }
    if (isAfterHeader) {
      throw new IllegalArgumentException("the row repeats the header");
    }
    if (followsHeader && isHeaderUnderline(cells)) {
      throw new IllegalArgumentException(
          "the row is a line of dashes under the header, as sqlcmd writes; remove it, or quote its key if it is a record");
    }
    isLastRowExact = isExact(cells);
    Map<String, String> columns = new LinkedHashMap<>();
    for (int index = 0; index < cells.size(); index++) {
      if (!cells.get(index).isEmpty()) {
        checkCell(index, cells.get(index));
        columns.put(header.get(index), cells.get(index));
      }
    }
    Row row = Row.fromColumns(columns, keyColumn);
    if (!isLastRowExact) {
      row.checkKeyIsTrimmed();
    }
    return row;
  }

  @Override
  public @Nullable String findWarning(Row row) {
    return !isLastRowExact && TOTALS_KEY.matcher(row.key()).matches()
        ? "the key '%s' suggests a spreadsheet's row of totals; it is imported like any other row"
            .formatted(row.key())
        : null;
  }

  @Override
  public boolean mayHaveField(String name) {
    return !Row.isReservedColumn(name, keyColumn)
        && header.stream().anyMatch(column -> Row.isSameColumn(column, name));
  }

  @Override
  public long getLineNumber() {
    return cellReader.getLineNumber();
  }

  private @Nullable List<String> readCheckedCells() throws IOException {
    try {
      List<String> cells = cellReader.readCells();
      if (cells != null) {
        checkEncoding(cells);
        checkNotOtherHeader(cells);
        checkNoNullMarker(cells);
        checkQuotes(cells);
        checkNoAmbiguity();
        if (firstEnclosedLine == 0
            && IntStream.range(0, cells.size()).anyMatch(cellReader::isQuoted)) {
          firstEnclosedLine = getLineNumber();
        }
      }
      return cells;
    } catch (QuoteException e) {
      if (firstEnclosedLine == 0) {
        throw e;
      }
      throw new IOException(
          String.format(
              Locale.ROOT,
              "%s. Also check line %d: that row and later ones were imported without their enclosing quotes, so --quotes literal also needs --overwrite, and no --start-line",
              e.getMessage(),
              firstEnclosedLine),
          e);
    }
  }

  /** Returns true if each cell is unquoted dashes, at least as long as its column's name. */
  private boolean isHeaderUnderline(List<String> cells) {
    return IntStream.range(0, cells.size())
        .allMatch(
            index ->
                !cellReader.isQuoted(index)
                    && cells.get(index).length() >= header.get(index).length()
                    && cells.get(index).chars().allMatch(character -> character == '-'));
  }

  /** A row with an encoding means every character as it stands. */
  private boolean isExact(List<String> cells) {
    return isExport
        || IntStream.range(0, Math.min(cells.size(), header.size()))
            .anyMatch(
                index ->
                    Row.isSameColumn(header.get(index), Row.ENCODING)
                        && !cells.get(index).isEmpty());
  }

  private void checkNotOtherHeader(List<String> cells) throws IOException {
    boolean isRecord = isExact(cells) && !RepeatedHeaders.hasName(cells, Row.ENCODING);
    if (!isRecord && repeatedHeaders.isDifferentHeader(cells)) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "line %d: the row is a header whose columns differ from the first one's; import the rows from here on as a separate file, or give the row the %s 'text' if it is a record",
              getLineNumber(),
              Row.ENCODING));
    }
  }

  /** The marker shows a dump in which backslashes in other cells are escapes too. */
  private void checkNoNullMarker(List<String> cells) throws IOException {
    for (int index = 0; index < cells.size(); index++) {
      if (cells.get(index).equals(NULL_MARKER) && !cellReader.isQuoted(index) && !isExact(cells)) {
        throw new IOException(
            String.format(
                Locale.ROOT,
                "line %d: column %d is %s, a database dump's null; dump as CSV with empty cells for nulls and no backslash escapes, or give the row the %s 'text' if that is the value",
                getLineNumber(),
                index + 1,
                NULL_MARKER,
                Row.ENCODING));
      }
    }
  }

  private void checkCell(int index, String cell) {
    if (header.get(index).isEmpty()) {
      throw new IllegalArgumentException("column " + (index + 1) + " has a value but no name");
    }
    if (cell.startsWith(" ") && headerCells.get(index).startsWith(" ")) {
      throw new IllegalArgumentException(
          "column "
              + (index + 1)
              + " starts with a space here and in the header, but other columns do not; pad all or none");
    }
  }

  private void checkEncoding(List<String> cells) throws IOException {
    for (String cell : cells) {
      if (TextInput.isMalformed(cell)) {
        throw new IOException(
            "line " + getLineNumber() + ": the row is not UTF-8; save the file as UTF-8");
      }
    }
  }

  /**
   * Checks the quotes in the start of the file before any row is imported. By default an import
   * only inserts, so a second run could not correct rows that had lost their quotes.
   */
  private void checkQuotesOfPrefix() throws IOException {
    for (List<String> cells = readCellsOfPrefix(); cells != null; cells = readCellsOfPrefix()) {
      checkQuotes(cells);
      checkNoNullMarker(cells);
    }
    checkNoAmbiguity(); // Joined rows, which lose more than quotes, are reported first.
  }

  private void checkNoAmbiguity() throws IOException {
    if (quoteAmbiguity != null) {
      throw new QuoteException(quoteAmbiguity);
    }
  }

  private @Nullable List<String> readCellsOfPrefix() {
    try {
      return cellReader.readCells();
    } catch (IOException truncated) {
      return null;
    }
  }

  private void checkQuotes(List<String> cells) throws IOException {
    if (dialect.quotes() != Quotes.AUTO || isExport) {
      return;
    }
    checkJoinedRows(cells);
    if (dialect.delimiter() == '\t' && quoteAmbiguity == null) {
      quoteAmbiguity = findTsvAmbiguity(cells);
    }
  }

  /**
   * Returns a message if quotes may be part of a value, as in a database's dump. The signs are
   * quotes around a cell that needs none, or a file that also has a quote in a cell that is not
   * enclosed.
   */
  private @Nullable String findTsvAmbiguity(List<String> cells) {
    for (int index = 0; index < cells.size(); index++) {
      boolean isQuoted = cellReader.isQuoted(index);
      hasEnclosingQuotes |= isQuoted;
      hasLiteralQuotes |= !isQuoted && cells.get(index).indexOf('"') >= 0;
      if ((hasEnclosingQuotes && hasLiteralQuotes)
          || (isQuoted && !isHeaderQuoted && !NEEDS_QUOTES.matcher(cells.get(index)).find())) {
        return String.format(
            Locale.ROOT,
            "line %d: column %d suggests that this file's quotes do not enclose cells; pass --quotes literal if quotes are part of the values, or else --quotes enclose",
            getLineNumber(),
            index + 1);
      }
    }
    return null;
  }

  /**
   * Throws if quotes may have joined rows. A value that starts with a quote and a later one that
   * ends with a quote make one valid cell of all rows between them. The sign is that the first and
   * the last line of that cell complete whole rows.
   */
  private void checkJoinedRows(List<String> cells) throws IOException {
    for (int index = 0; index < cells.size(); index++) {
      String cell = cells.get(index);
      if (cell.indexOf('\n') < 0 && cell.indexOf('\r') < 0) {
        continue;
      }
      String[] lines = cell.split("\r\n|\r|\n", -1);
      if (index + 1 + countDelimiters(lines[0]) == header.size()
          && countDelimiters(lines[lines.length - 1]) + cells.size() - index == header.size()) {
        throw new QuoteException(
            String.format(
                Locale.ROOT,
                "line %d: the quote in column %d joins %d lines that are also valid as separate rows; pass --quotes literal if quotes are part of the values, or else --quotes enclose",
                getLineNumber(),
                index + 1,
                lines.length));
      }
    }
  }

  private long countDelimiters(String line) {
    return line.chars().filter(character -> character == dialect.delimiter()).count();
  }
}
