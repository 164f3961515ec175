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
    assertThat(runTraffic(16, 100, 50)).isBetween(0.001, 0.01);
  }

  /** Outside the common trials, the client seems to be as fast with cycles as without. */
  @Test
  void isNotMisledByAnotherShardThatThrottlesTheClient() {
    runTraffic(2 * PacingTrial.SECONDS_PER_TRIAL + 1, 100, 50);
    assertThat(runTraffic(PacingTrial.SECONDS_PER_TRIAL - 1, 50, 50)).isZero();
  }

  @Test
  void neverPacesALightLoad() {
    assertThat(runTraffic(16, 3, 3)).isZero();
  }

  @Test
  void followsChangesOfTheTraffic() {
    runTraffic(10, 30, 30);
    runTraffic(2 * PacingTrial.SECONDS_PER_TRIAL, 100, 50);
    assertThat(runTraffic(4, 100, 50)).isLessThan(0.01);
    runTraffic(4 * PacingTrial.SECONDS_PER_TRIAL, 30, 30);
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
