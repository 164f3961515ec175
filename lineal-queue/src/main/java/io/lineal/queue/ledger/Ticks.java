package io.lineal.queue.ledger;

import java.time.Duration;

/**
 * Timeouts count timer ticks, so that a pause of this process is not taken for a node's silence.
 */
final class Ticks {
  static final Duration INTERVAL = Duration.ofMillis(100);

  private Ticks() {}

  static long of(Duration duration) {
    return duration.toMillis() / INTERVAL.toMillis();
  }
}
