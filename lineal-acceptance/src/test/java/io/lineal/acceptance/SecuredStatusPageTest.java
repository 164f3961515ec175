package io.lineal.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.StorageNodeConfig;
import io.lineal.security.SecurityAdmin;
import io.lineal.security.SecurityDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * The states of the status page that leave a cluster changed, in one sequence to save its start.
 */
final class SecuredStatusPageTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int FAILOVER_COUNT = 4;

  @AutoClose
  private final LocalCluster cluster =
      LocalCluster.start(
          ClusterOptions.forTemporaryDirectory()
              .withSecure(true)
              .withSiteCount(1)
              .withQueueNodeCount(1));

  private final StorageNodeConfig node = cluster.getConfig().getStorageNodes().getFirst();

  @AutoClose
  private final StatusPage page = new StatusPage(node.getHttpAddress(), readAdminToken());

  SecuredStatusPageTest() throws IOException {}

  @Test
  void headlineNamesACertificateFrequentFailoversAndARemovedToken() throws IOException {
    waitForHeadline("All 2 storage nodes ready");

    try (SecurityAdmin admin = new SecurityAdmin(cluster.getConfig())) {
      admin.renewCertificate(node, Duration.ofDays(29));
    }
    waitForHeadline("the certificate of " + node.name() + " expires within 30 days");

    for (int index = 0; index < FAILOVER_COUNT; index++) {
      String leader = cluster.findLeader(0, 0).orElseThrow();
      cluster.killNode(leader);
      await().atMost(TIMEOUT).until(() -> cluster.findLeader(0, 0).isPresent());
      cluster.startNode(leader);
      cluster.waitUntilReady(TIMEOUT);
    }
    for (StorageNodeConfig restarted : cluster.getConfig().getStorageNodes()) {
      cluster.waitUntilRestartable(restarted.name(), TIMEOUT);
      cluster.restartNode(restarted.name()); // Its counters restart, but the failovers still count.
    }
    cluster.waitUntilReady(TIMEOUT);
    waitForHeadline("a partition of us-west failed over more than three times");

    try (SecurityAdmin admin = new SecurityAdmin(cluster.getConfig())) {
      admin.removeIdentity(admin.readIdentities().getFirst().name());
    }
    waitForHeadline("The token is no longer valid");
    assertThat(page.readTexts("#nodes td")).isEmpty();
  }

  private void waitForHeadline(String expected) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(page.readTexts("#summary"))
                    .singleElement()
                    .asString()
                    .contains(expected));
  }

  private String readAdminToken() throws IOException {
    return Files.readString(
            SecurityDirectory.find(cluster.getConfig()).orElseThrow().getAdminTokenFile())
        .strip();
  }
}
