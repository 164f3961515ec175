package io.lineal.cli;

import static io.lineal.cli.CommandResult.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lineal.cli.ReleaseFixture.RecordState;
import io.lineal.client.ChangeBatch;
import io.lineal.client.ChangeEvent;
import io.lineal.client.ChangeFeed;
import io.lineal.client.FeedPosition;
import io.lineal.client.LinealClient;
import io.lineal.client.LinealException;
import io.lineal.client.ReadOptions;
import io.lineal.client.Session;
import io.lineal.client.Write;
import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.Address;
import io.lineal.config.ClusterConfig;
import io.lineal.config.NodeConfig;
import io.lineal.config.Settings;
import io.lineal.protocol.Key;
import io.lineal.tools.SiteClients;
import java.io.File;
import java.io.IOException;
import java.net.DatagramSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/**
 * Starts this build on the directories of release 0.1.0: two sites with checkpoints, trimmed logs,
 * log tails, and writes that the other site has not imported. The tests that write run last.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class UpgradeTest {
  /** The fixture's ZooKeeper records hold its ports. */
  private static final Address FIRST_ADDRESS = new Address("127.0.0.1", 17_800);

  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final long FIRST_RESTORED_VERSION = 1_000_000_000_001L;

  private Path directory;
  private ReleaseFixture fixture;
  private DatagramSocket portReservation;
  private LocalCluster cluster;
  private List<LinealClient> clients = List.of();

  String getRelease() {
    return "0.1.0";
  }

  @BeforeAll
  void upgradeCluster(@TempDir Path temporaryDirectory) throws IOException, InterruptedException {
    directory = temporaryDirectory;
    fixture = ReleaseFixture.extractInto(directory, getRelease());
    // Another checkout on this machine may be running this test.
    portReservation =
        await()
            .atMost(Duration.ofMinutes(10))
            .ignoreExceptions()
            .until(() -> new DatagramSocket(FIRST_ADDRESS.toSocketAddress()), Objects::nonNull);
    if (getRelease().equals("0.1.0")) {
      convertStores(directory.resolve("cluster/cluster.toml"));
    }
    cluster =
        LocalCluster.start(
            new ClusterOptions(
                directory.resolve("cluster"),
                /* owned= */ true,
                null,
                null,
                null,
                null,
                null,
                null,
                Map.of(),
                /* secure= */ false));
    clients = cluster.getConfig().sites().stream().map(SiteClients::connectClient).toList();
  }

  /** Also checks that each node refuses to start before the conversion, and changes no file. */
  private static void convertStores(Path configFile) throws IOException {
    for (NodeConfig node : ClusterConfig.read(configFile, false).getStorageNodes()) {
      Map<Path, Object> changeTimes = readChangeTimes(node.dataDirectory());
      runCommand("server", "--config", configFile, "--node", node.name())
          .assertFailure(1, "lineal convert-stores --config FILE --node " + node.name());
      assertThat(readChangeTimes(node.dataDirectory())).isEqualTo(changeTimes);

      runCommand("convert-stores", "--config", configFile, "--node", node.name()).assertSuccess();
    }
  }

  private static Map<Path, Object> readChangeTimes(Path directory) throws IOException {
    Map<Path, Object> changeTimes = new TreeMap<>();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.toList()) {
        changeTimes.put(file, Files.getAttribute(file, "unix:ctime"));
      }
    }
    return changeTimes;
  }

  @AfterAll
  void removeCluster() throws IOException {
    clients.forEach(LinealClient::close);
    if (cluster != null) {
      cluster.close();
    }
    portReservation.close();
  }

  @Test
  @Order(1)
  void sessionTokenSeesItsLastWriteAtTheOtherSite() {
    checkSessionToken();
  }

  private void checkSessionToken() {
    RecordState expected =
        Objects.requireNonNull(fixture.getFinalRecords().get(fixture.sessionKey()));
    Session session = clients.getLast().restoreSession(fixture.sessionToken());

    assertThat(session.getToken().getVersion(Key.of(expected.key()))).isEqualTo(expected.version());
    assertThat(RecordState.of(session.get(expected.key()))).isEqualTo(expected);
  }

  @Test
  @Order(2)
  void everyReplicaHasEveryRecord() {
    checkFinalRecords();
  }

  private void checkFinalRecords() {
    checkReplicas(fixture.getFinalRecords().values());
    runCommand("verify", "--directory", cluster.getDirectory()).assertSuccess();
  }

  @Test
  @Order(3)
  void nodeDirectoriesBecomePrivate() throws IOException {
    for (NodeConfig node : cluster.getConfig().getNodes()) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(node.dataDirectory())))
          .isEqualTo("rwx------");
    }
  }

  /** Once the fixture is older than {@code feed.retention_time}, the feed may skip. */
  @Test
  @Order(4)
  void feedContinuesFromItsPosition() throws IOException, InterruptedException {
    checkFeedPosition();
  }

  private void checkFeedPosition() throws IOException, InterruptedException {
    String position = Files.readString(directory.resolve("feed.position")).strip();
    ChangeFeed feed = ChangeFeed.open(clients.getLast(), FeedPosition.parse(position));
    Map<String, RecordState> records = fixture.getSavedRecords();
    Map<String, RecordState> expected = fixture.getFinalRecords();
    boolean hasSkipped = false;
    long startNanos = System.nanoTime();
    while (!records.equals(expected) && System.nanoTime() - startNanos < TIMEOUT.toNanos()) {
      ChangeBatch batch = feed.nextBatch();
      hasSkipped |= batch.hasSkipped();
      for (ChangeEvent event : batch.getEvents()) {
        RecordState previous = records.get(event.getKey().toString());
        if (!hasSkipped) {
          assertThat(event.getVersion()).isEqualTo(previous == null ? 1 : previous.version() + 1);
        }
        records.put(event.getKey().toString(), applyEvent(event, previous));
      }
    }
    assertThat(records.values()).containsExactlyElementsOf(expected.values());
  }

  @Test
  @Order(5)
  void exportResumesFromItsCheckpoint() throws IOException {
    Path file = directory.resolve("export.jsonl");
    runCommand("export", "--directory", cluster.getDirectory(), file, "--resume").assertSuccess();

    ObjectMapper json = new ObjectMapper();
    List<String> keys = new ArrayList<>();
    Map<String, RecordState> expected = fixture.getFinalRecords();
    for (String line : Files.readAllLines(file)) {
      JsonNode row = json.readTree(line);
      keys.add(row.path("key").asText());
      assertThat(expected.get(keys.getLast()))
          .extracting(record -> json.<JsonNode>valueToTree(record.fields()))
          .isEqualTo(row.path("fields"));
    }
    assertThat(keys)
        .containsExactlyInAnyOrderElementsOf(
            expected.values().stream()
                .filter(RecordState::isPresent)
                .map(RecordState::key)
                .toList());
  }

  @Test
  @Order(6)
  void backupIsRestoredAndContinued() throws IOException {
    checkRestore(1, fixture.getSavedRecords().values());
    assertThat(
            runCommand("backup", "--directory", cluster.getDirectory(), directory.resolve("backup"))
                .assertSuccess()
                .output())
        .contains("000003")
        .doesNotContain("full");
    checkRestore(2, fixture.getFinalRecords().values());
  }

  @Test
  @Order(7)
  void finalizationKeepsRecordsTokensAndFeedPositions() throws IOException, InterruptedException {
    assertThat(
            runCommand("upgrade", "status", "--directory", cluster.getDirectory())
                .assertSuccess()
                .output())
        .contains("format level: previous; ready for");

    assertThat(
            runCommand("upgrade", "finalize", "--directory", cluster.getDirectory())
                .assertSuccess()
                .output())
        .contains("format level: current; the upgrade is finalized");

    checkSessionToken();
    checkFinalRecords();
    checkFeedPosition();
  }

  @Test
  @Order(8)
  void everyRecordTakesItsNextVersionAndSurvivesARestart() throws IOException {
    Map<String, String> fields = Map.of("upgraded", "yes");
    Collection<RecordState> records = fixture.getFinalRecords().values();
    var writes =
        records.stream()
            .map(
                record ->
                    clients
                        .get(record.master())
                        .writeAsync(
                            Key.of(record.key()),
                            Write.replace(fields).ifVersion(record.version())))
            .toList();
    writes.forEach(write -> assertThat(write.join().version()).isPositive());

    cluster.stop();
    LocalCluster.start(ClusterOptions.forDirectory(cluster.getDirectory())).close();

    checkReplicas(
        records.stream()
            .map(old -> new RecordState(old.key(), old.version() + 1, old.master(), fields))
            .toList());
  }

  @Test
  @Order(9)
  void siteIsAddedAndRemoved() {
    Path path = cluster.getDirectory();
    runCommand("site", "add", "--directory", path, "--site", "sa-east").assertSuccess();
    runCommand("verify", "--directory", path).assertSuccess();
    runCommand("site", "remove", "--directory", path, "--site", "sa-east").assertSuccess();
  }

  @Test
  @Order(10)
  void releasedJavaClientWorks() throws IOException, InterruptedException {
    Stream<String> releasedJars =
        Stream.of("client", "protocol", "net")
            .map(module -> "%2$s/lineal-%1$s-%2$s.jar".formatted(module, getRelease()))
            .map(name -> ReleaseFixture.DIRECTORY.resolve(name).toString());
    Stream<String> libraries =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
            .filter(
                entry -> entry.matches(".*/(netty|hash4j|jctools|jspecify|slf4j-api)-[^/]*\\.jar"));
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("--class-path");
    command.add(String.join(File.pathSeparator, Stream.concat(releasedJars, libraries).toList()));
    command.add(ReleaseFixture.DIRECTORY.resolve("ReleasedClient.java").toString());
    cluster
        .getConfig()
        .sites()
        .forEach(site -> command.add(site.storageNodes().getFirst().getNativeAddress().toString()));

    ReleaseFixture.runProcess(command);
  }

  private void checkReplicas(Collection<RecordState> expected) {
    for (LinealClient client : clients) {
      for (int node : client.getAdmin().getNodeIds()) {
        await()
            .atMost(TIMEOUT)
            .ignoreExceptionsMatching(e -> LinealException.unwrap(e) instanceof LinealException)
            .untilAsserted(
                () ->
                    assertThat(expected)
                        .map(
                            record ->
                                client
                                    .getAdmin()
                                    .getFromNodeAsync(node, Key.of(record.key()))
                                    .join())
                        .map(RecordState::of)
                        .containsExactlyElementsOf(expected));
      }
    }
  }

  private void checkRestore(int generation, Collection<RecordState> expected) throws IOException {
    ClusterOptions options =
        ClusterOptions.forTemporaryDirectory()
            .withSiteCount(1)
            .withStorageNodeCount(1)
            .withQueueNodeCount(1)
            .withSetting(Settings.GENERATION, Integer.toString(generation));
    try (LocalCluster restored = LocalCluster.start(options);
        LinealClient client = SiteClients.connectClient(restored.getConfig().sites().getFirst())) {
      runCommand("restore", "--directory", restored.getDirectory(), directory.resolve("backup"))
          .assertSuccess();
      for (RecordState record : expected) {
        RecordState actual = RecordState.of(client.get(record.key(), ReadOptions.ANY));
        assertThat(actual.fields().equals(record.fields())).as("%s", record).isTrue();
        if (record.isPresent()) {
          assertThat(actual.version()).isGreaterThanOrEqualTo(FIRST_RESTORED_VERSION);
        }
      }
    }
  }

  private static RecordState applyEvent(ChangeEvent event, @Nullable RecordState previous) {
    RecordState change = RecordState.of(event.getRecord());
    if (event.getType() != ChangeEvent.Type.UPDATE || previous == null) {
      return change;
    }
    Map<String, String> fields = new TreeMap<>(previous.fields());
    fields.putAll(change.fields());
    event.getRemovedNames().forEach(name -> fields.remove(new String(name, UTF_8)));
    return new RecordState(change.key(), change.version(), change.master(), fields);
  }
}
