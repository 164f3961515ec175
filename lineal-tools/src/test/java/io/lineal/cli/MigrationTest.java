package io.lineal.cli;

import static io.lineal.cli.CommandResult.runAt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.backup.Restore;
import io.lineal.backup.RestorePoint;
import io.lineal.client.LinealClient;
import io.lineal.client.Write;
import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.Settings;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.tools.SiteClients;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The second passes of an import and of a restore. */
final class MigrationTest {
  private static final ClusterOptions OPTIONS =
      ClusterOptions.forTemporaryDirectory()
          .withSiteCount(1)
          .withPartitionCount(2)
          .withStorageNodeCount(1)
          .withQueueNodeCount(1);

  @TempDir private Path directory;

  @Test
  void overwriteReplacesOnlyRecordsThatNoClientHasWritten() throws IOException {
    List<String> keys =
        List.of("kept", "moved", "updated", "deleted", "expiring", "created", "new");
    try (LocalCluster cluster = LocalCluster.start(OPTIONS.withSiteCount(2))) {
      runAt(cluster, "import", writeRows(keys.subList(0, 5), "first")).assertSuccess();
      runAt(cluster, "move", "moved", "us-east").assertSuccess();
      runAt(cluster, "set", "updated", "other=client").assertSuccess();
      runAt(cluster, "delete", "deleted").assertSuccess();
      runAt(cluster, "set", "expiring", "pass=first", "--ttl", "1h").assertSuccess();
      runAt(cluster, "set", "created", "pass=client").assertSuccess();

      for (String pass : List.of("second", "third")) {
        runAt(cluster, "import", writeRows(keys, pass), "--overwrite").assertSuccess();
        runAt(cluster, "import", writeRows(keys, "ignored")).assertSuccess();

        assertThat(readRecords(cluster, keys))
            .extracting(fields -> fields.get("pass"))
            .containsExactly(pass, pass, "first", null, "first", "client", pass);
      }

      checkOverwriteOfExpiredRecord(cluster);
      CommandResult.runCommand(
              "site", "drain", "--site", "us-west", "--directory", cluster.getDirectory())
          .assertSuccess();
      runAt(cluster, "import", writeRows(List.of("late"), "drained")).assertSuccess();
      assertThat(readRecords(cluster, List.of("late"))).containsExactly(Map.of("pass", "drained"));
      checkRowsOfDrainedSite(cluster);
    }
  }

  @Test
  void closedRestoreTakesLaterIncrements() throws IOException {
    Path backup = directory.resolve("backup");
    List<String> keys = List.of("kept", "updated", "deleted", "recreated", "churned", "new");
    try (LocalCluster old = LocalCluster.start(OPTIONS);
        LocalCluster restored =
            LocalCluster.start(
                OPTIONS.withPartitionCount(3).withSetting(Settings.GENERATION, "1"))) {
      runAt(old, "import", writeRows(keys.subList(0, 5), "first")).assertSuccess();
      runAt(old, "delete", "recreated").assertSuccess();
      runAt(old, "backup", backup).assertSuccess();
      runAt(restored, "restore", backup, "--keep-closed").assertSuccess();

      runAt(old, "set", "updated", "a=1", "b=1").assertSuccess();
      runAt(old, "set", "updated", "c=1", "--remove", "a").assertSuccess();
      runAt(old, "delete", "deleted").assertSuccess();
      runAt(old, "set", "recreated", "a=1").assertSuccess();
      runAt(old, "backup", backup).assertSuccess();
      interruptNextPass(restored, backup);

      runAt(old, "set", "updated", "b=2").assertSuccess();
      runAt(old, "set", "new", "a=1").assertSuccess();
      replaceFieldsRepeatedly(old, Key.of("churned"));
      runAt(old, "backup", backup).assertSuccess();
      runAt(restored, "restore", backup, "--resume").assertFailure(1, "increment 000002");
      runAt(restored, "restore", backup, "--resume", "--keep-closed", "--increment", 2)
          .assertSuccess();
      runAt(restored, "restore", backup, "--resume", "--increment", 1)
          .assertFailure(1, "already has increment 2");
      runAt(restored, "get", "kept").assertFailure(1, "has not finished");

      // The last pass reads only its own increment.
      Files.delete(backup.resolve("000001/partition-0000.events.zst"));
      runAt(restored, "restore", backup, "--resume").assertSuccess();

      assertThat(readRecords(restored, keys)).isEqualTo(readRecords(old, keys));
      runAt(restored, "restore", backup, "--resume").assertFailure(1, "has finished");
    }
  }

  private void checkRowsOfDrainedSite(LocalCluster cluster) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("drained.csv"),
            "key,master_site,pass\nnamed,us-west,1\nunnamed,,2\n");
    runAt(cluster, "import", file, "--site", "us-east", "--master-site", "us-west").assertSuccess();
    assertThat(readRecords(cluster, List.of("named", "unnamed")))
        .containsExactly(Map.of("pass", "1"), Map.of("pass", "2"));
  }

  /** The read waits for the delete of the expired record. */
  private void checkOverwriteOfExpiredRecord(LocalCluster cluster) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("expired.csv"),
            "key,pass,lineal_expires_at\nsession,first,2020-01-01T00:00:00Z\n");
    runAt(cluster, "import", file).assertSuccess();
    assertThat(runAt(cluster, "get", "session", "--consistency", "latest", "--json").output())
        .containsPattern("\"version\" *: *2");

    runAt(cluster, "import", writeRows(List.of("session"), "second"), "--overwrite")
        .assertSuccess();

    assertThat(readRecords(cluster, List.of("session"))).containsExactly(Map.of("pass", "second"));
  }

  private void interruptNextPass(LocalCluster cluster, Path backup) throws IOException {
    try (LinealClient client = connectClient(cluster)) {
      Restore restore =
          new Restore(
              client,
              RestorePoint.select(backup, null),
              _ -> {
                throw new CancellationException();
              });
      assertThatThrownBy(
              () -> restore.restoreRecords(directory, /* resume= */ true, /* keepClosed= */ true))
          .isInstanceOf(CancellationException.class);
    }
  }

  /** Sets and removes more fields than one write can name. */
  private static void replaceFieldsRepeatedly(LocalCluster cluster, Key key) throws IOException {
    try (LinealClient client = connectClient(cluster)) {
      Map<String, String> previous = Map.of("pass", "first");
      for (int first = 0; first < 1200; first += 400) {
        Map<String, String> fields =
            IntStream.range(first, first + 400)
                .boxed()
                .collect(Collectors.toMap(index -> "f" + index, _ -> "1"));
        client
            .writeAsync(
                key, Write.update(fields, previous.keySet()).withTimeout(Limits.MAX_TIMEOUT))
            .join();
        previous = fields;
      }
    }
  }

  private Path writeRows(List<String> keys, String pass) throws IOException {
    return Files.write(
        directory.resolve("rows.jsonl"),
        keys.stream().map(key -> "{\"key\":\"%s\",\"pass\":\"%s\"}".formatted(key, pass)).toList());
  }

  private static List<Map<String, String>> readRecords(LocalCluster cluster, List<String> keys)
      throws IOException {
    try (LinealClient client = connectClient(cluster)) {
      return keys.stream().map(key -> client.get(key).toMap()).toList();
    }
  }

  private static LinealClient connectClient(LocalCluster cluster) throws IOException {
    return SiteClients.connectClient(cluster.getConfig().sites().getFirst());
  }
}
