package io.lineal.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.protocol.FieldCursor;
import java.util.Arrays;
import java.util.List;

/** The fields that an identity may read and change. The others are hidden. */
final class FieldScope {
  private final byte[][] allowedNames;
  private final byte[][] excludedNames;

  /** An empty {@code allowedFields} allows every field that is not excluded. */
  FieldScope(List<String> allowedFields, List<String> excludedFields) {
    allowedNames = sortNames(allowedFields);
    excludedNames = sortNames(excludedFields);
  }

  /** Names with a control character are reserved for Lineal's own fields. */
  static String checkAllowedName(String field) {
    if (field.chars().anyMatch(Character::isISOControl)) {
      throw new IllegalArgumentException("an allowed field has a control character");
    }
    return checkName("allowed", field);
  }

  static String checkExcludedName(String field) {
    return checkName("excluded", field);
  }

  /** "a, b" would otherwise exclude " b", and leave b readable. */
  private static String checkName(String kind, String field) {
    if (field.isEmpty() || !field.equals(field.strip())) {
      throw new IllegalArgumentException(
          "%s field '%s' is empty, or starts or ends with white space".formatted(kind, field));
    }
    return field;
  }

  boolean isLimited() {
    return allowedNames.length > 0 || excludedNames.length > 0;
  }

  boolean contains(FieldCursor field) {
    return (allowedNames.length == 0 || hasName(allowedNames, field))
        && !hasName(excludedNames, field);
  }

  private static boolean hasName(byte[][] sortedNames, FieldCursor field) {
    int lowIndex = 0;
    int highIndex = sortedNames.length - 1;
    while (lowIndex <= highIndex) {
      int index = (lowIndex + highIndex) >>> 1;
      int order = field.compareName(sortedNames[index], 0, sortedNames[index].length);
      if (order == 0) {
        return true;
      } else if (order > 0) {
        lowIndex = index + 1;
      } else {
        highIndex = index - 1;
      }
    }
    return false;
  }

  private static byte[][] sortNames(List<String> names) {
    return names.stream()
        .map(name -> name.getBytes(UTF_8))
        .sorted(Arrays::compareUnsigned)
        .toArray(byte[][]::new);
  }
}
