package io.lineal.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class WindowLimitTest {
  private final WindowLimit limit = new WindowLimit();

  @Test
  void limitStaysBetweenItsMinimumAndItsMaximum() {
    assertThat(limit.getWriteCount()).isEqualTo(WindowLimit.MIN_WRITE_COUNT);

    finishWrites(1_000_000, /* wasSlow= */ false, 0);
    assertThat(limit.getWriteCount()).isEqualTo(WindowLimit.MAX_WRITE_COUNT);

    finishWrites(100, /* wasSlow= */ true, 0);
    assertThat(limit.getWriteCount()).isEqualTo(WindowLimit.MIN_WRITE_COUNT);
  }

  @Test
  void slowWritesOfOneWindowHalveTheLimitOnce() {
    finishWrites(1_000_000, /* wasSlow= */ false, 0);

    finishWrites(8001, /* wasSlow= */ true, 8000);
    assertThat(limit.getWriteCount()).isEqualTo(WindowLimit.MAX_WRITE_COUNT / 2);

    finishWrites(1, /* wasSlow= */ true, 4000);
    assertThat(limit.getWriteCount()).isEqualTo(WindowLimit.MAX_WRITE_COUNT / 4);
  }

  private void finishWrites(int count, boolean wasSlow, int pendingCount) {
    for (int i = 0; i < count; i++) {
      limit.onWriteFinished(wasSlow, pendingCount);
    }
  }
}
