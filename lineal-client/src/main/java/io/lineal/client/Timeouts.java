package io.lineal.client;

import io.lineal.protocol.Limits;
import java.time.Duration;

/** Validates timeouts. */
final class Timeouts {
  private Timeouts() {}

  static Duration checkRange(Duration timeout) {
    if (timeout.compareTo(Duration.ZERO) <= 0 || timeout.compareTo(Limits.MAX_TIMEOUT) > 0) {
      throw new IllegalArgumentException(
          "timeout is %d ms; expected more than 0 and at most %d ms"
              .formatted(timeout.toMillis(), Limits.MAX_TIMEOUT.toMillis()));
    }
    return timeout;
  }
}
