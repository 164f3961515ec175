package io.lineal.transfer;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads rows from a stream, in bounded memory. Error messages never contain field values. */
public interface RowReader {
  /**
   * Returns the next row, or null at the end of the input. Blank rows are skipped.
   *
   * @throws IllegalArgumentException if this row is invalid; the next call reads the next row
   * @throws IOException if reading cannot continue
   */
  @Nullable Row readRow() throws IOException;

  /** Returns the number, from 1, of the line on which the last row read, valid or not, starts. */
  long getLineNumber();

  /** Returns why the valid {@code row} may not be meant as a record, or null. */
  default @Nullable String findWarning(Row row) {
    return null;
  }

  /** Returns false if a header shows that no row has a field from the column {@code name}. */
  default boolean mayHaveField(String name) {
    return true;
  }

  /** Returns true if several rows may start on one line. */
  default boolean mayShareLines() {
    return false;
  }
}
