package io.lineal.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.config.ClusterConfig;
import io.lineal.config.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SiteGenerationTest {
  private static final String NODE = "site0-storage0";

  @TempDir Path directory;

  @Test
  @Timeout(120)
  void emptyNodeWithAnotherGenerationThanTheQueueStops() throws IOException {
    ClusterConfig config = TestConfigs.create(directory, 1, 1, 1);
    ClusterConfig other =
        new ClusterConfig(
            config.name(),
            config.partitionCount(),
            1,
            false,
            Optional.empty(),
            config.settings().withValue(Settings.GENERATION, "1"),
            config.sites());
    try (TestCluster cluster = new TestCluster(config)) {
      cluster.startAll();
      cluster.stopNode(0);
      Files.move(directory.resolve(NODE), directory.resolve("lost"));

      try (StorageNode node = StorageNode.start(other, NODE)) {
        assertThatThrownBy(node::awaitTermination)
            .hasMessageContaining(
                "restore.generation = 0, but this node has restore.generation = 1");
      }
    }
  }
}
