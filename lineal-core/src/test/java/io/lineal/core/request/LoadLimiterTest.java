package io.lineal.core.request;

import static io.lineal.core.request.LoadLimiter.MAX_BURST_COUNT;
import static io.lineal.core.request.LoadLimiter.MAX_WAIT_NANOS;
import static io.lineal.core.request.LoadLimiter.MIN_PENDING_COUNT;
import static io.lineal.core.request.LoadLimiter.OVERLOAD_HOLD_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Limits;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadLimiterTest {
  private final LoadLimiter limiter = new LoadLimiter();
  private long nowNanos;

  @Test
  void admitsABurstWhileLoadsAreFast() {
    assertThat(startLoads(1)).isEqualTo(1);
    limiter.finishLoad(MAX_WAIT_NANOS);
    assertThat(startLoads(10_000)).isEqualTo(10_000);
  }

  @Test
  void admitsOneBurstWhileLoadsAreSlow() {
    startLoads(1);
    finishSlowLoads(1);
    assertThat(startLoads(10_000)).isEqualTo(MAX_BURST_COUNT);
  }

  @Test
  void admitsOnlyTheMinimumDuringAnOverloadUntilALoadIsFastAgain() {
    startOverload();
    assertThat(startLoads(10_000)).isEqualTo(MIN_PENDING_COUNT);
    limiter.finishLoad(0);
    assertThat(startLoads(10_000)).isEqualTo(10_000);
  }

  @Test
  void admitsAnotherBurstOnlyAfterAPeriodWithoutRefusals() {
    startOverload();
    for (int round = 0; round < 3; round++) {
      nowNanos += OVERLOAD_HOLD_NANOS - 1;
      assertThat(startLoads(10_000)).isEqualTo(MIN_PENDING_COUNT);
      finishSlowLoads(MIN_PENDING_COUNT);
    }
    nowNanos += OVERLOAD_HOLD_NANOS;
    assertThat(startLoads(10_000)).isEqualTo(MAX_BURST_COUNT);
  }

  @Test
  void refusesOnlyTheLoadsOfABurstThatWouldMissTheirDeadline() {
    startLoads(MIN_PENDING_COUNT + 1);
    finishSlowLoads(1);
    assertThat(limiter.tryStartLoad(nowNanos, nowNanos + MAX_WAIT_NANOS)).isFalse();
    assertThat(startLoads(1)).isEqualTo(1);
  }

  private void startOverload() {
    startLoads(1);
    finishSlowLoads(1);
    finishSlowLoads(startLoads(MAX_BURST_COUNT + 1));
  }

  private void finishSlowLoads(long count) {
    for (int index = 0; index < count; index++) {
      limiter.finishLoad(MAX_WAIT_NANOS + 1);
    }
  }

  /** Returns how many of {@code count} loads are admitted. */
  private long startLoads(int count) {
    long deadlineNanos = nowNanos + Limits.DEFAULT_TIMEOUT.toNanos();
    return IntStream.range(0, count)
        .filter(_ -> limiter.tryStartLoad(nowNanos, deadlineNanos))
        .count();
  }
}
