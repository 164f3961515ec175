package io.lineal.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Each pass takes a millisecond, and has a number of frames that depends on the decision. */
final class PacingTrialTest {
  private final PacingTrial trial = new PacingTrial();
  private long wallMillis = 1_000_000;

  @Test
  void keepsCyclesThatDoNotLowerTheRate() {
    runTraffic(2, 30, 30);
    assertThat(runTraffic(16, 30, 30)).isBetween(0.99, 0.999);
  }

  @Test
  void onlyTriesCyclesThatThrottleTheClients() {
    assertThat(runTraffic(16, 100, 50)).isBetween(0.01, 0.04);
  }

  @Test
  void neverPacesALightLoad() {
    assertThat(runTraffic(16, 3, 3)).isZero();
  }

  @Test
  void followsChangesOfTheTraffic() {
    runTraffic(10, 30, 30);
    runTraffic(PacingTrial.SECONDS_PER_PACED_TRIAL, 100, 50);
    assertThat(runTraffic(4, 100, 50)).isLessThan(0.04);
    runTraffic(5, 30, 30);
    assertThat(runTraffic(4, 30, 30)).isGreaterThan(0.99);
    runTraffic(1, 1, 1);
    assertThat(runTraffic(4, 1, 1)).isZero();
  }

  /** Returns the fraction of the passes that were paced. */
  private double runTraffic(int seconds, int unpacedFrameCount, int pacedFrameCount) {
    int pacedPassCount = 0;
    for (int pass = 0; pass < 1000 * seconds; pass++) {
      boolean paced = trial.startPass(wallMillis++);
      pacedPassCount += paced ? 1 : 0;
      for (int frame = 0; frame < (paced ? pacedFrameCount : unpacedFrameCount); frame++) {
        trial.countFrame();
      }
    }
    return pacedPassCount / (1000.0 * seconds);
  }
}
