package io.lineal.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class OutageTimerTest {
  private final OutageTimer timer = new OutageTimer();

  @Test
  void countsAttemptsThatTakeTheLongestTimeoutUntilAReset() {
    for (int attempt = 0; attempt < 20; attempt++) {
      Duration elapsed = Limits.MAX_TIMEOUT.multipliedBy(attempt);
      assertThat(timer.addFailure(elapsed.toNanos())).isEqualTo(elapsed);
    }

    timer.reset();

    assertThat(timer.addFailure(Duration.ofHours(1).toNanos())).isZero();
  }

  @Test
  void pauseBetweenTwoFailuresCountsAsOneAttempt() {
    timer.addFailure(0);

    assertThat(timer.addFailure(Duration.ofHours(1).toNanos())).hasSeconds(11);
  }
}
