package io.lineal.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CopyStepSizeTest {
  private static List<Integer> listStepSizes(Duration syncTime, long bytesPerSecond) {
    CopyStepSize size = new CopyStepSize();
    List<Integer> sizes = new ArrayList<>();
    for (int step = 0; step < 30; step++) {
      int bytes = size.getBytes();
      sizes.add(bytes);
      size.recordStep(bytes, syncTime.toNanos() + bytes * 1_000_000_000L / bytesPerSecond);
    }
    return sizes;
  }

  @Test
  void staysSmallOnADiskWithLittleBandwidth() {
    assertThat(listStepSizes(Duration.ofMillis(1), 1 << 20)).allMatch(bytes -> bytes <= 256 << 10);
  }

  @Test
  void growsOnADiskThatIsOnlySlowToSync() {
    assertThat(listStepSizes(Duration.ofMillis(400), 100 << 20)).endsWith(2 << 20, 2 << 20);
  }
}
