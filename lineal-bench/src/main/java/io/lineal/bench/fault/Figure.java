package io.lineal.bench.fault;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** One measured value, with the bounds that the product promises for it, if any. */
public record Figure(String name, double value, @Nullable Double min, @Nullable Double max) {
  static Figure create(String name, double value) {
    return new Figure(name, value, null, null);
  }

  static Figure createWithMin(String name, double value, double min) {
    return new Figure(name, value, min, null);
  }

  static Figure createWithMax(String name, double value, double max) {
    return new Figure(name, value, null, max);
  }

  boolean isWithinBounds() {
    return (min == null || value >= min) && (max == null || value <= max);
  }

  String formatLine() {
    return String.format(Locale.ROOT, "%-56s %,16.1f", name, value)
        + (min == null ? "" : String.format(Locale.ROOT, "  at least %,.0f", min))
        + (max == null ? "" : String.format(Locale.ROOT, "  at most %,.0f", max))
        + (isWithinBounds() ? "" : "  MISSED");
  }
}
