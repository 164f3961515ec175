package io.lineal.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.client.LinealClient;
import io.lineal.client.LinealException;
import io.lineal.client.ReadOptions;
import io.lineal.client.Write;
import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.NodeConfig;
import io.lineal.tools.SiteClients;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A site keeps the writes that it has imported without their origin. */
class ImportDurabilityTest {
  private static final int WEST = 0;
  private static final int EAST = 1;
  private static final List<String> KEYS = IntStream.range(0, 30).mapToObj(n -> "u" + n).toList();

  private LocalCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster =
        LocalCluster.start(
            ClusterOptions.forTemporaryDirectory()
                .withSiteCount(2)
                .withStorageNodeCount(1)
                .withQueueNodeCount(1));
  }

  @AfterEach
  void removeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void importsSurviveTheirOriginsDestructionDuringAPowerLoss() throws IOException {
    writePasswordsAtWest("new");
    cluster.killNode(
        cluster.getConfig().getNodes().stream().map(NodeConfig::name).toArray(String[]::new));
    for (NodeConfig node : cluster.getConfig().getNodes()) {
      if (node.site() == WEST) {
        cluster.wipeNode(node.name());
      }
      cluster.startNode(node.name());
    }

    await()
        .atMost(LocalCluster.START_TIMEOUT)
        .untilAsserted(
            () ->
                CommandResult.runCommand(
                        "site",
                        "rebuild",
                        "--directory",
                        cluster.getDirectory(),
                        "--site",
                        "us-west")
                    .assertSuccess());

    awaitPasswords(WEST, "new");
    awaitPasswords(EAST, "new");
  }

  @Test
  void siteThatRestartsDuringACutReadsItsImportsAlsoAfterAChangeOfTheSetting() throws IOException {
    writePasswordsAtWest("first");
    restartEastDuringCut("first");

    restartWithImportsByReference();
    writePasswordsAtWest("second");
    restartEastDuringCut("second");
  }

  private void restartEastDuringCut(String expectedPassword) throws IOException {
    String name = cluster.getConfig().sites().get(EAST).storageNodes().getFirst().name();
    cluster.getWan().cutSite(EAST);
    cluster.killNode(name);
    cluster.startNode(name);
    awaitPasswords(EAST, expectedPassword);
    cluster.getWan().heal();
  }

  private void restartWithImportsByReference() throws IOException {
    cluster.stop();
    LocalCluster.start(
            ClusterOptions.forDirectory(cluster.getDirectory())
                .withSetting("replication.imports", "reference"))
        .close();
  }

  /** Returns once the east has applied the writes. */
  private void writePasswordsAtWest(String password) {
    try (LinealClient west = connectClient(WEST)) {
      Write write = Write.replace(Map.of("password", password)).withMasterSite(WEST);
      for (String key : KEYS) {
        // The second write is an ordinary one at the master: no insert and no move.
        west.write(key, Write.replace(Map.of("password", "old")).withMasterSite(WEST));
        west.write(key, write);
      }
    }
    awaitPasswords(EAST, password);
  }

  private void awaitPasswords(int site, String expectedPassword) {
    await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptionsInstanceOf(LinealException.class)
        .untilAsserted(
            () -> {
              try (LinealClient client = connectClient(site)) {
                assertThat(KEYS)
                    .map(key -> client.get(key, ReadOptions.ANY).getString("password"))
                    .containsOnly(expectedPassword);
              }
            });
  }

  private LinealClient connectClient(int site) {
    return SiteClients.connectClient(cluster.getConfig().sites().get(site));
  }
}
