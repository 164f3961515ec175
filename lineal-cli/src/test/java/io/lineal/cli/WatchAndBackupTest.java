package io.lineal.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.NodeConfig;
import io.lineal.config.Settings;
import io.lineal.protocol.Generations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** The watch, backup and restore commands on two sites, whose histories hold only 1 MiB. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class WatchAndBackupTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String PARTIAL_LINE = "{\"type\":\"repl";
  private static final ClusterOptions OPTIONS =
      ClusterOptions.forTemporaryDirectory()
          .withStorageNodeCount(1)
          .withQueueNodeCount(1)
          .withSetting(Settings.HISTORY_SIZE, "1MiB");

  private final LocalCluster cluster =
      LocalCluster.start(OPTIONS.withSiteCount(2).withPartitionCount(2));
  @TempDir private Path directory;

  WatchAndBackupTest() throws IOException {}

  @AfterAll
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void killedWatchResumesAtAnotherSiteFromTheOriginsLog() throws Exception {
    Path positionFile = directory.resolve("position");
    Process first = startWatch("first", "--position-file", positionFile);
    try {
      await().atMost(TIMEOUT).until(() -> Files.exists(positionFile));
    } finally {
      first.destroyForcibly().waitFor();
    }
    runUntilSuccess(cluster, "set", "watched", "a=1", "b=2", "--if-absent");
    runUntilSuccess(cluster, "set", "watched", "c=3", "--remove", "a", "--if-version", 1);
    runUntilSuccess(cluster, "delete", "watched");
    for (int index = 0; index < 12; index++) {
      runUntilSuccess(cluster, "set", "{watched}" + index, "filler=" + "x".repeat(100_000));
    }

    Files.writeString(directory.resolve("second"), PARTIAL_LINE);
    List<JsonNode> events =
        runWatch("second", "--position-file", positionFile, "--site", "us-east").stream()
            .filter(event -> event.path("key").asText().equals("watched"))
            .toList();

    assertThat(events)
        .extracting(
            event ->
                Stream.of("type", "version", "fields", "removed", "snapshot")
                    .map(event::path)
                    .toList()
                    .toString())
        .containsExactly(
            "[\"replace\", 1, {\"a\":\"1\",\"b\":\"2\"}, , false]",
            "[\"update\", 2, {\"c\":\"3\"}, [\"a\"], false]",
            "[\"delete\", 3, {}, , false]");
    assertThat(runWatch("third", "--position-file", positionFile)).isEmpty();
  }

  @Test
  void watchRefusesDamagedPosition() throws IOException {
    runAt(
            cluster,
            "watch",
            "--position-file",
            Files.writeString(directory.resolve("position"), "AQID"))
        .assertFailure(1, "invalid feed position");
  }

  @Test
  void restoreHasTheRecordsOfItsTimeAndReusesNoVersion() throws IOException {
    Path backup = directory.resolve("backup");
    runUntilSuccess(cluster, "set", "user", "name=Ada");
    runUntilSuccess(cluster, "set", "erased", "name=Eve");
    runUntilSuccess(cluster, "delete", "erased");
    runUntilSuccess(cluster, "backup", backup);
    runUntilSuccess(cluster, "set", "user", "email=ada@example.com", "--site", "us-east");
    JsonNode before =
        runUntilSuccess(cluster, "get", "user", "--consistency", "latest").parseJson();
    Instant time = Instant.now();
    await().until(() -> Instant.now().isAfter(time.plusMillis(1)));
    runUntilSuccess(cluster, "delete", "user");
    runUntilSuccess(cluster, "set", "later", "name=Bob");
    assertThat(
            runUntilSuccess(cluster, "backup", backup, "--site", "us-east")
                .parseJson()
                .path("full")
                .asBoolean())
        .isFalse();
    runAt(cluster, "restore", backup).assertFailure(1, "the cluster has records");

    try (LocalCluster restored =
        LocalCluster.start(OPTIONS.withSiteCount(1).withSetting(Settings.GENERATION, "1"))) {
      runAt(restored, "restore", backup, "--time", Instant.EPOCH).assertFailure(1, "it covers");
      Path marker = Files.writeString(backup.resolve("restored-into-generation-1"), "");
      runAt(restored, "restore", backup).assertFailure(1, "restore.generation=2");
      Files.delete(marker);
      runUntilSuccess(restored, "set", "user", "name=Smoke", "--if-version", 0);
      runUntilSuccess(restored, "delete", "user");
      runAt(restored, "restore", backup, "--time", time).assertSuccess();
      checkRestoredRecords(restored, before);
      runAt(restored, "restore", backup, "--time", time, "--resume")
          .assertFailure(1, "has finished");

      // An interrupted restore leaves only the first line.
      Files.write(marker, Files.readAllLines(marker).subList(0, 1));
      runAt(restored, "restore", backup, "--resume").assertFailure(1, "cannot resume");
      runAt(restored, "restore", backup, "--time", time, "--resume").assertSuccess();
      checkRestoredUser(restored, before);
      assertThat(runAt(restored, "get", "erased").exitCode()).isNotZero();

      runAt(restored, "backup", backup).assertFailure(1, "the backup of another cluster");
      checkSuccessorOfTheSameName(restored);
    }
  }

  /** The smoke test took the key's first two versions. */
  private void checkRestoredUser(LocalCluster restored, JsonNode before) throws IOException {
    JsonNode after = runUntilSuccess(restored, "get", "user").parseJson();
    assertThat(after.path("fields")).isEqualTo(before.path("fields"));
    assertThat(after.path("version").asLong()).isEqualTo(Generations.getVersionBase(1) + 3);
  }

  private void checkRestoredRecords(LocalCluster restored, JsonNode before) throws IOException {
    checkRestoredUser(restored, before);
    assertThat(runAt(restored, "get", "erased").output()).contains("1000000000002");
    assertThat(runUntilSuccess(restored, "set", "later", "a=1", "--if-version", 0).output())
        .contains("1000000000001");
    assertThat(
            runAt(restored, "set", "user", "a=1", "--if-version", before.path("version")).output())
        .contains("condition_failed");
    runAt(restored, "get", "user", "--session", before.path("session").asText())
        .assertFailure(2, "another cluster");
  }

  /** Creates {@code original} again on empty disks, with the same name, generation and ports. */
  private void checkSuccessorOfTheSameName(LocalCluster original) throws IOException {
    Path backup = directory.resolve("second-backup");
    runUntilSuccess(original, "backup", backup);
    String token = runUntilSuccess(original, "get", "user").parseJson().path("session").asText();
    List<String> names = original.getConfig().getNodes().stream().map(NodeConfig::name).toList();
    original.killNode(names.toArray(String[]::new));
    for (String name : names) {
      original.wipeNode(name);
    }
    for (String name : names) {
      original.startNode(name);
    }
    original.waitUntilReady(LocalCluster.START_TIMEOUT);

    runAt(original, "get", "user", "--session", token).assertFailure(2, "another cluster");
    runAt(original, "backup", backup).assertFailure(1, "the backup of another cluster");
  }

  private List<JsonNode> runWatch(String name, Object... options) throws Exception {
    Process process =
        startWatch(name, Stream.concat(Stream.of(options), Stream.of("--until-current")).toArray());
    try {
      assertThat(process.waitFor(TIMEOUT)).isTrue();
      assertThat(process.exitValue())
          .as(Files.readString(directory.resolve(name + ".errors")))
          .isZero();
    } finally {
      process.destroyForcibly();
    }
    List<JsonNode> events = new ArrayList<>();
    for (String line : Files.readAllLines(directory.resolve(name))) {
      if (!line.equals(PARTIAL_LINE)) {
        events.add(new ObjectMapper().readTree(line));
      }
    }
    return events;
  }

  /** Runs in a process of its own, and appends its standard output to the file {@code name}. */
  private Process startWatch(String name, Object... options) throws IOException {
    Stream<Object> command =
        Stream.of(
            Path.of(System.getProperty("java.home"), "bin", "java"),
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            Lineal.class.getName(),
            "watch",
            "--timeout",
            "10s",
            "--directory",
            cluster.getDirectory());
    return new ProcessBuilder(
            Stream.concat(command, Stream.of(options)).map(String::valueOf).toList())
        .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve(name).toFile()))
        .redirectError(directory.resolve(name + ".errors").toFile())
        .start();
  }

  /** A loaded machine can make a site seem unreachable, which refuses a request for a moment. */
  private static CommandResult runUntilSuccess(LocalCluster target, Object... arguments) {
    return await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .until(
            () -> runAt(target, arguments),
            result -> result.exitCode() == 0 || result.output().contains("condition_failed"));
  }

  private static CommandResult runAt(LocalCluster target, Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of(arguments),
                Stream.of("--directory", target.getDirectory(), "--timeout", "10s", "--json"))
            .toArray());
  }
}
