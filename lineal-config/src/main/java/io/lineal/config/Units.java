package io.lineal.config;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses and formats durations ("4ms", "1.5 s") and sizes ("512MB", "6 GiB"). */
public final class Units {
  public static final long KIB = 1L << 10;
  public static final long MIB = 1L << 20;
  public static final long GIB = 1L << 30;

  private static final Pattern QUANTITY =
      Pattern.compile("(\\d{1,19}(?:\\.\\d{1,19})?|\\.\\d{1,19})\\s*([a-z]*)");
  private static final String DURATION_EXAMPLE = "a duration such as 300ms, 1.5s or 10min";
  private static final String SIZE_EXAMPLE = "a size such as 512MB or 1.5GB";
  private static final String[] SIZE_SUFFIXES = {"B", "KiB", "MiB", "GiB", "TiB"};

  private Units() {}

  /** A number other than 0 needs a unit, because milliseconds and seconds are both plausible. */
  public static Duration parseDuration(String text) {
    if (text.strip().equals("0")) {
      return Duration.ZERO;
    }
    Matcher quantity = matchQuantity(text, DURATION_EXAMPLE);
    long unitNanos =
        switch (quantity.group(2)) {
          case "ns" -> 1L;
          case "us" -> 1_000L;
          case "ms", "millisecond", "milliseconds" -> 1_000_000L;
          case "s", "sec", "secs", "second", "seconds" -> 1_000_000_000L;
          case "m", "min", "mins", "minute", "minutes" -> 60_000_000_000L;
          case "h", "hour", "hours" -> 3_600_000_000_000L;
          default -> throw createMismatch(text, DURATION_EXAMPLE);
        };
    return Duration.ofNanos(scaleQuantity(quantity, unitNanos));
  }

  /** Returns bytes. Every unit is a power of 1,024, as in JVM options. */
  public static long parseSize(String text) {
    Matcher quantity = matchQuantity(text, SIZE_EXAMPLE);
    long unitBytes =
        switch (quantity.group(2)) {
          case "", "b", "byte", "bytes" -> 1;
          case "k", "kb", "ki", "kib" -> KIB;
          case "m", "mb", "mi", "mib" -> MIB;
          case "g", "gb", "gi", "gib" -> GIB;
          case "t", "tb", "ti", "tib" -> KIB * GIB;
          default -> throw createMismatch(text, SIZE_EXAMPLE);
        };
    return scaleQuantity(quantity, unitBytes);
  }

  public static int parseInteger(String text) {
    try {
      return Integer.parseInt(text.strip());
    } catch (NumberFormatException e) {
      throw new ConfigException("expected a 32-bit integer, but found '%s'".formatted(text), e);
    }
  }

  public static boolean parseBoolean(String text) {
    return switch (text.strip().toLowerCase(Locale.ROOT)) {
      case "true" -> true;
      case "false" -> false;
      default ->
          throw new ConfigException("expected true or false, but found '%s'".formatted(text));
    };
  }

  /** Returns text that {@link #parseDuration} reads back exactly. */
  public static String formatDuration(Duration duration) {
    boolean wholeSeconds = duration.toNanosPart() == 0;
    return wholeSeconds
        ? duration.toSeconds() + "s"
        : BigDecimal.valueOf(duration.toNanos(), 6).stripTrailingZeros().toPlainString() + "ms";
  }

  /** Returns text that {@link #parseSize} reads back exactly. */
  public static String formatSize(long bytes) {
    int exponent =
        bytes == 0 ? 0 : Math.min(Long.numberOfTrailingZeros(bytes) / 10, SIZE_SUFFIXES.length - 1);
    return (bytes >> (10 * exponent)) + SIZE_SUFFIXES[exponent];
  }

  private static Matcher matchQuantity(String text, String expected) {
    Matcher quantity = QUANTITY.matcher(text.strip().toLowerCase(Locale.ROOT).replace("_", ""));
    if (!quantity.matches()) {
      throw createMismatch(text, expected);
    }
    return quantity;
  }

  private static long scaleQuantity(Matcher quantity, long factor) {
    BigDecimal value = new BigDecimal(quantity.group(1)).multiply(BigDecimal.valueOf(factor));
    if (value.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) > 0) {
      throw new ConfigException("'%s' is too large".formatted(quantity.group()));
    }
    return value.longValue();
  }

  private static ConfigException createMismatch(String text, String expected) {
    return new ConfigException("expected %s, but found '%s'".formatted(expected, text));
  }
}
