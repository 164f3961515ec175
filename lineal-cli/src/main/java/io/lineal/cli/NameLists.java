package io.lineal.cli;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Splits the options that list field names or key prefixes, which may contain commas. */
final class NameLists {
  static final String DESCRIPTION = "Write a comma within one as \\,.";

  private static final Pattern SEPARATOR = Pattern.compile("(?<!\\\\),");

  private NameLists() {}

  /** Keeps empty names. Picocli would split "," into no element, which restricts nothing. */
  static List<String> splitLists(List<String> lists) {
    return lists.stream()
        .flatMap(list -> Stream.of(SEPARATOR.split(list, -1)))
        .map(name -> name.replace("\\,", ","))
        .toList();
  }
}
