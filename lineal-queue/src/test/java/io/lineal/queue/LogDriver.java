package io.lineal.queue;

import java.util.function.BooleanSupplier;

/** Makes the test's thread the owner thread of a log. */
public interface LogDriver {
  /** Runs the log's callbacks until {@code condition} holds, or throws after a timeout. */
  void runUntil(BooleanSupplier condition);
}
