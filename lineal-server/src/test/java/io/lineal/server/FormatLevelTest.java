package io.lineal.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.config.ClusterConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.FormatLevel;
import io.lineal.server.replica.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FormatLevelTest {
  @TempDir Path directory;

  @Test
  void newClusterMarksEveryDirectoryAndKeepsItsLevel() throws IOException {
    ClusterConfig config = TestConfigs.create(directory, /* siteCount= */ 2, 2, 2);
    try (TestCluster cluster = new TestCluster(config)) {
      cluster.startAll();
    }

    for (StorageNodeConfig node : config.getStorageNodes()) {
      assertThat(readIdentity(node)).contains("format=3");
      try (DataDirectory reopened = DataDirectory.open(config, node)) {
        assertThat(reopened.getFormatLevel().get()).isEqualTo(FormatLevel.CURRENT);
      }
    }
  }

  @Test
  void clusterOfThePreviousLevelStaysThereUntilANodeIsRaised() throws IOException {
    ClusterConfig config = TestConfigs.create(directory, /* siteCount= */ 2, 2, 2);
    try (TestCluster cluster = new TestCluster(config, FormatLevel.PREVIOUS)) {
      cluster.startAll();
    }
    try (TestCluster cluster = new TestCluster(config)) {
      cluster.startAll();
      for (StorageNodeConfig node : config.getStorageNodes()) {
        assertThat(readIdentity(node)).contains("format=2");
      }

      cluster.stopNode(3);
      try (DataDirectory raised = DataDirectory.open(config, cluster.getNode(3))) {
        raised.getFormatLevel().raiseTo(FormatLevel.CURRENT);
      }
      cluster.startAll();

      for (StorageNodeConfig node : config.getStorageNodes()) {
        await().atMost(TestCluster.TIMEOUT).until(() -> readIdentity(node).contains("format=3"));
      }
    }
  }

  @Test
  void clusterThatThePreviousReleaseHasBegunToCreateStaysAtItsLevel() throws IOException {
    ClusterConfig config = TestConfigs.create(directory, /* siteCount= */ 2, 1, 2);
    try (TestCluster cluster = new TestCluster(config, FormatLevel.PREVIOUS)) {
      cluster.startQueue(0);
      cluster.startNode(0);
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> cluster.listPartitions(0, "leader").size() == 2);
    }
    try (TestCluster cluster = new TestCluster(config)) {
      cluster.startAll();
    }

    for (StorageNodeConfig node : config.getStorageNodes()) {
      assertThat(readIdentity(node)).contains("format=2");
    }
  }

  private static List<String> readIdentity(StorageNodeConfig node) throws IOException {
    return Files.readAllLines(node.dataDirectory().resolve("identity.properties"));
  }
}
