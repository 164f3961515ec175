package io.lineal.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.IdempotencyKey;
import io.lineal.config.ClusterConfig;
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
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node of a finalized cluster starts on an empty disk, and has not joined its queue yet. */
final class EmptyDiskStartTest {
  @TempDir Path directory;

  @Test
  @ExpectedToFail(
      value = "Bug 941: a node with an empty disk serves at the previous format level",
      withExceptions = AssertionError.class)
  void keyedWriteGetsNoFinalRefusal() throws IOException, InterruptedException {
    ClusterConfig config = TestConfigs.create(directory, /* siteCount= */ 1, 2, 2);
    try (TestCluster cluster = new TestCluster(config);
        HttpClient http = HttpClient.newHttpClient()) {
      cluster.startAll();
      cluster.getClient(0).update("user", Map.of("name", "Ada"));
      cluster.stopNode(1);
      Files.move(cluster.getNode(1).dataDirectory(), directory.resolve("lost"));
      cluster.stopQueue(0);
      cluster.startNode(1);

      String url = "http://" + cluster.getNode(1).getHttpAddress() + "/v1/records/user";
      HttpRequest request =
          HttpRequest.newBuilder(URI.create(url))
              .header("Idempotency-Key", IdempotencyKey.generate().toString())
              .PUT(HttpRequest.BodyPublishers.ofString("{\"name\": \"Grace\"}"))
              .build();

      assertThat(http.send(request, HttpResponse.BodyHandlers.ofString()).body())
          .contains("unknown_outcome")
          .doesNotContain("upgrade_not_finalized");
    }
  }
}
