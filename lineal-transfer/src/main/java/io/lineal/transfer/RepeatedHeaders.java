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
   * Returns true if {@code cells} are a header with other columns, or another order. Their key is
   * the key's name, or else another name, and they have the key's name and most of the others.
   */
  boolean isDifferentHeader(List<String> cells) {
    int keyIndex =
        IntStream.range(0, header.size())
            .filter(index -> isName(header.get(index), keyColumn))
            .findFirst()
            .orElseThrow();
    if (cells.size() != header.size() || isSameHeader(cells)) {
      return false;
    }
    String key = cells.get(keyIndex);
    return isName(key, keyColumn)
        || (header.stream().anyMatch(name -> isName(key, name))
            && hasName(cells, keyColumn)
            && 2 * header.stream().filter(name -> hasName(cells, name)).count() > header.size());
  }

  static boolean hasName(List<String> cells, String name) {
    return !name.isEmpty() && cells.stream().anyMatch(cell -> isName(cell, name));
  }

  private static boolean isName(String cell, String name) {
    return Row.isSameColumn(cell.replace(TextInput.BYTE_ORDER_MARK, "").strip(), name);
  }
}
