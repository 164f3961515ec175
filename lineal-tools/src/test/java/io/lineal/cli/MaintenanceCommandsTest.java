package io.lineal.cli;

import static io.lineal.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lineal.check.fault.StoreEditor;
import io.lineal.client.LinealClient;
import io.lineal.client.ReadOptions;
import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.Key;
import io.lineal.tools.SiteClients;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/**
 * {@code verify}, {@code preflight} and {@code cluster restart}, on two sites of real processes.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class MaintenanceCommandsTest {
  private static final String NODE = "us-west-storage-1";
  private static final Key KEY = Key.of("user:1");

  private LocalCluster cluster;
  private LinealClient client;

  @BeforeAll
  void startCluster() throws IOException {
    cluster =
        LocalCluster.start(
            ClusterOptions.forTemporaryDirectory()
                .withSiteCount(2)
                .withQueueNodeCount(1)
                .withPartitionCount(1));
    client = SiteClients.connectClient(cluster.getConfig().sites().getFirst());
  }

  @AfterAll
  void stopCluster() throws IOException {
    client.close();
    cluster.close();
  }

  @Test
  void verifyFindsAndRepairsAnAlteredRecord(@TempDir Path directory) throws IOException {
    long version = client.update("user:1", Map.of("password", "secret")).version();
    waitUntilReplicated();
    byte[] record =
        client.getAsync(KEY, ReadOptions.ANY.withMinVersion(version)).join().getEncoding().clone();
    record[record.length - 1] ^= 1;

    cluster.stopNode(NODE);
    runPreflight().assertFailure(1, NODE + " is not ready");
    assertThatLastReplicaIsNotRebuilt();
    StoreEditor.putRecord(
        cluster.getConfig(), (StorageNodeConfig) cluster.getConfig().getNode(NODE), KEY, record);
    cluster.startNode(NODE);
    cluster.waitUntilRestartable(NODE, LocalCluster.START_TIMEOUT);

    Path metricsFile = directory.resolve("verify.prom");
    CommandResult result = runVerify("--json", "--metrics-file", metricsFile);
    assertThat(result.exitCode()).as(result.errors()).isOne();
    JsonNode differences =
        new ObjectMapper().readTree(result.output()).at("/partitions/0/differences");
    assertThat(differences).hasSize(1);
    assertThat(differences.at("/0/key").asText()).isEqualTo("user:1");
    assertThat(differences.at("/0/suspects")).map(JsonNode::asText).containsExactly(NODE);
    assertThat(metricsFile).content().contains("lineal_verify_differing_keys{partition=\"0\"} 1");

    assertThat(runVerify().output()).contains("Differs: user:1", "FAILED").doesNotContain("secre");

    cluster.waitUntilRestartable(NODE, LocalCluster.START_TIMEOUT);
    runVerify("--repair", "--metrics-file", metricsFile).assertSuccess();
    assertThat(metricsFile).content().contains("lineal_verify_differing_keys{partition=\"0\"} 0");
  }

  @Test
  void restartReplacesTheProcessAndEndsWithARestartableSite() throws IOException {
    String node = "us-east-storage-2";
    long pid = cluster.getPid(node).orElseThrow();

    runCommand("cluster", "restart", "--directory", cluster.getDirectory(), node).assertSuccess();

    assertThat(cluster.getPid(node).orElseThrow()).isNotEqualTo(pid);
    assertThat(runPreflight("--wait", "5m").assertSuccess().output()).contains("can be restarted");
  }

  @Test
  void preflightNamesAMissingQueueConnection() throws IOException {
    String queueNode = cluster.getConfig().sites().getFirst().queueNodes().getFirst().name();

    cluster.stopNode(queueNode);

    runPreflight().assertFailure(1, NODE + " is not connected to " + queueNode);
    cluster.startNode(queueNode);
    cluster.waitUntilRestartable(NODE, LocalCluster.START_TIMEOUT);
  }

  @Test
  void refusesBadInput() {
    runVerify("--rate", 0).assertFailure(2, "--rate is 0");
    runVerify("--metrics-file", cluster.getDirectory().resolve("absent/verify.prom"))
        .assertFailure(2, "writable directory");
    runVerify("--site", "us-west").assertFailure(2, "neither --site nor --address");
    runCommand("cluster", "restart", "--directory", cluster.getDirectory(), NODE, "absent")
        .assertFailure(1, "unknown node 'absent'");
  }

  private void assertThatLastReplicaIsNotRebuilt() {
    StorageNodeConfig survivor = cluster.getConfig().sites().getFirst().storageNodes().getLast();
    assertThat(client.getAdmin().rebuildReplicaAsync(survivor.id(), 0))
        .failsWithin(LocalCluster.START_TIMEOUT)
        .withThrowableThat()
        .withMessageContaining("no other");
  }

  private void waitUntilReplicated() {
    Awaitility.await()
        .atMost(LocalCluster.START_TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(
                        runVerify("--json")
                            .parseJson()
                            .at("/partitions/0/lagging_key_count")
                            .asLong())
                    .isZero());
  }

  private CommandResult runVerify(Object... arguments) {
    Stream<Object> prefix =
        Stream.of("verify", "--directory", cluster.getDirectory(), "--timeout", "10s");
    return runCommand(Stream.concat(prefix, Stream.of(arguments)).toArray());
  }

  private CommandResult runPreflight(Object... arguments) {
    Stream<Object> prefix =
        Stream.of(
            "preflight",
            "--config",
            cluster.getDirectory().resolve("cluster.toml"),
            "--node",
            NODE);
    return runCommand(Stream.concat(prefix, Stream.of(arguments)).toArray());
  }
}
