package io.lineal.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Field names that a user has separated by commas. A name may contain commas too, so {@code a,b}
 * lists {@code a}, {@code b} and {@code a,b}, and only a record can tell which of them exist.
 */
public final class FieldNameList {
  /** The list between two commas, with one character for each byte. */
  private final String text;

  private final Set<String> parts;
  private final List<Integer> commaIndexes = new ArrayList<>();

  public FieldNameList(byte[] list) {
    String names = new String(list, ISO_8859_1);
    text = "," + names + ",";
    parts = new HashSet<>(List.of(names.split(",", -1)));
    for (int index = 0; index >= 0; index = text.indexOf(',', index + 1)) {
      commaIndexes.add(index);
    }
  }

  /** Returns the names of those {@code fields} that are in this list. */
  public List<byte[]> findNames(FieldCursor fields) {
    List<byte[]> names = new ArrayList<>();
    while (fields.next()) {
      byte[] name = fields.copyName();
      if (containsName(new String(name, ISO_8859_1))) {
        names.add(name);
      }
    }
    return names;
  }

  private boolean containsName(String name) {
    if (name.indexOf(',') < 0) {
      return parts.contains(name);
    }
    String delimitedName = "," + name + ",";
    return commaIndexes.stream().anyMatch(index -> text.startsWith(delimitedName, index));
  }
}
