package io.lineal.simulator;

import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;

/** A broken property, or a call by the core that an interface's contract forbids. */
final class Violation extends AssertionError {
  private static final long serialVersionUID = 1;

  private final String property;

  @FormatMethod
  Violation(String property, @FormatString String format, Object... arguments) {
    super(property + ": " + format.formatted(arguments));
    this.property = property;
  }

  @FormatMethod
  static void require(
      boolean condition, String property, @FormatString String format, Object... arguments) {
    if (!condition) {
      throw new Violation(property, format, arguments);
    }
  }

  String getProperty() {
    return property;
  }
}
