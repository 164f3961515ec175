package io.lineal.cli;

import static io.lineal.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.lineal.client.LinealClient;
import io.lineal.client.LinealException;
import io.lineal.client.ReadOptions;
import io.lineal.client.Write;
import io.lineal.cluster.LocalCluster;
import io.lineal.cluster.ProcessRole;
import io.lineal.cluster.wan.LinkStatus;
import io.lineal.config.NodeConfig;
import io.lineal.tools.SiteClients;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** The {@code cluster} commands, on two sites of real processes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ClusterCommandTest {
  private static final int BASE_PORT = 14_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int WEST = 0;
  private static final int EAST = 1;

  private LocalCluster cluster;
  private Path directory;

  @BeforeAll
  void startCluster(@TempDir Path parent) throws IOException {
    directory = parent.resolve("a cluster");
    runClusterCommand("start", "--sites", 2, "--base-port", BASE_PORT).assertSuccess();
    cluster = LocalCluster.attach(directory);
  }

  @BeforeEach
  void waitUntilReady() throws IOException {
    runClusterCommand("heal").assertSuccess();
    cluster.waitUntilReady(TIMEOUT);
  }

  @AfterAll
  void stopCluster() {
    runClusterCommand("stop").assertSuccess();
  }

  @Test
  void statusHasTheDocumentedKeys() throws IOException {
    JsonNode status = runClusterCommand("status", "--json").parseJson();

    assertThat(status.get("sites")).hasSize(2);
    assertThat(status.at("/sites/1/name").asText()).isEqualTo("us-east");
    assertThat(status.at("/sites/1/nodes"))
        .map(node -> node.get("role").asText())
        .containsExactly("storage", "storage", "queue", "queue", "queue");
    JsonNode node = status.at("/sites/1/nodes/0");
    assertThat(node.get("pid").asLong())
        .isEqualTo(cluster.getPid(node.get("name").asText()).orElseThrow());
    assertThat(node.get("ready").asBoolean()).isTrue();
    assertThat(Path.of(node.get("data_directory").asText())).isNotEmptyDirectory();
    assertThat(Stream.of("native", "http", "resp").map(key -> node.get(key).asText()))
        .containsExactly("127.0.0.1:14100", "127.0.0.1:14101", "127.0.0.1:14102");
    assertThat(status.at("/sites/1/partitions/0/leader").asText()).startsWith("us-east-storage-");
  }

  @Test
  void aCutHoldsReplicationUntilItIsHealed() {
    try (LinealClient west = connectClient(WEST);
        LinealClient east = connectClient(EAST)) {
      long version =
          west.write("cut", Write.update(Map.of("a", "1")).withMasterSite(WEST)).version();
      east.get("cut", ReadOptions.ANY.withMinVersion(version));
      west.get("cut", ReadOptions.LATEST);

      runClusterCommand("cut", "us-east").assertSuccess();
      west.update("cut", Map.of("a", "2"));

      assertThatThrownBy(
              () -> east.get("cut", ReadOptions.LATEST.withTimeout(Duration.ofSeconds(1))))
          .isInstanceOf(LinealException.class);
      assertThat(east.get("cut", ReadOptions.MONOTONIC).getString("a")).isEqualTo("1");
      assertThat(runClusterCommand("status").output()).contains("Cut: us-east -> us-west");
      runClusterCommand("heal").assertSuccess();
      await()
          .atMost(TIMEOUT)
          .until(() -> "2".equals(east.get("cut", ReadOptions.MONOTONIC).getString("a")));
    }
  }

  @Test
  void linkChangesOneDirectionAndSurvivesAProxyRestart() throws IOException {
    runClusterCommand("link", "us-west", "us-east", "--one-way", "--cut", "--bandwidth", "99MB/s")
        .assertSuccess();
    cluster.killNode(LocalCluster.PROXY_NAME);
    runClusterCommand("heal")
        .assertFailure(1, "wan-proxy in " + cluster.getDirectory() + " is down");
    runClusterCommand("start-node", "--wait", LocalCluster.PROXY_NAME).assertSuccess();

    assertThat(cluster.getWan().getLinks()).map(LinkStatus::cut).containsExactly(true, false);
    assertThat(cluster.getWan().getLinks())
        .map(LinkStatus::bytesPerSecond)
        .containsExactly(99L << 20, 0L);
  }

  @Test
  void aWipedNodeStartsAgain() throws IOException {
    String name = "us-west-storage-1";
    runClusterCommand("start-node", name).assertFailure(1, "already running");
    cluster.killNode(name);
    cluster.wipeNode(name);
    assertThat(Files.getPosixFilePermissions(cluster.getConfig().getNode(name).dataDirectory()))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    JsonNode status = runClusterCommand("status", "--json").parseJson();
    assertThat(status.at("/sites/0/nodes/0/pid").isNull()).isTrue();
    assertThat(status.at("/problems/0").asText()).isEqualTo(name + " is down");

    runClusterCommand("start-node", "--wait", name).assertSuccess();

    assertThat(cluster.getStatus().sites().getFirst().nodes().getFirst().ready()).isTrue();
  }

  @Test
  void upgradeCommandsNameAnUnreachableSite() throws IOException {
    cluster.killNode("us-west-storage-1", "us-west-storage-2");
    try {
      assertThat(runCommand("upgrade", "status", "--directory", directory).assertSuccess().output())
          .contains("the site us-west is unreachable", "us-east-queue-1");
      runCommand("upgrade", "finalize", "--directory", directory)
          .assertFailure(1, "the site us-west is unreachable");
    } finally {
      runClusterCommand("start").assertSuccess();
    }
  }

  @Test
  void acknowledgedWritesSurviveSigkillOfEveryProcess() throws IOException {
    try (LinealClient west = connectClient(WEST)) {
      west.update("durable", Map.of("a", "1"));
    }
    Stream<String> nodeNames = cluster.getConfig().getNodes().stream().map(NodeConfig::name);
    cluster.killNode(
        Stream.concat(nodeNames, Stream.of(LocalCluster.PROXY_NAME)).toArray(String[]::new));

    runClusterCommand("start").assertSuccess();

    try (LinealClient east = connectClient(EAST)) {
      assertThat(east.get("durable", ReadOptions.LATEST).getString("a")).isEqualTo("1");
    }
  }

  @Test
  void aFailedStartLeavesNoProcessAndKeepsTheData() throws IOException {
    runClusterCommand("start", "--set", "storage.threads=3")
        .assertFailure(1, "cluster restart --set");
    cluster.freezeNode("us-west-queue-1");
    runClusterCommand("stop").assertSuccess();
    assertNoProcessRuns();
    Path dataDirectory = cluster.getConfig().getNode("us-east-queue-2").dataDirectory();
    Path movedDirectory = Files.move(dataDirectory, directory.resolve("moved"));
    Files.createFile(dataDirectory);

    try {
      runClusterCommand("start").assertFailure(1, "us-east-queue-2 exited");
      assertNoProcessRuns();
    } finally {
      Files.delete(dataDirectory);
      Files.move(movedDirectory, dataDirectory);
      runClusterCommand("start").assertSuccess();
    }
  }

  private void assertNoProcessRuns() {
    assertThat(ProcessRole.values())
        .allSatisfy(role -> assertThat(cluster.getPids(role)).isEmpty());
  }

  private CommandResult runClusterCommand(String subcommand, Object... arguments) {
    Stream<Object> prefix = Stream.of("cluster", subcommand, "--directory", directory);
    return runCommand(Stream.concat(prefix, Stream.of(arguments)).toArray());
  }

  private LinealClient connectClient(int site) {
    return SiteClients.connectClient(cluster.getConfig().sites().get(site));
  }
}
