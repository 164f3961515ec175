package io.lineal.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class TimerAlignmentTest {
  @Test
  void delayIsNearThePeriodAndEndsOnAStep() {
    for (long nowNanos = -1000; nowNanos < 1000; nowNanos++) {
      long delayNanos = TimerAlignment.computeDelayNanos(nowNanos, 500);
      assertThat(delayNanos).isBetween(450L, 550L);
      assertThat((nowNanos + delayNanos) % 100).isZero();
    }
  }
}
