package io.lineal.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class BurstDetectorTest {
  private final BurstDetector detector = new BurstDetector(0);
  private long nowNanos;
  private long totalCount;

  @Test
  void doubledRateIsABurstUntilItIsTheAverage() {
    assertThat(isInBurstAfter(120, 5000)).isFalse();
    assertThat(isInBurstAfter(1, 10_000)).isTrue();
    assertThat(isInBurstAfter(15, 10_000)).isFalse();
  }

  @Test
  void lowRateAfterIdleTimeIsNoBurst() {
    assertThat(isInBurstAfter(120, 0)).isFalse();
    assertThat(isInBurstAfter(1, 1000)).isFalse();
  }

  @Test
  void queueingIsABurstAtTheAverageRate() {
    assertThat(isInBurstAfter(120, 5000)).isFalse();

    detector.recordQueueing(nowNanos);

    assertThat(detector.isInBurst(nowNanos, totalCount)).isTrue();
    assertThat(isInBurstAfter(1, 5000)).isFalse();
  }

  private boolean isInBurstAfter(int seconds, int rate) {
    boolean inBurst = false;
    for (int sample = 0; sample < 10 * seconds; sample++) {
      nowNanos += 100_000_000;
      totalCount += rate / 10;
      inBurst = detector.isInBurst(nowNanos, totalCount);
    }
    return inBurst;
  }
}
