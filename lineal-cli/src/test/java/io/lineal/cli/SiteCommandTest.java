package io.lineal.cli;

import static io.lineal.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.lineal.client.ConditionFailedException;
import io.lineal.client.LinealClient;
import io.lineal.client.LinealException;
import io.lineal.client.ReadOptions;
import io.lineal.client.RefusedException;
import io.lineal.client.Write;
import io.lineal.client.WriteResult;
import io.lineal.cluster.FileTrees;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The {@code site} commands, on two small sites of real processes. */
class SiteCommandTest {
  private static final int BASE_PORT = 18_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final int WEST = 0;
  private static final int EAST = 1;
  private static final Map<String, String> FIELDS = Map.of("name", "Ada");

  private Path directory;
  private LocalCluster cluster;
  private List<NodeConfig> westNodes;
  private LinealClient east;

  @BeforeEach
  void startCluster(@TempDir Path parent) throws IOException {
    directory = parent.resolve("cluster");
    runCommand(
            "cluster",
            "start",
            "--directory",
            directory,
            "--sites",
            2,
            "--storage-nodes",
            1,
            "--queue-nodes",
            1,
            "--partitions",
            1,
            "--base-port",
            BASE_PORT)
        .assertSuccess();
    cluster = LocalCluster.attach(directory);
    westNodes =
        cluster.getConfig().getNodes().stream().filter(node -> node.site() == WEST).toList();
    east = SiteClients.connectClient(cluster.getConfig().sites().get(EAST));
  }

  @AfterEach
  void stopCluster() throws IOException {
    east.close();
    cluster.stop();
  }

  /** One story, because each step needs the state that the previous one took long to reach. */
  @Test
  void siteIsDrainedThenDestroyedAndRebuilt() throws IOException {
    runCommand("site", "drain", "--directory", directory).assertFailure(2, "--site");
    writeUntilAcknowledged("user", Write.replace(FIELDS).withMasterSite(WEST));

    checkDrain();
    long version =
        writeUntilAcknowledged("user", Write.replace(FIELDS).withMasterSite(WEST).withSiteCount(2))
            .version();
    checkRebuild(version);
    checkOldDisksRetire();
  }

  private void checkDrain() throws IOException {
    JsonNode partition = runSiteCommand("drain").parseJson().at("/partitions/0");
    assertThat(partition.get("state").asText()).isEqualTo("DRAINED");
    assertThat(partition.get("insert_site").asText()).isEqualTo("us-east");

    killWest();
    assertThat(writeUntilAcknowledged("user", Write.replace(FIELDS)).masterSite()).isEqualTo(EAST);
    assertThat(writeUntilAcknowledged("new user", Write.replace(FIELDS)).masterSite())
        .isEqualTo(EAST);
    startWest();
    assertThat(runSiteCommand("undrain").assertSuccess().errors()).contains("us-west: 1 SERVING");
  }

  private void checkRebuild(long lastVersion) throws IOException {
    killWest();
    for (NodeConfig node : westNodes) {
      Files.move(node.dataDirectory(), getOldDirectory(node));
    }
    startWest();
    waitUntilWestIs("LOST");

    JsonNode partition = runSiteCommand("rebuild").parseJson().at("/partitions/0");

    assertThat(partition.get("state").asText()).isEqualTo("SERVING");
    assertThat(partition.get("losses")).hasSize(1);
    await()
        .atMost(TIMEOUT)
        .ignoreExceptionsInstanceOf(RefusedException.class)
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> east.write("user", Write.delete().ifVersion(lastVersion)))
                    .isInstanceOf(ConditionFailedException.class));
    await()
        .atMost(TIMEOUT)
        .ignoreExceptionsInstanceOf(RefusedException.class)
        .until(() -> east.get("user", ReadOptions.ANY).getVersion() > 1_000_000_000);
    assertThat(east.get("user", ReadOptions.ANY).toMap()).isEqualTo(FIELDS);
    assertThat(writeUntilAcknowledged("user", Write.replace(FIELDS)).version())
        .isGreaterThan(lastVersion + 1_000_000_000);
  }

  private void checkOldDisksRetire() throws IOException {
    killWest();
    for (NodeConfig node : westNodes) {
      FileTrees.deleteTree(node.dataDirectory());
      Files.move(getOldDirectory(node), node.dataDirectory());
    }
    startWest();
    waitUntilWestIs("RETIRED");

    runSiteCommand("rebuild").assertFailure(1, "from before its last rebuild");
  }

  private void killWest() throws IOException {
    cluster.killNode(westNodes.stream().map(NodeConfig::name).toArray(String[]::new));
  }

  private void startWest() throws IOException {
    for (NodeConfig node : westNodes) {
      cluster.startNode(node.name());
    }
    await().atMost(TIMEOUT).until(() -> runSiteCommand("status").exitCode() == 0);
  }

  private void waitUntilWestIs(String state) {
    await().atMost(TIMEOUT).until(() -> runSiteCommand("status").output().contains(state));
  }

  private CommandResult runSiteCommand(String command) {
    return runCommand(
        "site",
        command,
        "--directory",
        directory,
        "--site",
        "us-west",
        "--timeout",
        "10s",
        "--json");
  }

  private WriteResult writeUntilAcknowledged(String key, Write write) {
    return await()
        .atMost(TIMEOUT)
        .ignoreExceptionsInstanceOf(LinealException.class)
        .until(() -> east.write(key, write), Objects::nonNull);
  }

  private static Path getOldDirectory(NodeConfig node) {
    return node.dataDirectory().resolveSibling(node.name() + ".old");
  }
}
