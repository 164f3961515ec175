package io.lineal.cli;

import static io.lineal.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommandErrorsTest {
  private static final int BASE_PORT = 15_000;

  @TempDir Path directory;

  @Test
  void everyCommandHasHelp() {
    for (String command : Lineal.createCommandLine().getSubcommands().keySet()) {
      assertThat(runCommand(command, "--help").assertSuccess().output())
          .contains("Usage: lineal " + command);
    }
  }

  @Test
  void usageErrorsExitWithTwo() {
    runCommand().assertFailure(2, "Missing required subcommand");
    runCommand("cluster", "start").assertFailure(2, "--directory");
    runCommand("cluster", "link", "-d", directory, "a", "b", "--delay", "30")
        .assertFailure(2, "expected a duration");
  }

  @Test
  void invalidOptionsCreateNoCluster() {
    runCommand("cluster", "start", "-d", directory, "--set", "storage.cache=1GB")
        .assertFailure(1, "unknown setting 'storage.cache'");
    runCommand("cluster", "start", "-d", directory, "--queue-nodes", 2)
        .assertFailure(1, "2 queue nodes");
    runCommand("cluster", "status", "-d", directory).assertFailure(1, "holds no cluster");
  }

  @Test
  void namesAPortInUseAndStartsNothing() throws IOException {
    int port = BASE_PORT + 101;
    try (var _ = new ServerSocket(port, 0, InetAddress.getLoopbackAddress())) {
      runCommand("cluster", "start", "-d", directory, "--sites", 2, "--base-port", BASE_PORT)
          .assertFailure(1, "us-east-storage-1 cannot listen on port " + port);
    }
    assertThat(directory.resolve("logs")).doesNotExist();
    assertThat(directory.resolve("cluster.toml")).doesNotExist();
  }

  @Test
  void serverRefusesACacheAboveTheMemoryLimit() throws IOException {
    Path file = directory.resolve("lineal.toml");
    LocalCluster.planConfig(ClusterOptions.forTemporaryDirectory(), directory).write(file);

    runCommand(
            "server",
            "--config",
            file,
            "--node",
            "us-west-storage-1",
            "--set",
            "storage.cache_size=100000GiB")
        .assertFailure(1, "do not fit in this machine's or container's memory");
  }

  @Test
  void serverNamesTheLineOfAWrongSetting() throws IOException {
    Path file =
        Files.writeString(directory.resolve("lineal.toml"), "name = \"a\"\npartitons = 4\n");
    String[] arguments = {"server", "--config", file.toString(), "--node", "a"};

    assertThat(JvmOptionsPrinter.selectOptions(arguments)).isNotEmpty();
    runCommand((Object[]) arguments).assertFailure(1, file + ":2: unknown key 'partitons'");
  }
}
