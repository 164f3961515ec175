package io.lineal.cluster;

import static io.lineal.config.Units.GIB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.config.Address;
import io.lineal.config.ClusterConfig;
import io.lineal.config.NodeConfig;
import io.lineal.config.SiteConfig;
import io.lineal.server.process.JvmOptions;
import io.lineal.server.process.Machine;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterPlannerTest {
  private static final ClusterDirectory DIRECTORY = new ClusterDirectory(Path.of("/cluster"));
  private static final ClusterOptions DEFAULTS = ClusterOptions.forDirectory(DIRECTORY.root());
  private static final Machine LARGE = new Machine(32, 125 * GIB);
  private static final Machine SMALL = new Machine(2, 16 * GIB);

  @Test
  void usesALargeMachine() {
    ClusterConfig config = createConfig(DEFAULTS, LARGE, 80 * GIB);

    assertThat(config.getNodes()).hasSize(25);
    assertThat(config.partitionCount()).isEqualTo(4);
    assertThat(config.settings().storageThreads()).isEqualTo(2);
    assertThat(config.getStorageNodes()).allMatch(node -> node.respPortCount() == 2);
    assertThat(config.settings().cacheBytes()).isEqualTo(6 * GIB);
    assertThat(config.settings().maxLogBytes()).isEqualTo(6 * GIB);
    assertThat(JvmOptions.forNode(config, config.getNode("us-west-storage-1"), LARGE))
        .contains("-XX:+UseZGC", "-Xmx2048m");
    assertThat(config.getRoundTrip(config.getSite("us-east").id(), config.getSite("ap-east").id()))
        .isEqualTo(Duration.ofMillis(140));
  }

  @Test
  void fitsQueueGroupsAndAddedNodesIntoTheSitePorts() {
    ClusterOptions options =
        new ClusterOptions(DIRECTORY.root(), false, 2, 3, 3, 4, null, null, Map.of(), false);
    ClusterConfig config = createConfig(options, LARGE, 80 * GIB);
    List<NodeConfig> added =
        ClusterPlanner.planNodes(config, 0, ProcessRole.QUEUE, 3, 5, DIRECTORY);

    ClusterConfig grown = config.withSite(config.getSite(0).withNodes(added));

    assertThat(grown.sites()).map(SiteConfig::countQueueGroups).containsExactly(5, 4);
    assertThatThrownBy(
            () -> ClusterPlanner.planNodes(grown, 0, ProcessRole.STORAGE, 3, 1, DIRECTORY))
        .hasMessageContaining("has ports for 2 more");
    assertThatThrownBy(() -> config.getSite(0).withNode(added.getFirst()))
        .hasMessageContaining(
            "group 5 of site us-west has only the queue nodes [us-west-queue-13]");
  }

  @Test
  void fitsASmallMachine() {
    ClusterConfig config = createConfig(DEFAULTS, SMALL, 10 * GIB);

    assertThat(config.partitionCount()).isEqualTo(2);
    assertThat(config.settings().cacheBytes()).isLessThan(GIB / 4);
    assertThat(config.settings().maxLogBytes()).isEqualTo(GIB);
    assertThat(config.settings().suspicionTimeout()).isGreaterThan(Duration.ofSeconds(1));
    assertThat(JvmOptions.forNode(config, config.getNode("us-west-storage-1"), SMALL))
        .contains("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xmx384m");
  }

  @Test
  void keepsTheLargestClusterWithinItsPortRange() {
    ClusterOptions largest = DEFAULTS.withStorageNodeCount(23).withQueueNodeCount(5);
    ClusterConfig config = createConfig(largest, LARGE, GIB);

    assertThat(config.getNodes())
        .flatMap(node -> node.getAddresses())
        .map(Address::port)
        .allMatch(port -> port >= 7000 && port < 7500)
        .doesNotContain(7098, 7099);
    assertThatThrownBy(() -> createConfig(largest.withStorageNodeCount(24), LARGE, GIB))
        .hasMessage("--storage-nodes must be from 1 to 23, but is 24");
  }

  @Test
  void aRestartMayChangeSettingsButNotTheShape() {
    ClusterConfig config = createConfig(DEFAULTS.withSiteCount(3), LARGE, GIB);

    assertThat(ClusterPlanner.updateConfig(config, DEFAULTS.withSiteCount(3))).isEqualTo(config);
    assertThat(ClusterPlanner.updateConfig(config, DEFAULTS.withSetting("storage.threads", "3")))
        .returns(3, updated -> updated.settings().storageThreads())
        .returns(4, ClusterConfig::partitionCount);
    assertThatThrownBy(() -> ClusterPlanner.updateConfig(config, DEFAULTS.withPartitionCount(8)))
        .hasMessageContaining("--partitions 4, which cannot change to 8");
  }

  private static ClusterConfig createConfig(
      ClusterOptions options, Machine machine, long diskBytes) {
    return new ClusterPlanner(options, DIRECTORY).createConfig(machine, diskBytes);
  }
}
