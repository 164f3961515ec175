package io.lineal.server.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.lineal.core.message.ClockReading;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class NodeExpiryClockTest {
  @Test
  void followsTheLastTrustedTimeInsteadOfTheWallClock() {
    NodeExpiryClock clock = new NodeExpiryClock();
    long trustedMillis = System.currentTimeMillis() - Duration.ofDays(1).toMillis();

    clock.publishTime(trustedMillis);
    clock.publishTime(ClockReading.UNKNOWN);

    assertThat(clock.getMillis()).isCloseTo(trustedMillis, within(60_000L));
  }
}
