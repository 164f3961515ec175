package io.lineal.frontend.service;

import static java.util.Objects.requireNonNullElse;

import io.lineal.client.RefusedException;
import io.lineal.client.Write;
import io.lineal.protocol.Limits;
import io.lineal.protocol.Status;
import java.time.Duration;

/**
 * What an HTTP or Redis caller adds to a write so that a delay is harmless (T2).
 *
 * @param unixMillis the time after which this attempt must not be applied
 */
public record WriteDeadline(long unixMillis) {
  /** A later deadline is a mistake in its unit or in the caller's clock. */
  private static final long MAX_REMAINING_MILLIS = 5000;

  public WriteDeadline {
    Limits.checkRange("the deadline", unixMillis, 0, Long.MAX_VALUE);
  }

  Write applyTo(Write write, long nowMillis) {
    long remainingMillis = unixMillis - nowMillis;
    if (remainingMillis > MAX_REMAINING_MILLIS) {
      throw new IllegalArgumentException(
          "the deadline is "
              + remainingMillis
              + " ms ahead of the node's clock; expected at most "
              + MAX_REMAINING_MILLIS);
    }
    if (remainingMillis <= 0) {
      throw new RefusedException(Status.DEADLINE_EXCEEDED);
    }
    long timeoutMillis = requireNonNullElse(write.getTimeout(), Limits.DEFAULT_TIMEOUT).toMillis();
    return write.withTimeout(Duration.ofMillis(Math.min(remainingMillis, timeoutMillis)));
  }
}
