package io.lineal.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.config.ClusterConfig;
import io.lineal.config.SiteConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** F10: site 1 is rebuilt at new addresses, and the process of its old node starts again. */
class RetirementTest {
  private static final int OLD_NODE = 1;

  @TempDir Path directory;

  @Test
  void replacedNodeNeverServesAndStaysRetired() throws IOException {
    ClusterConfig config = TestConfigs.create(directory, 2, 1, 1);
    try (TestCluster original = new TestCluster(config);
        TestCluster replacement = new TestCluster(moveSecondSite(config))) {
      original.startAll();
      original.getClient(1).update("user", Map.of("password", "old"));
      original.stopAll();
      original.startQueue(0);
      original.startNode(0);
      rebuildSecondSite(replacement);

      original.startQueue(1);
      original.startProcess(OLD_NODE);
      assertRetiresWithoutServing(original);

      original.killProcess(OLD_NODE);
      original.stopNode(0);
      original.startProcess(OLD_NODE);
      assertRetiresWithoutServing(original);
    }
  }

  private ClusterConfig moveSecondSite(ClusterConfig config) {
    SiteConfig moved = TestConfigs.create(directory.resolve("new"), 2, 1, 1).sites().getLast();
    return new ClusterConfig(
        config.name(),
        config.partitionCount(),
        config.replicaCount(),
        false,
        Optional.empty(),
        config.settings(),
        List.of(config.sites().getFirst(), moved));
  }

  private static void rebuildSecondSite(TestCluster cluster) throws IOException {
    cluster.startQueue(1);
    cluster.startNode(1);
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () -> {
              var _ =
                  cluster
                      .getClient(1)
                      .getAdmin()
                      .runCommandAsync(1, List.of("rebuild-site"))
                      .join();
              return cluster.getStatus(1).get("ready").asBoolean();
            });
  }

  /** Keeps watching for longer than a node waits for an answer from the other sites. */
  private static void assertRetiresWithoutServing(TestCluster cluster) {
    await()
        .pollInterval(Duration.ofMillis(5))
        .atMost(TestCluster.TIMEOUT)
        .during(Duration.ofSeconds(4))
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            () -> {
              assertThat(cluster.listPartitions(OLD_NODE, "readable")).isEmpty();
              return cluster.getStatus(OLD_NODE).toString().contains("RETIRED");
            });
  }
}
