package io.lineal.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class AppendPauseTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long COMMIT_NANOS = MILLISECOND;

  private final AppendPause pause = new AppendPause(Duration.ofMillis(8));

  @Test
  void loneWriterNeverWaits() {
    for (int entry = 0; entry < 100; entry++) {
      pause.recordRequest(entry * COMMIT_NANOS);
      pause.recordEntry(1);
      assertThat(pause.getNanos()).isZero();
    }
  }

  @Test
  void writersThatReturnTogetherEndALongPause() {
    pause.recordRequest(0);
    pause.recordRequest(8 * MILLISECOND);
    pause.recordEntry(2);
    assertThat(pause.getNanos()).isEqualTo(8 * MILLISECOND);

    for (int entry = 1; entry <= 10; entry++) {
      pause.recordRequest(entry * 10L * MILLISECOND);
      pause.recordRequest(entry * 10L * MILLISECOND + 50_000);
      pause.recordEntry(2);
    }

    assertThat(pause.getNanos()).isLessThan(MILLISECOND);
  }

  @Test
  void independentRequestsShareEntries() {
    assertThat(simulateRequestsPerEntry(600)).isGreaterThan(3.5);
  }

  @Test
  void rareRequestsDoNotWait() {
    assertThat(simulateRequestsPerEntry(30)).isLessThan(1.01);
  }

  /** Requests arrive at random, and an entry is sealed after the pause and the previous commit. */
  private double simulateRequestsPerEntry(double requestsPerSecond) {
    Random random = new Random(1);
    int requestCount = 0;
    int entryCount = 10_000;
    long arrivalNanos = 0;
    long sealNanos = 0;
    for (int entry = 0; entry < entryCount; entry++) {
      sealNanos = Math.max(arrivalNanos, sealNanos + Math.max(pause.getNanos(), COMMIT_NANOS));
      int itemCount = 0;
      for (; arrivalNanos <= sealNanos; itemCount++) {
        pause.recordRequest(arrivalNanos);
        arrivalNanos += (long) (random.nextExponential() * 1e9 / requestsPerSecond);
      }
      pause.recordEntry(itemCount);
      requestCount += itemCount;
    }
    return (double) requestCount / entryCount;
  }
}
