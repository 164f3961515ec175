package io.lineal.cli;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class ServerLifecycleTest {
  /** Nothing reads the child's standard error, so its log blocks as one on a hung disk does. */
  @Test
  void blockedLogAndHungCloseStopNeitherTheProcessNorItsExit()
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                HungNode.class.getName())
            .start();
    try {
      assertThat(process.inputReader().readLine()).isEqualTo("running");
      process.toHandle().destroy();

      assertThat(process.waitFor(30, SECONDS)).isTrue();
    } finally {
      process.destroyForcibly();
    }
  }

  /** Logs more than a pipe holds, and never finishes closing. */
  static final class HungNode {
    private HungNode() {}

    static void main(String[] arguments) {
      Runnable blockForever = new Semaphore(0)::acquireUninterruptibly;
      ServerLifecycle.closeAtExit(blockForever, Duration.ZERO);
      for (int index = 0; index < 20_000; index++) {
        LoggerFactory.getLogger(HungNode.class).warn("Message {}", index);
      }
      System.out.println("running");
      blockForever.run();
    }
  }
}
