package io.lineal.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.config.ClusterConfig;
import io.lineal.config.Settings;
import io.lineal.config.StorageNodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Storage nodes stop, crash, lose their data and return while clients write. No write may fail. */
class FailoverTest {
  @TempDir Path directory;

  @Test
  void crashedLeaderIsReplacedAndTakesItsPartitionBack() throws IOException {
    try (TestCluster cluster = new TestCluster(TestConfigs.create(directory, 2, 2, 2))) {
      cluster.startProcess(0);
      cluster.startAll();
      waitForLeadership(cluster, 0, List.of(0));
      Counters counters = new Counters(cluster.getClient(0), cluster.getClient(1));
      try (counters) {
        counters.waitForProgress();
        cluster.killProcess(0);
        counters.waitForProgress();
        waitForLeadership(cluster, 1, List.of(0, 1));
        cluster.startNode(0);
        waitForLeadership(cluster, 0, List.of(0));
        counters.waitForProgress();
      }
      counters.verifyReplicas(cluster.getClient(0));
      counters.verifyReplicas(cluster.getClient(1));
    }
  }

  @Test
  void stoppedNodeHandsOverAndTheClusterSurvivesARestart() throws IOException {
    try (TestCluster cluster = new TestCluster(TestConfigs.create(directory, 1, 2, 2))) {
      cluster.startAll();
      Counters counters = new Counters(cluster.getClient(0));
      try (counters) {
        counters.waitForProgress();
        cluster.stopNode(0);
        counters.waitForProgress();
      }
      assertThat(cluster.listPartitions(1, "leader")).containsExactly(0, 1);
      assertThat(cluster.getCounter(1, "failovers")).isZero();

      cluster.stopAll();
      cluster.startAll();
      counters.verifyReplicas(cluster.getClient(0));
    }
  }

  @Test
  void corruptReplicaIsRebuiltFromItsPeer() throws IOException {
    try (TestCluster cluster = new TestCluster(TestConfigs.create(directory, 1, 2, 1))) {
      cluster.startAll();
      Counters counters = new Counters(cluster.getClient(0));
      try (counters) {
        counters.waitForProgress();
        cluster.stopNode(1);
        overwriteFiles(cluster.getNode(1).dataDirectory().resolve("store"));
        cluster.startAll();
        counters.waitForProgress();
      }
      counters.verifyReplicas(cluster.getClient(0));
    }
  }

  @Test
  void replicaIsRebuiltOnAnotherNodeAndTheOldOneIsDeleted() throws IOException {
    ClusterConfig config = TestConfigs.create(directory, 2, 3, 1);
    try (TestCluster cluster =
        new TestCluster(config.withOverrides(Map.of(Settings.REBUILD_DELAY, "2s")))) {
      cluster.startAll();
      Counters counters = new Counters(cluster.getClient(0), cluster.getClient(1));
      try (counters) {
        counters.waitForProgress();
        cluster.stopNode(0);
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(() -> cluster.listPartitions(2, "readable").contains(0));
        cluster.stopNode(1);
        waitForLeadership(cluster, 2, List.of(0));
        counters.waitForProgress();
        cluster.startNode(1);
        StorageNodeConfig removed = cluster.getNode(0);
        runCommand(cluster, "drain-storage-node", removed.name());
        runCommand(cluster, "remove-storage-node", removed.name());

        // It returns with its old replica, which must not run until the node is a member again.
        cluster.startNode(0);
        await()
            .during(Duration.ofSeconds(2))
            .atMost(TestCluster.TIMEOUT)
            .until(() -> countReplicas(cluster, 0) == 0);
        runCommand(
            cluster,
            "add-storage-node",
            0,
            removed.name(),
            removed.host(),
            removed.nativePort(),
            removed.httpPort(),
            removed.respPort(),
            removed.respPortCount(),
            removed.dataDirectory());
        cluster.startAll();
        await().atMost(TestCluster.TIMEOUT).until(() -> countReplicas(cluster, 0, 1, 2) == 2);
        counters.waitForProgress();
      }
      counters.verifyReplicas(cluster.getClient(0));
      counters.verifyReplicas(cluster.getClient(1));
    }
  }

  /** Repeats an admin command at node 2 until it is accepted. */
  private static void runCommand(TestCluster cluster, Object... words) {
    List<String> command = Stream.of(words).map(String::valueOf).toList();
    await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreException(CompletionException.class)
        .until(() -> cluster.getClient(0).getAdmin().runCommandAsync(2, command).join() != null);
  }

  private static int countReplicas(TestCluster cluster, int... nodes) throws IOException {
    int replicaCount = 0;
    for (int node : nodes) {
      replicaCount += cluster.getStatus(node).get("replicas").size();
    }
    return replicaCount;
  }

  private static void waitForLeadership(TestCluster cluster, int node, List<Integer> partitions) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(
            () -> assertThat(cluster.listPartitions(node, "leader")).isEqualTo(partitions));
  }

  private static void overwriteFiles(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        Files.writeString(file, "x".repeat((int) Files.size(file)));
      }
    }
  }
}
