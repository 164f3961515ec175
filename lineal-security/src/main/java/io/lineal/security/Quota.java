package io.lineal.security;

import java.util.Arrays;
import java.util.Locale;

/**
 * What an identity may use of each storage node.
 *
 * @param maxReadsPerSecond counts records, or is {@link #UNLIMITED}
 * @param maxWritesPerSecond the same for writes
 */
public record Quota(int maxReadsPerSecond, int maxWritesPerSecond, Priority priority) {
  public static final int UNLIMITED = 0;
  public static final Quota DEFAULT = new Quota(UNLIMITED, UNLIMITED, Priority.NORMAL);

  private static final int MAX_RATE = 100_000_000;

  /** O8: busy identities share a shard's time in proportion to their weights. */
  public enum Priority {
    LOW(0.25),
    NORMAL(1),
    HIGH(4);

    private final double weight;

    Priority(double weight) {
      this.weight = weight;
    }

    public static Priority parse(String text) {
      return Arrays.stream(values())
          .filter(priority -> priority.name().equalsIgnoreCase(text))
          .findFirst()
          .orElseThrow(
              () ->
                  new IllegalArgumentException(
                      "unknown priority '%s'; expected one of %s"
                          .formatted(text, Arrays.toString(values()))));
    }

    public double getWeight() {
      return weight;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Refuses 0, by which an operator could mean either no request or no limit. */
  public static int parseRate(String text) {
    if (!text.matches("[1-9][0-9]{0,8}") || Integer.parseInt(text) > MAX_RATE) {
      throw new IllegalArgumentException(
          "expected a rate from 1 to %s per second, but found '%s'; omit it for no limit"
              .formatted(MAX_RATE, text));
    }
    return Integer.parseInt(text);
  }
}
