package io.lineal.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.hash.Hashing;
import io.lineal.backup.Restore;
import io.lineal.backup.RestorePoint;
import io.lineal.client.LinealClient;
import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.NodeConfig;
import io.lineal.config.Settings;
import io.lineal.protocol.Generations;
import io.lineal.tools.SiteClients;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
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
    runWhenReachable(cluster, "set", "watched", "a=1", "b=2", "--if-absent");
    runWhenReachable(cluster, "set", "watched", "c=3", "--remove", "a", "--if-version", 1);
    runWhenReachable(cluster, "delete", "watched");
    for (int index = 0; index < 12; index++) {
      runWhenReachable(cluster, "set", "{watched}" + index, "filler=" + "x".repeat(100_000));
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
    runWhenReachable(cluster, "set", "user", "name=Ada");
    runWhenReachable(cluster, "set", "erased", "name=Eve");
    runWhenReachable(cluster, "delete", "erased");
    runWhenReachable(cluster, "backup", backup);
    runWhenReachable(cluster, "set", "user", "email=ada@example.com", "--site", "us-east");
    JsonNode before =
        runWhenReachable(cluster, "get", "user", "--consistency", "latest").parseJson();
    Instant time = Instant.now();
    await().until(() -> Instant.now().isAfter(time.plusMillis(1)));
    runWhenReachable(cluster, "delete", "user");
    runWhenReachable(cluster, "set", "later", "name=Bob");
    assertThat(
            runWhenReachable(cluster, "backup", backup, "--site", "us-east")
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
      runWhenReachable(restored, "set", "user", "name=Smoke", "--if-version", 0);
      runWhenReachable(restored, "delete", "user");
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

  @Test
  void backupEndsAtAPositionAlthoughThePreviousOneWasDatedAnHourAhead() throws IOException {
    Path backup = directory.resolve("backup");
    runWhenReachable(cluster, "backup", backup);
    advanceManifestTimes(backup.resolve("000001"), Duration.ofHours(1));
    List<String> keys = importRecords("after", 5000);

    runAt(cluster, "backup", backup).assertSuccess();

    assertThat(listKeys(backup).containsAll(keys)).isTrue();
    assertThat(runAt(cluster, "backup", backup).parseJson().path("restorable_until").asText())
        .satisfies(until -> assertThat(Instant.parse(until)).isBefore(Instant.now()));
  }

  @Test
  void backupStartsAgainIfAnIncrementThatItNeedsIsDamaged() throws IOException {
    Path backup = directory.resolve("backup");
    List<String> keys = importRecords("damaged", 20);
    runWhenReachable(cluster, "backup", backup);
    runWhenReachable(cluster, "backup", backup);
    Path file = backup.resolve("000001/partition-0001.events.zst");
    byte[] content = Files.readAllBytes(file);
    content[content.length / 2] ^= 1;
    Files.write(file, content);

    CommandResult result = runAt(cluster, "backup", backup);

    assertThat(result.parseJson().path("full").asBoolean()).isTrue();
    assertThat(result.errors()).contains(file + " does not match its checksum");
    assertThat(listKeys(backup)).containsAll(keys);
    assertThat(runAt(cluster, "backup", backup).parseJson().path("full").asBoolean()).isFalse();
  }

  @Test
  void halfRestoredClusterRefusesRequestsAndFailsVerifyUntilTheRestoreIsResumed()
      throws IOException {
    Path backup = directory.resolve("backup");
    List<String> keys = importRecords("half", 200);
    runWhenReachable(cluster, "backup", backup);
    try (LocalCluster restored =
        LocalCluster.start(
            OPTIONS.withSiteCount(2).withPartitionCount(2).withSetting(Settings.GENERATION, "1"))) {
      try (LinealClient client =
          SiteClients.connectClient(restored.getConfig().sites().getFirst())) {
        Restore restore =
            new Restore(
                client,
                RestorePoint.select(backup, null),
                _ -> {
                  throw new CancellationException();
                });
        assertThatThrownBy(
                () ->
                    restore.restoreRecords(directory, /* resume= */ false, /* keepClosed= */ false))
            .isInstanceOf(CancellationException.class);
      }

      String cause = "a restore into this cluster has not finished";
      runAt(restored, "get", keys.getFirst(), "--site", "us-east", "--consistency", "any")
          .assertFailure(1, cause);
      runAt(restored, "set", keys.getFirst(), "a=1").assertFailure(1, cause);
      runAt(restored, "export", directory.resolve("export")).assertFailure(1, cause);
      runAt(restored, "backup", directory.resolve("other")).assertFailure(1, cause);
      runAt(restored, "restore", backup).assertFailure(1, "--resume");
      assertThat(runAt(restored, "site", "status").output()).contains("RESTORING");
      CommandResult verify = runAt(restored, "verify");
      assertThat(verify.exitCode()).isOne();
      assertThat(verify.output()).contains(cause);

      runAt(restored, "restore", backup, "--resume", "--site", "us-east").assertSuccess();

      runAt(restored, "get", keys.getLast(), "--consistency", "latest").assertSuccess();
      runAt(restored, "verify").assertSuccess();
    }
  }

  @Test
  void dividedBackupIsRestoredOnlyFromAllPartsOfOneRunAndCluster() throws IOException {
    Path backup = directory.resolve("backup");
    List<String> keys = new ArrayList<>(importRecords("divided", 20));
    backUpPart(cluster, backup, "1/2", "monday").assertSuccess();
    runAt(cluster, "restore", backup).assertFailure(1, "part-2-of-2 is missing");
    runAt(cluster, "restore", backup.resolve("part-1-of-2")).assertFailure(1, "is one part of");
    runAt(cluster, "backup", backup).assertFailure(1, "pass --part I/2");
    backUpPart(cluster, backup, "1/1", "monday").assertFailure(1, "pass --part I/2");
    backUpPart(cluster, backup, "1/3", "monday").assertFailure(2, "only 2 partitions");
    backUpPart(cluster, backup, "1/2", "monday").assertFailure(1, "give each run a new name");
    backUpPart(cluster, backup, "2/2", "monday").assertSuccess();
    List<String> laterKeys = importRecords("divided-later", 20);
    Instant time = Instant.now();
    assertThat(backUpPart(cluster, backup, "2/2", "tuesday").parseJson().path("full").asText())
        .isEqualTo("false");
    runAt(cluster, "restore", backup).assertFailure(1, "the parts belong to different runs");
    runAt(cluster, "restore", backup, "--run", "tuesday").assertFailure(1, "no intact increment");
    assertThat(listKeys(RestorePoint.select(backup, null, null, "monday")))
        .containsAll(keys)
        .doesNotContainAnyElementsOf(laterKeys);
    backUpPart(cluster, backup, "1/2", "tuesday").assertSuccess();
    keys.addAll(laterKeys);
    assertThat(listKeys(RestorePoint.select(backup, time))).containsAll(keys);

    try (LocalCluster restored =
        LocalCluster.start(
            OPTIONS.withSiteCount(1).withPartitionCount(2).withSetting(Settings.GENERATION, "1"))) {
      runAt(restored, "restore", backup, "--keep-closed").assertFailure(2, "not divided");
      runAt(restored, "restore", backup).assertSuccess();
      runAt(restored, "restore", backup, "--part", "2/2").assertFailure(1, "restored nothing");
      Path other = directory.resolve("other");
      backUpPart(restored, other, "1/2", "tuesday").assertSuccess();
      backUpPart(restored, other, "2/2", "tuesday").assertSuccess();
      assertThat(listKeys(other)).containsAll(keys);

      Files.move(other.resolve("part-2-of-2"), directory.resolve("removed"));
      Path part = Files.move(backup.resolve("part-2-of-2"), other.resolve("part-2-of-2"));
      runAt(restored, "restore", other).assertFailure(1, "the parts belong to different clusters");
      Files.move(part, directory.resolve("foreign"));
      Files.createSymbolicLink(part, other.resolve("part-1-of-2"));
      runAt(restored, "restore", other).assertFailure(1, "belongs to part-1-of-2");
    }
  }

  @Test
  void keyAndPrefixAreRestoredAsNewVersionsWithoutChangingOtherKeys() throws IOException {
    Path backup = directory.resolve("backup");
    for (String key : List.of("team:1", "team:10", "team:2", "team:3", "tea")) {
      runWhenReachable(cluster, "set", key, "a=old");
    }
    runWhenReachable(cluster, "set", "team:4", "a=old", "--ttl", "1h");
    runWhenReachable(cluster, "set", "team:5", "a=old");
    runWhenReachable(cluster, "delete", "team:5");
    runWhenReachable(cluster, "backup", backup);
    JsonNode expiring = readLatest("team:4");
    for (String key : List.of("team:1", "team:10", "team:5", "team:6", "tea")) {
      runWhenReachable(cluster, "set", key, "b=new");
    }
    runWhenReachable(cluster, "delete", "team:2");
    runWhenReachable(cluster, "delete", "team:4");

    runAt(cluster, "restore", backup, "--key", "team:5").assertFailure(1, "has no record");
    runAt(cluster, "restore", backup, "--key", "team:1", "--resume").assertFailure(2, "exclude");
    runAt(cluster, "restore", backup, "--prefix", "").assertFailure(2, "key");
    runWhenReachable(cluster, "restore", backup, "--key", "team:1", "--site", "us-east");
    assertThat(readLatest("team:10").path("fields").has("b")).isTrue();
    JsonNode result = runWhenReachable(cluster, "restore", backup, "--prefix", "team:").parseJson();

    assertThat(result.path("restored_count").asInt()).isEqualTo(3);
    assertThat(result.path("unchanged_count").asInt()).isEqualTo(2);
    for (String key : List.of("team:1", "team:10", "team:2", "team:4")) {
      JsonNode record = readLatest(key);
      assertThat(record.path("fields")).hasToString("{\"a\":\"old\"}");
      assertThat(record.path("version").asInt()).isEqualTo(3);
    }
    assertThat(readLatest("team:4").required("lineal_expires_at"))
        .isEqualTo(expiring.path("lineal_expires_at"));
    for (String key : List.of("team:5", "team:6", "tea")) {
      assertThat(readLatest(key).path("fields").has("b")).isTrue();
    }
  }

  private JsonNode readLatest(String key) throws IOException {
    return runWhenReachable(cluster, "get", key, "--consistency", "latest").parseJson();
  }

  private static CommandResult backUpPart(
      LocalCluster source, Path backup, String part, String run) {
    return runAt(source, "backup", backup, "--part", part, "--run", run);
  }

  private List<String> importRecords(String prefix, int count) throws IOException {
    List<String> keys = IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
    String row = "{\"key\": \"%s\", \"bio\": \"" + "x".repeat(500) + "\"}";
    runWhenReachable(
        cluster,
        "import",
        Files.write(
            directory.resolve("rows.jsonl"),
            keys.stream().map(key -> row.replace("%s", key)).toList()));
    return keys;
  }

  private Set<String> listKeys(Path backup) throws IOException {
    return listKeys(RestorePoint.select(backup, null));
  }

  private Set<String> listKeys(RestorePoint point) throws IOException {
    Set<String> keys = new HashSet<>();
    point.verifyChecksums();
    point.readRecords(directory, record -> keys.add(record.getKey().toString()));
    return keys;
  }

  /** Makes the increment look as if the nodes' clocks had been ahead while it was written. */
  private static void advanceManifestTimes(Path increment, Duration offset) throws IOException {
    Path file = increment.resolve("manifest.json");
    String before = Files.readString(file);
    String after =
        Pattern.compile("(_millis\" : )(\\d+)")
            .matcher(before)
            .replaceAll(
                match -> match.group(1) + (Long.parseLong(match.group(2)) + offset.toMillis()));
    Files.writeString(file, after);
    Path sums = increment.resolve("SHA256SUMS");
    Files.writeString(
        sums, Files.readString(sums).replace(computeHash(before), computeHash(after)));
  }

  private static String computeHash(String text) {
    return Hashing.sha256().hashString(text, UTF_8).toString();
  }

  /** The smoke test took the key's first two versions. */
  private void checkRestoredUser(LocalCluster restored, JsonNode before) throws IOException {
    JsonNode after = runWhenReachable(restored, "get", "user").parseJson();
    assertThat(after.path("fields")).isEqualTo(before.path("fields"));
    assertThat(after.path("version").asLong()).isEqualTo(Generations.getVersionBase(1) + 3);
  }

  private void checkRestoredRecords(LocalCluster restored, JsonNode before) throws IOException {
    checkRestoredUser(restored, before);
    assertThat(runAt(restored, "get", "erased").output()).contains("1000000000001");
    assertThat(runWhenReachable(restored, "set", "later", "a=1", "--if-version", 0).output())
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
    runWhenReachable(original, "backup", backup);
    String token = runWhenReachable(original, "get", "user").parseJson().path("session").asText();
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

  /**
   * Runs a command that must succeed. A loaded machine can make a site seem unreachable for a
   * moment, so the command is repeated after that refusal, and after no other failure.
   */
  private static CommandResult runWhenReachable(LocalCluster target, Object... arguments) {
    return await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .until(
            () -> runAt(target, arguments),
            result -> !result.output().contains("a site that the request needs is unreachable"))
        .assertSuccess();
  }

  private static CommandResult runAt(LocalCluster target, Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of(arguments),
                Stream.of("--directory", target.getDirectory(), "--timeout", "10s", "--json"))
            .toArray());
  }
}
