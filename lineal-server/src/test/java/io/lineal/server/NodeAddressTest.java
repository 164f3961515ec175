package io.lineal.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lineal.client.Admin;
import io.lineal.client.RefusedException;
import io.lineal.config.ClusterConfig;
import io.lineal.config.SiteConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.admin.MembershipCommand;
import io.lineal.protocol.admin.MembershipCommand.AddStorageNode;
import io.lineal.protocol.admin.MembershipCommand.DrainStorageNode;
import io.lineal.protocol.admin.MembershipCommand.ListNodes;
import io.lineal.protocol.wire.Topology;
import io.lineal.protocol.wire.TopologyRequestFrame;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** N1, N5, N7: sites and nodes find each other whichever addresses and IDs were used before. */
@Timeout(180)
class NodeAddressTest {
  @TempDir Path directory;

  @Test
  void sitesThatBothGotNewAddressesDuringOneStopReplicate() throws IOException {
    ClusterConfig config = TestConfigs.create(directory, 2, 1, 1);
    ClusterConfig moved = config;
    for (StorageNodeConfig node : config.getStorageNodes()) {
      moved = replaceNode(moved, moveNode(node, node.dataDirectory()));
    }
    try (TestCluster cluster = new TestCluster(config)) {
      cluster.startAll();
    }

    try (TestCluster cluster = new TestCluster(moved)) {
      cluster.startAll();
      assertSitesReachEachOther(cluster);
    }
  }

  @Test
  void siteThatReturnsAfterEmptyReplacementNodesReplicates() throws IOException {
    ClusterConfig config = TestConfigs.create(directory, 2, 1, 1);
    SiteConfig emptySite = TestConfigs.create(directory.resolve("new"), 2, 1, 1).getSite(1);
    try (TestCluster cluster = new TestCluster(config)) {
      cluster.startAll();
      cluster.stopNode(1);
      try (TestCluster replacement = new TestCluster(config.withSite(emptySite))) {
        replacement.startQueue(1);
        replacement.startNode(1);
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(() -> replacement.getStatus(1).toString().contains("LOST"));
      }

      cluster.startAll();
      assertSitesReachEachOther(cluster);
    }
  }

  @Test
  void runningNodeKeepsItsAddresses() throws IOException {
    ClusterConfig config = TestConfigs.create(directory, 1, 1, 1);
    StorageNodeConfig node = config.getStorageNodes().getFirst();
    StorageNodeConfig oldHost = moveNode(node, directory.resolve("old-host"));
    try (TestCluster cluster = new TestCluster(config)) {
      cluster.startAll();

      var _ = runCommand(cluster, 0, createAddCommand(oldHost));
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(
              () -> runCommand(cluster, 0, new ListNodes()),
              report -> report.contains(node.getNativeAddress().toString()));

      try (StorageNode duplicate = StorageNode.start(replaceNode(config, oldHost), node.name())) {
        assertThatThrownBy(duplicate::awaitTermination)
            .hasMessageContaining("is already running at " + node.getNativeAddress());
      }
      cluster.getClient(0).update("user", Map.of("password", "new"));
    }
  }

  @Test
  void nodesThatTwoSitesAddedUnderOneIdLeadAndReplicate() throws IOException {
    ClusterConfig config = TestConfigs.create(directory, 2, 1, 1);
    StorageNodeConfig first = createAddedNode(0);
    StorageNodeConfig second = createAddedNode(1);
    try (TestCluster cluster = new TestCluster(config)) {
      cluster.startAll();
      // Each site adds its node while the other one is off, and so cannot know of the conflict.
      cluster.stopNode(1);
      var _ = runCommand(cluster, 0, createAddCommand(first));
      cluster.stopNode(0);
      cluster.startNode(1);
      var _ = runCommand(cluster, 1, createAddCommand(second));
      cluster.startAll();

      try (StorageNode _ = startAddedNode(config, first);
          StorageNode _ = startAddedNode(config, second)) {
        for (int site = 0; site < 2; site++) {
          var _ = runCommand(cluster, site, new DrainStorageNode(cluster.getNode(site).name()));
        }
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(
                () ->
                    cluster.getStatus(0).get("replicas").isEmpty()
                        && cluster.getStatus(1).get("replicas").isEmpty());
        assertSitesReachEachOther(cluster);
      }
    }
  }

  /** Such a node would otherwise admit the nodes of another cluster of the same name. */
  @Test
  void nodeWithoutAReplicaKnowsItsClusterId() throws IOException {
    ClusterConfig config = TestConfigs.create(directory, 1, 1, 1);
    StorageNodeConfig added = createAddedNode(0);
    try (TestCluster cluster = new TestCluster(config)) {
      cluster.startAll();
      long clusterId = cluster.getClient(0).awaitClusterId();

      try (StorageNode _ = startAddedNode(config, added)) {
        await().atMost(TestCluster.TIMEOUT).until(() -> fetchClusterId(added) == clusterId);
      }
    }
  }

  private static long fetchClusterId(StorageNodeConfig node) throws IOException {
    try (WireClient client = WireClient.connect(node, 0)) {
      client.send(new TopologyRequestFrame());
      return client.receive(Topology.class).clusterId();
    }
  }

  /** Site 0 masters the key, so site 1 needs it for the write and for its import. */
  private static void assertSitesReachEachOther(TestCluster cluster) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreExceptionsInstanceOf(RefusedException.class)
        .until(() -> !cluster.getClient(1).get("user").isPresent());
    long version = cluster.getClient(1).update("user", Map.of("password", "new")).version();
    assertThat(cluster.getClient(0).get("user").getVersion()).isEqualTo(version);
  }

  /** Sends {@code command} to the first node of {@code site}, once that has read the placement. */
  private static String runCommand(TestCluster cluster, int site, MembershipCommand command) {
    Admin admin = cluster.getClient(site).getAdmin();
    await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreExceptions()
        .until(() -> !admin.runCommandAsync(site, new ListNodes()).join().isEmpty());
    return admin.runCommandAsync(site, command).join();
  }

  private static AddStorageNode createAddCommand(StorageNodeConfig node) {
    return new AddStorageNode(
        node.id(),
        node.name(),
        node.host(),
        node.nativePort(),
        node.httpPort(),
        node.respPort(),
        node.respPortCount(),
        node.dataDirectory().toString());
  }

  private StorageNodeConfig createAddedNode(int site) {
    String name = "site" + site + "-added";
    return createNode(/* id= */ 2, site, name, directory.resolve(name));
  }

  private static StorageNode startAddedNode(ClusterConfig config, StorageNodeConfig node)
      throws IOException {
    return StorageNode.start(
        config.withSite(config.getSite(node.site()).withNode(node)), node.name());
  }

  private static StorageNodeConfig moveNode(StorageNodeConfig node, Path dataDirectory) {
    return createNode(node.id(), node.site(), node.name(), dataDirectory);
  }

  private static StorageNodeConfig createNode(int id, int site, String name, Path dataDirectory) {
    return new StorageNodeConfig(
        id,
        site,
        name,
        "127.0.0.1",
        TestConfigs.findFreePort(),
        TestConfigs.findFreePort(),
        TestConfigs.findFreePort(),
        dataDirectory);
  }

  private static ClusterConfig replaceNode(ClusterConfig config, StorageNodeConfig node) {
    return config.withSite(
        config.getSite(node.site()).withoutNode(config.getNode(node.name())).withNode(node));
  }
}
