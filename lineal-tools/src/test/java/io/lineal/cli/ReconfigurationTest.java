package io.lineal.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.lineal.client.LinealClient;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.QueueNodeConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.wire.Topology;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** Changes the configuration of a running, secured site by rolling restarts. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class ReconfigurationTest {
  /** No node of a local site has the port at this offset from the site's first. */
  private static final int FREE_PORT_OFFSET = 69;

  private SecuredCluster secured;
  private LocalCluster cluster;

  @BeforeAll
  void startCluster() throws IOException {
    secured =
        new SecuredCluster(/* siteCount= */ 1, /* storageNodeCount= */ 3, /* queueNodeCount= */ 3);
    cluster = secured.getCluster();
  }

  @AfterAll
  void removeCluster() throws IOException {
    secured.close();
  }

  @Test
  void newClusterNeedsNoFinalization() {
    await()
        .atMost(SecuredCluster.TIMEOUT)
        .untilAsserted(
            () -> {
              JsonNode report = secured.runCommand("upgrade", "status", "--json").parseJson();
              assertThat(report.path("level").asText()).isEqualTo("CURRENT");
              assertThat(report.path("nodes").findValuesAsText("state"))
                  .hasSize(6)
                  .containsOnly("FINALIZED");
            });

    assertThat(secured.runCommand("upgrade", "finalize").assertSuccess().output())
        .contains("format level: current; the upgrade is finalized", "us-west-queue-3");
  }

  @Test
  void nodesTakeDifferentThreadCounts() throws IOException {
    List<StorageNodeConfig> nodes = secured.getSite().storageNodes();
    List<String> keys = IntStream.range(0, 100).mapToObj(index -> "key" + index).toList();
    addKey("native_port = " + nodes.getLast().nativePort(), "threads = 3");
    try (LinealClient client = secured.createBuilder(secured.readAdminToken()).connect()) {
      keys.forEach(key -> client.update(key, Map.of("before", key)));

      secured
          .runCommand("cluster", "restart", "--set", "restore.generation=1")
          .assertFailure(1, "restore.generation");
      secured
          .runCommand(
              "cluster",
              "restart",
              "--set",
              "storage.threads=1",
              nodes.getFirst().name(),
              nodes.get(1).name(),
              nodes.getLast().name())
          .assertSuccess();

      assertThat(countShardThreads(nodes.getFirst())).isOne();
      assertThat(countShardThreads(nodes.getLast())).isEqualTo(3);
      keys.forEach(key -> client.update(key, Map.of("after", key)));
      assertThat(keys)
          .allSatisfy(
              key ->
                  assertThat(client.get(key).toMap())
                      .isEqualTo(Map.of("before", key, "after", key)));
      assertThat(client.getAdmin().getTopology().partitions())
          .flatMap(Topology.Partition::replicas)
          .filteredOn(replica -> replica.node() == nodes.getFirst().id())
          .map(Topology.Replica::shard)
          .containsOnly(0);
    }
  }

  @Test
  void replicaCountRises() throws IOException {
    Path file = cluster.getConfigFile();
    Files.writeString(file, Files.readString(file).replace("replicas = 2", "replicas = 3"));

    for (StorageNodeConfig node : secured.getSite().storageNodes()) {
      secured.runCommand("cluster", "restart", node.name()).assertSuccess();
    }

    try (LinealClient client = secured.createBuilder(secured.readAdminToken()).connect()) {
      await()
          .atMost(SecuredCluster.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(client.getAdmin().getTopology().partitions())
                      .allSatisfy(
                          partition ->
                              assertThat(partition.replicas())
                                  .filteredOn(Topology.Replica::readable)
                                  .hasSize(3)));
    }
  }

  @Test
  void queueNodeServesHealthAndMetrics() throws IOException, InterruptedException {
    List<QueueNodeConfig> nodes = secured.getSite().queueNodes();
    int port = secured.getNode().nativePort() + FREE_PORT_OFFSET;
    addKey("repair_port = " + nodes.getFirst().repairPort(), "http_port = " + port);
    secured.runCommand("cluster", "restart", nodes.getFirst().name()).assertSuccess();

    assertThat(sendGet(port, "/health/ready", "").statusCode()).isEqualTo(200);
    assertThat(sendGet(port, "/metrics", "").statusCode()).isEqualTo(401);
    assertThat(sendGet(port, "/metrics", "wrong").statusCode()).isEqualTo(401);
    assertThat(sendGet(port, "/v1/status", "").statusCode()).isEqualTo(404);
    assertThat(sendGet(port, "/metrics", secured.readAdminToken()).body())
        .containsPattern("lineal_queue_node_ready\\{.*us-west-queue-1.*} 1")
        .contains("lineal_queue_node_fsyncs_total", "lineal_certificate_expiry_timestamp_seconds");

    cluster.killNode(nodes.get(1).name(), nodes.get(2).name());
    try {
      await()
          .atMost(SecuredCluster.TIMEOUT)
          .until(() -> sendGet(port, "/health/ready", "").statusCode() == 503);
      assertThat(sendGet(port, "/health/live", "").statusCode()).isEqualTo(200);
    } finally {
      cluster.startNode(nodes.get(1).name());
      cluster.startNode(nodes.get(2).name());
      cluster.waitUntilReady(LocalCluster.START_TIMEOUT);
    }
  }

  private void addKey(String precedingLine, String line) throws IOException {
    Path file = cluster.getConfigFile();
    Files.writeString(
        file, Files.readString(file).replace(precedingLine, precedingLine + "\n" + line));
  }

  private long countShardThreads(StorageNodeConfig node) throws IOException {
    Path tasks = Path.of("/proc/" + cluster.getPid(node.name()).orElseThrow() + "/task");
    long count = 0;
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(tasks)) {
      for (Path thread : threads) {
        try {
          count += Files.readString(thread.resolve("comm")).matches("shard\\d+\\b(?s).*") ? 1 : 0;
        } catch (IOException _) {
          // The thread has ended, so it was no shard.
        }
      }
    }
    return count;
  }

  private HttpResponse<String> sendGet(int port, String path, String token)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + port + path));
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    try (HttpClient client =
        HttpClient.newBuilder()
            .proxy(HttpClient.Builder.NO_PROXY)
            .sslContext(secured.createContext(null))
            .build()) {
      return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }
}
