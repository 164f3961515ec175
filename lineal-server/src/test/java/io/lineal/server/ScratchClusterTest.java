package io.lineal.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.ReadOptions;
import io.lineal.config.ClusterConfig;
import io.lineal.config.StorageNodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScratchClusterTest {
  @TempDir Path directory;

  @Test
  void servesTheLoadAtBothSitesAndDeletesItsFilesAndThoseOfACrashedRun() throws IOException {
    ClusterConfig config = TestConfigs.create(directory, 1, 1, 1);
    StorageNodeConfig node = config.getStorageNodes().getFirst();
    Files.createDirectories(node.dataDirectory().resolve("warm-up/warm-up-0/store"));

    try (ScratchCluster cluster = ScratchCluster.start(config, node, null)) {
      ScratchLoad load = new ScratchLoad(cluster.getClients());
      load.insertRecords();
      assertThat(load.runBatch(200)).as("200 reads and writes, and one scan").isEqualTo(201);

      cluster.getClients().getFirst().update("user", Map.of("name", "Ada"));
      assertThat(cluster.getClients().getLast().get("user", ReadOptions.LATEST).toMap())
          .isEqualTo(Map.of("name", "Ada"));
    }
    assertThat(node.dataDirectory()).isEmptyDirectory();
  }
}
