package io.lineal.bench.verify;

import io.lineal.bench.verify.Violations.Kind;
import io.lineal.protocol.Key;
import java.util.BitSet;
import java.util.Locale;

/**
 * Checks the increments of one counter, which starts at 0 and to which each adds 1. A lost
 * increment shows as a repeated value, and a doubled one as a value above the number sent.
 * Thread-safe.
 */
public final class CounterChecker {
  private final Key key;
  private final Violations violations;
  private final BitSet returnedValues = new BitSet();
  private int maxValue;

  public CounterChecker(Key key, Violations violations) {
    this.key = key;
    this.violations = violations;
  }

  /** Registers an increment before it is sent, and returns the lowest value that it may return. */
  public synchronized int registerIncrement() {
    maxValue++;
    return Math.max(returnedValues.length(), 1);
  }

  public synchronized void recordRefusal() {
    maxValue--;
  }

  public synchronized void checkValue(long value, int minValue) {
    if (value < minValue || value > maxValue) {
      violations.addViolation(
          Kind.WRONG_COUNTER_VALUE,
          key,
          String.format(
              Locale.ROOT,
              "an increment returned %d; expected %d to %d",
              value,
              minValue,
              maxValue));
    } else if (returnedValues.get((int) value)) {
      violations.addViolation(Kind.WRONG_COUNTER_VALUE, key, "two increments returned " + value);
    } else {
      returnedValues.set((int) value);
    }
  }
}
