package io.lineal.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CongestionWindowTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long ROUND_TRIP_NANOS = 80 * MILLISECOND;
  private static final long INTERVAL_NANOS = 150 * MILLISECOND;
  private static final int PARTITION_COUNT = 4;

  private long nowNanos;
  private final CongestionWindow window = new CongestionWindow(() -> nowNanos, PARTITION_COUNT);

  @BeforeEach
  void measureIdleRoundTrip() {
    completeProbe(0);
    completeInterval();
    window.reset();
  }

  @ParameterizedTest
  @CsvSource({"0, 4", "20, 4", "26, 3", "39, 2", "40, 1"})
  void slowStartStepFollowsTheQueueDelay(int queueMillis, long expectedFactor) {
    long initialBytes = window.getBytes();
    fillWindow();
    completeProbe(queueMillis * MILLISECOND);
    assertThat(window.getBytes() / initialBytes).isEqualTo(expectedFactor);
  }

  @Test
  void probeAheadOfTheBurstCausesNoGrowth() {
    fillWindow();
    completeProbe(0);
    long grownBytes = window.getBytes();

    long sentNanos = nowNanos;
    nowNanos += MILLISECOND;
    fillWindow();
    nowNanos += ROUND_TRIP_NANOS;
    window.addSample(sentNanos, ROUND_TRIP_NANOS);
    completeInterval();

    assertThat(window.getBytes()).isEqualTo(grownBytes);
  }

  @Test
  void windowThatLostMessagesOccupyDoesNotGrow() {
    long initialBytes = window.getBytes();
    window.markFull();
    completeProbe(0);
    completeInterval();
    assertThat(window.getBytes()).isEqualTo(initialBytes);
  }

  @Test
  void congestionEndsSlowStartUntilTheNextReset() {
    completeProbe(200 * MILLISECOND);
    completeInterval();
    nowNanos += 200 * MILLISECOND;
    long reducedBytes = window.getBytes();
    fillWindow();
    completeProbe(0);
    assertThat(window.getBytes()).isEqualTo(reducedBytes);

    window.reset();
    long initialBytes = window.getBytes();
    fillWindow();
    completeProbe(0);
    assertThat(window.getBytes() / initialBytes).isEqualTo(4);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "60, false", "200, false"})
  void servedPagesRaiseTheWindowUnlessTheyQueue(int queueMillis, boolean expectedRaised) {
    int pageBytes = 3 << 20;
    window.recordServedPage(pageBytes);
    completeProbe(queueMillis * MILLISECOND);
    completeInterval();
    assertThat(window.getBytes() > pageBytes / 2).isEqualTo(expectedRaised);
    assertThat(window.getBytes()).isLessThanOrEqualTo(pageBytes);
  }

  private void fillWindow() {
    window.markUsed();
    window.markFull();
  }

  private void completeProbe(long queueNanos) {
    long sentNanos = nowNanos;
    nowNanos += ROUND_TRIP_NANOS + queueNanos;
    window.addSample(sentNanos, ROUND_TRIP_NANOS + queueNanos);
  }

  private void completeInterval() {
    nowNanos += INTERVAL_NANOS;
    window.tick();
  }
}
