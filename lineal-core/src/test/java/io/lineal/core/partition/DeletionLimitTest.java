package io.lineal.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class DeletionLimitTest {
  private static final long TRUE_MILLIS = 1_800_000_000_000L;
  private static final long BEHIND_MILLIS = TRUE_MILLIS - 300_000;

  private final DeletionLimit limit = new DeletionLimit();

  @Test
  void provisionalLimitStartsAgainAtTheTrustedClock() {
    limit.startAt(BEHIND_MILLIS, /* isTrusted= */ false, /* uptimeMillis= */ 5000);

    limit.follow(TRUE_MILLIS, /* isTrusted= */ true, /* uptimeMillis= */ 6000);

    assertThat(limit.getStoredMillis()).isEqualTo(TRUE_MILLIS);
  }

  @Test
  void storedLimitDoesNotJumpToTheTrustedClock() {
    limit.raiseTo(BEHIND_MILLIS, /* uptimeMillis= */ 5000);

    limit.follow(TRUE_MILLIS, /* isTrusted= */ true, /* uptimeMillis= */ 6000);

    assertThat(limit.getStoredMillis()).isEqualTo(BEHIND_MILLIS + 2000);
  }
}
