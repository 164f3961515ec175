package io.lineal.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.client.RefusedException;
import io.lineal.client.Write;
import io.lineal.config.ClusterConfig;
import io.lineal.config.NodeConfig;
import io.lineal.protocol.admin.ReplicaCommand.RebuildSite;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** F12: site 0 starts on earlier copies of all its disks. */
class RolledBackSiteTest {
  @TempDir Path directory;

  @Test
  void siteAnswersNothingUntilARebuildHasRestoredItsWrites() throws IOException {
    ClusterConfig config = TestConfigs.create(directory, 2, 1, 1);
    try (TestCluster cluster = new TestCluster(config)) {
      cluster.startAll();
      writePassword(cluster, "old");
      cluster.stopAll();
      for (NodeConfig node : config.getSite(0).listNodes()) {
        copyDirectory(node.dataDirectory(), getCopyPath(node));
      }
      cluster.startAll();
      long version = writePassword(cluster, "new");
      cluster.stopNode(0);
      cluster.stopQueue(0);
      for (NodeConfig node : config.getSite(0).listNodes()) {
        Files.move(node.dataDirectory(), directory.resolve(node.name() + "-current"));
        Files.move(getCopyPath(node), node.dataDirectory());
      }

      cluster.startQueue(0);
      cluster.startNode(0);
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(
              () -> {
                String status = cluster.getStatus(0).toString();
                assertThat(status).doesNotContain("\"ready\":true");
                return status.contains("\"LOST\"");
              });

      await()
          .atMost(TestCluster.TIMEOUT)
          .ignoreExceptions()
          .until(
              () -> {
                var _ =
                    cluster.getClient(0).getAdmin().runCommandAsync(0, new RebuildSite()).join();
                return cluster.getStatus(0).get("ready").asBoolean();
              });
      assertThat(cluster.getClient(0).get("user").getString("password")).isEqualTo("new");
      assertThat(writePassword(cluster, "newest")).isGreaterThan(version);
    }
  }

  private static long writePassword(TestCluster cluster, String password) {
    Write write = Write.update(Map.of("password", password)).withSiteCount(2);
    return await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreExceptionsInstanceOf(RefusedException.class)
        .until(() -> cluster.getClient(0).write("user", write).version(), version -> version > 0);
  }

  private Path getCopyPath(NodeConfig node) {
    return directory.resolve(node.name() + "-copy");
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
