package io.lineal.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;

/** A mount point exists before its node starts, and other users can usually read it. */
final class DataPermissionsTest {
  @Test
  void existingDataDirectoryBecomesPrivate() throws IOException {
    try (LocalCluster cluster =
        LocalCluster.start(
            ClusterOptions.forTemporaryDirectory()
                .withSiteCount(1)
                .withQueueNodeCount(1)
                .withPartitionCount(1))) {
      for (NodeConfig node : cluster.getConfig().getNodes()) {
        Path directory = node.dataDirectory();
        cluster.stopNode(node.name());
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));

        cluster.startNode(node.name());
        cluster.waitUntilNodeListens(node.name(), LocalCluster.START_TIMEOUT);

        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory)))
            .as(node.name())
            .isEqualTo("rwx------");
      }
    }
  }
}
