package io.lineal.check.history;

import io.lineal.check.history.Response.Outcome;
import java.util.List;
import java.util.Locale;

/**
 * One Redis hash command, or its equivalent in another interface. Unlike a {@link Call}, it reports
 * no version.
 *
 * @param words the command's name, its key and its other arguments
 * @param reply an array as {@code [a, b]}, a null as {@link #NIL}, or the cause of a failure
 */
public record HashCall(
    int site, List<String> words, long startNanos, long endNanos, Outcome outcome, String reply) {
  public static final String NIL = "nil";

  public String getKey() {
    return words.get(1);
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "[%.4f s, %.4f s] site %d: %s -> %s %s",
        startNanos / 1e9,
        endNanos / 1e9,
        site,
        String.join(" ", words),
        outcome,
        reply);
  }
}
