package io.lineal.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lineal.queue.net.ThreadScheduling;
import io.lineal.server.process.JvmOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessTableTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final ProcessSpec IDLE_NODE = createSpec("node", IdleProgram.class);

  @TempDir Path root;

  /** Stands in for a node. */
  static final class IdleProgram {
    private IdleProgram() {}

    public static void main(String[] arguments) throws InterruptedException {
      Thread.sleep(TIMEOUT.multipliedBy(2));
    }
  }

  /** Owns a temporary cluster of one idle node, in the directory that it is given. */
  static final class OwnerProgram {
    private OwnerProgram() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
      ClusterDirectory directory = ClusterDirectory.create(Path.of(arguments[0]));
      ProcessTable processes = new ProcessTable(directory);
      Watchdog.start(directory, processes, true);
      processes.startProcess(IDLE_NODE);
      IdleProgram.main(arguments);
    }
  }

  @Test
  void findsAndKillsOnlyTheProcessesOfItsDirectory() throws IOException {
    ClusterDirectory directory = ClusterDirectory.create(root.resolve("with space"));
    ProcessTable starter = new ProcessTable(directory);
    ProcessTable neighbor = new ProcessTable(ClusterDirectory.create(root.resolve("with space 2")));
    try {
      starter.startProcess(IDLE_NODE);
      neighbor.startProcess(IDLE_NODE);
      ProcessTable attached = new ProcessTable(directory);
      await().atMost(TIMEOUT).until(() -> attached.findProcess("node").isPresent());
      assertThat(attached.findProcess("node")).isEqualTo(starter.findProcess("node"));

      attached.close();

      assertThat(attached.findProcesses()).isEmpty();
      assertThat(neighbor.findProcess("node")).isPresent();
      assertThatThrownBy(() -> attached.startProcess(IDLE_NODE)).hasMessageEndingWith("is closed");
    } finally {
      starter.close();
      neighbor.close();
    }
  }

  @Test
  void aFrozenNodeDoesNotSurviveSigkillOfItsOwner() throws IOException {
    ClusterDirectory directory = ClusterDirectory.create(root.resolve("owned"));
    ProcessTable processes = new ProcessTable(directory);
    Process owner =
        JavaCommand.createBuilder(
                List.of(),
                ThreadScheduling.getProcessCpus(),
                JvmOptions.forWatchdog(),
                List.of(OwnerProgram.class.getName(), directory.root().toString()))
            .start();
    try {
      ProcessHandle node =
          await()
              .atMost(TIMEOUT)
              .until(() -> processes.findProcess("node"), found -> found.isPresent())
              .orElseThrow();
      processes.sendSignal(node, "STOP");

      owner.destroyForcibly();

      await().atMost(TIMEOUT).untilAsserted(() -> assertThat(directory.root()).doesNotExist());
      assertThat(ProcessStatistics.hasExited(node)).isTrue();
    } finally {
      owner.destroyForcibly();
      processes.close();
    }
  }

  private static ProcessSpec createSpec(String name, Class<?> mainClass) {
    return new ProcessSpec(
        name,
        ProcessRole.STORAGE,
        List.of(),
        ThreadScheduling.getProcessCpus(),
        JvmOptions.forWatchdog(),
        List.of(mainClass.getName()));
  }
}
