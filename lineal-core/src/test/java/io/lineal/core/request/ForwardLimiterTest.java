package io.lineal.core.request;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** O7: 300 requests and a probe are sent at time 0, and the probe is not answered. */
class ForwardLimiterTest {
  private static final long TICK_NANOS = Duration.ofMillis(50).toNanos();
  private static final long ROUND_TRIP_NANOS = 3 * TICK_NANOS;

  private final ForwardLimiter limiter = new ForwardLimiter(0);
  private long nowNanos;

  @BeforeEach
  void sendRequests() {
    for (int index = 0; index < 300; index++) {
      var _ = limiter.recordAttempt();
    }
    assertThat(limiter.startProbe(0)).isPositive();
  }

  @Test
  void silenceOfTheLinkIsNoQueueDelay() {
    for (int index = 0; index < 20; index++) {
      nowNanos += TICK_NANOS;
      limiter.tick(nowNanos, /* statusNanos= */ 0, ROUND_TRIP_NANOS);
    }

    receiveStatuses(/* tickCount= */ 4);
    assertThat(limiter.hasCapacity(nowNanos)).isTrue();

    receiveStatuses(/* tickCount= */ 10);
    assertThat(limiter.hasCapacity(nowNanos)).isFalse();
  }

  private void receiveStatuses(int tickCount) {
    for (int index = 0; index < tickCount; index++) {
      nowNanos += TICK_NANOS;
      limiter.tick(nowNanos, nowNanos, ROUND_TRIP_NANOS);
    }
  }
}
