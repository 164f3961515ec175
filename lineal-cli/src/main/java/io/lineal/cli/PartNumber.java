package io.lineal.cli;

import io.lineal.core.format.LoadPart;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The value of {@code --part I/N}. Its {@code index} starts at 0. */
record PartNumber(int index, int count) {
  private static final Pattern PATTERN = Pattern.compile("(\\d{1,9})/(\\d{1,9})");

  /** Without the option, {@code text} is null, and the load has one part. */
  static PartNumber parse(@Nullable String text) {
    Matcher numbers = PATTERN.matcher(text == null ? "1/1" : text);
    int number = numbers.matches() ? Integer.parseInt(numbers.group(1)) : 0;
    int count = number == 0 ? 0 : Integer.parseInt(numbers.group(2));
    if (number == 0 || number > count || count > LoadPart.MAX_COUNT) {
      throw new IllegalArgumentException(
          "--part is '%s'; expected I/N with I from 1 to N, and N up to %s"
              .formatted(text, LoadPart.MAX_COUNT));
    }
    return new PartNumber(number - 1, count);
  }
}
