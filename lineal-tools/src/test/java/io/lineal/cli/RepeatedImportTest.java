package io.lineal.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.client.LinealClient;
import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.Settings;
import io.lineal.tools.SiteClients;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An import that is repeated after its keys were deleted and purged. */
final class RepeatedImportTest {
  private static final ClusterOptions OPTIONS =
      ClusterOptions.forTemporaryDirectory()
          .withSiteCount(1)
          .withPartitionCount(1)
          .withStorageNodeCount(1)
          .withQueueNodeCount(1)
          .withSetting(Settings.FEED_RETENTION, "15s")
          .withSetting(Settings.TOMBSTONE_RETENTION, "15s");
  private static final List<String> KEYS = List.of("complete", "partial", "slow");

  private final CompletableFuture<Boolean> purge = new CompletableFuture<>();
  @TempDir private Path directory;

  @AfterEach
  void releasePausedImports() {
    purge.complete(false);
  }

  @Test
  void revivesNoPurgedKey() throws IOException {
    Path complete = Files.writeString(directory.resolve("complete.csv"), "key,a\ncomplete,1\n");
    Path partial = Files.writeString(directory.resolve("partial.csv"), "key,a\npartial,1\n,1\n");
    try (LocalCluster cluster = LocalCluster.start(OPTIONS);
        LinealClient client = SiteClients.connectClient(cluster.getConfig().sites().getFirst())) {
      runCommand(cluster, "import", complete).assertSuccess();
      runCommand(cluster, "import", partial).assertFailure(1, "line 3");
      Path slow = Files.writeString(directory.resolve("slow.csv"), "key,a\nTotal,1\nslow,1\n");
      runCommand(cluster, "import", slow).assertSuccess();
      CompletableFuture<CommandResult> slowRepeat = startPausedImport(cluster, "import", slow);
      CompletableFuture<CommandResult> slowOverwrite =
          startPausedImport(cluster, "import", slow, "--overwrite");
      runCommand(cluster, "delete", "slow").assertSuccess();
      runCommand(cluster, "delete", "complete").assertSuccess();
      runCommand(cluster, "delete", "partial").assertSuccess();
      await()
          .atMost(Duration.ofMinutes(3))
          .ignoreExceptions()
          .until(() -> KEYS.stream().allMatch(key -> client.get(key).getVersion() == 0));

      purge.complete(true);
      assertThat(slowRepeat.join().assertSuccess().output()).contains("0 imported, 2 skipped");
      slowOverwrite.join().assertFailure(1, "could revive");

      runCommand(cluster, "import", complete, "--key-column", "id")
          .assertFailure(1, "complete.csv");
      assertThat(runCommand(cluster, "import", complete).assertSuccess().output())
          .contains("0 imported, 1 skipped");
      runCommand(cluster, "import", complete, "--overwrite").assertFailure(1, "could revive");
      runCommand(cluster, "import", partial).assertFailure(1, "could revive");
      assertThat(KEYS).noneMatch(key -> client.get(key).isPresent());

      Files.writeString(partial, "key,a\nnew,1\n");
      assertThat(runCommand(cluster, "import", partial).assertSuccess().output())
          .contains("1 imported");
      Files.delete(
          directory.resolve(
              ".complete.csv.import-" + HexFormat.of().toHexDigits(client.awaitClusterId())));
      assertThat(runCommand(cluster, "import", complete).assertSuccess().output())
          .contains("1 imported");
    }
  }

  /** The import blocks in its first message, the warning of the key "Total", until the purge. */
  private CompletableFuture<CommandResult> startPausedImport(
      LocalCluster cluster, Object... arguments) {
    CompletableFuture<Boolean> pause = new CompletableFuture<>();
    StringWriter errors =
        new StringWriter() {
          @Override
          public void flush() {
            pause.complete(true);
            var _ = purge.join();
          }
        };
    CompletableFuture<CommandResult> result =
        CompletableFuture.supplyAsync(
            () -> CommandResult.runWithErrorWriter(errors, addClusterOptions(cluster, arguments)),
            task -> Thread.ofPlatform().start(task));
    var _ = CompletableFuture.anyOf(pause, result).join();
    return result;
  }

  private static CommandResult runCommand(LocalCluster cluster, Object... arguments) {
    return CommandResult.runCommand(addClusterOptions(cluster, arguments));
  }

  private static Object[] addClusterOptions(LocalCluster cluster, Object... arguments) {
    return Stream.concat(
            Stream.of(arguments),
            Stream.of("--directory", cluster.getDirectory(), "--timeout", "10s"))
        .toArray();
  }
}
