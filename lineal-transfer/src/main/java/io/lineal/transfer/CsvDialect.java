package io.lineal.transfer;

import java.io.IOException;
import java.io.StringReader;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How a CSV or TSV file delimits its cells.
 *
 * @param padded true if spaces around a cell are not part of it, as in {@code key, name}
 */
public record CsvDialect(char delimiter, Quotes quotes, boolean padded) {
  /** Excel's first line, which names the delimiter. */
  static final Pattern SEPARATOR_LINE =
      Pattern.compile("\\A\"?sep=(.)\"?(?=[\r\n])", Pattern.CASE_INSENSITIVE);

  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');

  /** What a double quote at the start of a cell means. */
  public enum Quotes {
    /** Like {@link #ENCLOSE}, but quotes that may be part of the values are an error. */
    AUTO,
    /** It encloses the cell, as in RFC 4180. */
    ENCLOSE,
    /** It is part of the value, as in a database's TSV dump. */
    LITERAL
  }

  /**
   * Returns the dialect in which the header in {@code prefix} has a column {@code keyColumn}.
   *
   * @param delimiter null to take that of a {@code sep=} line, or else the first that fits
   */
  static CsvDialect detect(
      String prefix, String keyColumn, @Nullable Character delimiter, Quotes quotes)
      throws IOException {
    Matcher separatorLine = SEPARATOR_LINE.matcher(prefix);
    List<Character> candidates = DELIMITERS;
    if (delimiter != null) {
      candidates = List.of(delimiter);
    } else if (separatorLine.find()) {
      candidates = List.of(separatorLine.group(1).charAt(0));
    }
    String text = separatorLine.replaceFirst("");
    for (char candidate : candidates) {
      CsvDialect plain = new CsvDialect(candidate, quotes, /* padded= */ false);
      CsvDialect padded = new CsvDialect(candidate, quotes, /* padded= */ true);
      List<String> header = plain.readHeader(text);
      boolean isPadded =
          header.size() > 1 && header.stream().skip(1).allMatch(cell -> cell.startsWith(" "));
      CsvDialect dialect = isPadded ? padded : plain;
      if (dialect.readHeader(text).stream()
          .anyMatch(cell -> Row.isSameColumn(cell.strip(), keyColumn))) {
        return dialect;
      }
    }
    throw new IOException(
        String.format(
            Locale.ROOT,
            "line %d: expected a header with a column '%s', delimited by %s; see --key-column and --delimiter",
            1 + text.lines().takeWhile(String::isBlank).count(),
            keyColumn,
            candidates.stream()
                .map(candidate -> candidate == '\t' ? "a tab" : "'" + candidate + "'")
                .collect(Collectors.joining(" or "))));
  }

  private List<String> readHeader(String text) {
    try {
      List<String> cells = new CellReader(new StringReader(text), this).readCells();
      return cells == null ? List.of() : cells;
    } catch (IOException invalidInThisDialect) {
      return List.of();
    }
  }
}
