package io.lineal.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.FormatLevel;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClockSynchronizationTest {
  @TempDir Path directory;

  private boolean isKernelClockSynchronized;
  private FormatLevel level = FormatLevel.CURRENT;

  @Test
  void hostWithoutATimeDaemonNeverAwaitsOne() throws IOException {
    assertThat(startNode().pollKernel()).isFalse();

    assertThat(startNode().isAwaitingSync()).isFalse();
  }

  @Test
  void hostThatWasSynchronizedAwaitsItsDaemonOnceAfterEachStart() throws IOException {
    isKernelClockSynchronized = true;
    assertThat(startNode().pollKernel()).isTrue();
    assertThat(startNode().isAwaitingSync()).isFalse();
    isKernelClockSynchronized = false;

    ClockSynchronization node = startNode();
    assertThat(node.pollKernel()).isFalse();
    assertThat(node.isAwaitingSync()).isTrue();

    isKernelClockSynchronized = true;
    assertThat(node.pollKernel()).isTrue();
    isKernelClockSynchronized = false;
    assertThat(node.isAwaitingSync()).isFalse();
  }

  @Test
  void storesNothingUntilTheFormatLevelIsCurrent() throws IOException {
    isKernelClockSynchronized = true;
    level = FormatLevel.PREVIOUS;
    ClockSynchronization node = startNode();

    assertThat(node.pollKernel()).isFalse();
    assertThat(directory).isEmptyDirectory();

    level = FormatLevel.CURRENT;
    assertThat(node.pollKernel()).isTrue();
    assertThat(directory).isNotEmptyDirectory();
  }

  private ClockSynchronization startNode() {
    return new ClockSynchronization(
        directory.resolve("marker"), () -> isKernelClockSynchronized, () -> level);
  }
}
