package io.lineal.transfer;

import java.util.List;
import java.util.stream.IntStream;

/** Recognizes the header of a further file that was appended to the one with {@code header}. */
record RepeatedHeaders(List<String> header, String keyColumn) {
  /** Returns true if {@code cells} are the header's names, in its order. */
  boolean isSameHeader(List<String> cells) {
    return cells.size() == header.size()
        && IntStream.range(0, cells.size())
            .allMatch(index -> isName(cells.get(index), header.get(index)));
  }

  /**
   * Returns true if {@code cells} are a header with other columns, or another order: they have the
   * key's name and most of the others, and a name where a row has its key.
   */
  boolean isDifferentHeader(List<String> cells) {
    int keyIndex =
        IntStream.range(0, header.size())
            .filter(index -> isName(header.get(index), keyColumn))
            .findFirst()
            .orElseThrow();
    return cells.size() == header.size()
        && header.stream().anyMatch(name -> isName(cells.get(keyIndex), name))
        && hasName(cells, keyColumn)
        && 2 * header.stream().filter(name -> hasName(cells, name)).count() > header.size()
        && !isSameHeader(cells);
  }

  private static boolean hasName(List<String> cells, String name) {
    return !name.isEmpty() && cells.stream().anyMatch(cell -> isName(cell, name));
  }

  private static boolean isName(String cell, String name) {
    return Row.isSameColumn(cell.replace(TextInput.BYTE_ORDER_MARK, "").strip(), name);
  }
}
