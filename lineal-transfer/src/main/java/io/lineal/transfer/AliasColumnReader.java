package io.lineal.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Adds an alias to each row for the value of each chosen column, which also stays a field. */
public final class AliasColumnReader implements RowReader {
  private final RowReader source;
  private final List<Column> columns;
  private final Set<Column> reportedColumns = new HashSet<>();

  /** A row's alias is {@code prefix} followed by its value in the column {@code name}. */
  public record Column(String name, String prefix) {
    /** Parses {@code NAME=PREFIX}, or {@code NAME}, whose prefix is the name and a colon. */
    public static Column parse(String text) {
      int separatorIndex = text.indexOf('=');
      return separatorIndex < 0
          ? new Column(text, text + ":")
          : new Column(text.substring(0, separatorIndex), text.substring(separatorIndex + 1));
    }

    private @Nullable String findValue(Row row) {
      for (Map.Entry<String, String> field : row.fields().entrySet()) {
        if (Row.isSameColumn(field.getKey(), name)) {
          String value = new String(row.encoding().decode(field.getValue(), "an alias"), UTF_8);
          return value.isEmpty() ? null : value;
        }
      }
      return null;
    }
  }

  /** Throws {@link IOException} if {@code source} has a header, and that lacks a column. */
  public AliasColumnReader(RowReader source, List<Column> columns) throws IOException {
    this.source = source;
    this.columns = columns;
    for (Column column : columns) {
      if (!source.mayHaveField(column.name())) {
        throw new IOException(
            "the header has no column '" + column.name() + "' that is a field, for --alias-column");
      }
    }
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    Row row = source.readRow();
    if (row == null) {
      return null;
    }
    List<String> aliases = new ArrayList<>(row.aliases());
    for (Column column : columns) {
      String value = column.findValue(row);
      if (value != null && !Row.isTrimmed(value)) {
        throw new IllegalArgumentException(
            "the alias in column '%s' starts or ends with a space or another invisible character"
                .formatted(column.name()));
      }
      if (value != null) {
        aliases.add(column.prefix() + value);
      }
    }
    return row.withAliases(aliases);
  }

  /** JSON has no header, so only this warning shows a misspelled column. */
  @Override
  public @Nullable String findWarning(Row row) {
    for (Column column : columns) {
      if (!reportedColumns.contains(column) && column.findValue(row) == null) {
        reportedColumns.add(column);
        return "the row has no value for '%s', so it gets no alias from it; further such rows are not reported"
            .formatted(column.name());
      }
    }
    return source.findWarning(row);
  }

  @Override
  public long getLineNumber() {
    return source.getLineNumber();
  }

  @Override
  public boolean mayShareLines() {
    return source.mayShareLines();
  }
}
