package io.lineal.core.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class DelayMeterTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long INTERVAL_NANOS = 50 * MILLISECOND;

  // The sender's clock overflows during each test.
  private long sentNanos = Long.MAX_VALUE - INTERVAL_NANOS;
  private long localNanos;
  private final DelayMeter meter = new DelayMeter(sentNanos, localNanos);

  @Test
  void reportsDelayOfTwoConsecutiveStatuses() {
    addSample(80 * MILLISECOND);
    assertThat(meter.getStandingDelayNanos()).isZero();

    addSample(60 * MILLISECOND);
    assertThat(meter.getStandingDelayNanos()).isCloseTo(60 * MILLISECOND, within(MILLISECOND));

    addSample(0);
    assertThat(meter.getStandingDelayNanos()).isZero();
  }

  @Test
  void adoptsShorterTransitTime() {
    addSample(-30 * MILLISECOND);
    addSample(0);
    addSample(0);

    assertThat(meter.getStandingDelayNanos()).isCloseTo(30 * MILLISECOND, within(MILLISECOND));
  }

  @Test
  void ignoresClockDrift() {
    for (int index = 0; index < 100_000; index++) {
      localNanos += INTERVAL_NANOS / 2000;
      addSample(0);
    }

    assertThat(meter.getStandingDelayNanos()).isZero();
  }

  private void addSample(long delayNanos) {
    sentNanos += INTERVAL_NANOS;
    localNanos += INTERVAL_NANOS;
    meter.addSample(sentNanos, localNanos + delayNanos);
  }
}
