package io.lineal.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.client.Admin;
import io.lineal.client.LinealClient;
import io.lineal.config.NodeConfig;
import io.lineal.config.SiteConfig;
import io.lineal.protocol.admin.ReplicaCommand.DrainSite;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** K1: a takeover that one partition refuses fences no other partition. */
class RefusedTakeoverTest {
  @Test
  void partitionInWhichAllSurvivorsAreDrainedStopsTheWholeTakeover() throws IOException {
    try (SecuredCluster secured = new SecuredCluster(3, 2, 1)) {
      List<SiteConfig> sites = secured.getCluster().getConfig().sites();
      for (SiteConfig survivor : sites.subList(1, 3)) {
        drainFirstPartition(secured, survivor);
      }
      killSite(secured, sites.getFirst());

      secured
          .runCommand(
              "site", "takeover", "--site", sites.getFirst().name(), "--yes", "--site-is-stopped")
          .assertFailure(1, "the takeover is refused: all surviving sites are drained");

      assertThat(fetchSiteStatus(secured, sites.get(1))).doesNotContain("taken over");
    }
  }

  @Test
  void siteThatWasTakenOverEarlierDoesNotSkipTheCheck() throws IOException {
    try (SecuredCluster secured = new SecuredCluster(4, 2, 1)) {
      List<SiteConfig> sites = secured.getCluster().getConfig().sites();
      String earlierSite = sites.getLast().name();
      killSite(secured, sites.getLast());
      secured
          .runCommand("site", "takeover", "--site", earlierSite, "--yes", "--site-is-stopped")
          .assertSuccess();
      for (SiteConfig survivor : sites.subList(1, 3)) {
        drainFirstPartition(secured, survivor);
      }
      killSite(secured, sites.getFirst());

      secured
          .runCommand(
              "site",
              "takeover",
              "--site",
              sites.getFirst().name() + "," + earlierSite,
              "--yes",
              "--site-is-stopped")
          .assertFailure(1, "the takeover is refused: all surviving sites are drained");

      assertThat(fetchSiteStatus(secured, sites.get(1)))
          .doesNotContain(sites.getFirst().name() + " taken over");
    }
  }

  private static void killSite(SecuredCluster secured, SiteConfig site) throws IOException {
    secured
        .getCluster()
        .killNode(site.listNodes().stream().map(NodeConfig::name).toArray(String[]::new));
  }

  /** A node passes the command only to the partitions that it leads. */
  private static void drainFirstPartition(SecuredCluster secured, SiteConfig site)
      throws IOException {
    try (LinealClient client =
        secured.createBuilder(site.storageNodes().getFirst(), secured.readAdminToken()).connect()) {
      Admin admin = client.getAdmin();
      int node = site.storageNodes().getFirst().id();
      await()
          .atMost(SecuredCluster.TIMEOUT)
          .until(() -> admin.getLeader(0) == node && admin.getLeader(1) != node);
      var _ = admin.runCommandAsync(node, new DrainSite()).join();
      await()
          .atMost(SecuredCluster.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(fetchSiteStatus(secured, site))
                      .contains("partition 0  DRAIN", "partition 1  SERVING"));
    }
  }

  private static String fetchSiteStatus(SecuredCluster secured, SiteConfig site) {
    return secured.runCommand("site", "status", "--site", site.name()).assertSuccess().output();
  }
}
