package io.lineal.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.client.IdempotencyKey;
import io.lineal.config.ClusterConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.FormatLevel;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** U3: a node's directory does not show the cluster's format level. */
final class EmptyDiskStartTest {
  @TempDir Path directory;

  @Test
  void keyedWriteGetsNoFinalRefusal() throws IOException, InterruptedException {
    ClusterConfig config = TestConfigs.create(directory, /* siteCount= */ 1, 2, 2);
    try (TestCluster cluster = new TestCluster(config)) {
      cluster.startAll();
      cluster.getClient(0).update("user", Map.of("name", "Ada"));
      emptyNode(cluster, 1);
      cluster.stopQueue(0);
      cluster.startNode(1);

      assertThat(sendKeyedWrite(cluster.getNode(1)))
          .contains("unknown_outcome")
          .doesNotContain("upgrade_not_finalized");
    }
  }

  @Test
  void nodeLearnsThePreviousLevelBeforeItIsReady() throws IOException, InterruptedException {
    ClusterConfig config = TestConfigs.create(directory, /* siteCount= */ 1, 2, 2);
    try (TestCluster cluster = new TestCluster(config, FormatLevel.PREVIOUS)) {
      cluster.startAll();
      emptyNode(cluster, 1);
      cluster.startAll();

      assertThat(sendKeyedWrite(cluster.getNode(1))).contains("upgrade_not_finalized");
    }
  }

  @Test
  void nodeWithoutAReplicaLearnsTheCurrentLevel() throws IOException {
    ClusterConfig config = TestConfigs.create(directory, /* siteCount= */ 1, 3, 1);
    try (TestCluster cluster = new TestCluster(config)) {
      cluster.startAll();

      for (StorageNodeConfig node : config.getStorageNodes()) {
        await()
            .atMost(TestCluster.TIMEOUT)
            .untilAsserted(() -> assertThat(sendKeyedWrite(node)).contains("master_site"));
      }
    }
  }

  private void emptyNode(TestCluster cluster, int node) throws IOException {
    cluster.stopNode(node);
    Files.move(cluster.getNode(node).dataDirectory(), directory.resolve("lost"));
  }

  private static String sendKeyedWrite(StorageNodeConfig node)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + node.getHttpAddress() + "/v1/records/user"))
            .header("Idempotency-Key", IdempotencyKey.generate().toString())
            .PUT(HttpRequest.BodyPublishers.ofString("{\"name\": \"Grace\"}"))
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }
  }
}
