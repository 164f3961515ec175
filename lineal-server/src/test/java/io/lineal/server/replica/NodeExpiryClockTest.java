package io.lineal.server.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.lineal.core.message.ClockReading;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class NodeExpiryClockTest {
  @Test
  void followsTheLastConfirmedTimeInsteadOfTheWallClock() {
    NodeExpiryClock clock = new NodeExpiryClock();
    long confirmedMillis = System.currentTimeMillis() - Duration.ofDays(1).toMillis();

    clock.publishTime(confirmedMillis);
    clock.publishTime(ClockReading.UNKNOWN);

    assertThat(clock.getMillis()).isCloseTo(confirmedMillis, within(60_000L));
  }
}
