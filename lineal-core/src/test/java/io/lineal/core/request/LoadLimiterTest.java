package io.lineal.core.request;

import static io.lineal.core.request.LoadLimiter.MAX_WAIT_NANOS;
import static io.lineal.core.request.LoadLimiter.MIN_PENDING_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadLimiterTest {
  private final LoadLimiter limiter = new LoadLimiter();

  @Test
  void admitsABurstWhileLoadsAreFast() {
    assertThat(startLoads(1)).isEqualTo(1);
    limiter.finishLoad(MAX_WAIT_NANOS);
    assertThat(startLoads(10_000)).isEqualTo(10_000);
  }

  @Test
  void admitsOnlyTheMinimumUntilALoadIsFastAgain() {
    startLoads(1);
    limiter.finishLoad(MAX_WAIT_NANOS + 1);
    assertThat(startLoads(10_000)).isEqualTo(MIN_PENDING_COUNT);
    limiter.finishLoad(0);
    assertThat(startLoads(10_000)).isEqualTo(10_000);
  }

  /** Returns how many of {@code count} loads are admitted. */
  private long startLoads(int count) {
    return IntStream.range(0, count).filter(_ -> limiter.tryStartLoad()).count();
  }
}
