package io.lineal.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.lineal.client.Admin;
import io.lineal.client.RefusedException;
import io.lineal.client.Write;
import io.lineal.config.ClusterConfig;
import io.lineal.config.NodeConfig;
import io.lineal.protocol.admin.MembershipCommand.RegisterSite;
import io.lineal.protocol.admin.ReplicaCommand.AddSite;
import io.lineal.protocol.admin.ReplicaCommand.RebuildSite;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** F12: site 0 starts on earlier copies of all its disks. */
class RolledBackSiteTest {
  @TempDir Path directory;

  @Test
  void siteAnswersNothingUntilARebuildHasRestoredItsWrites() throws IOException {
    ClusterConfig config = TestConfigs.create(directory, 2, 1, 1);
    try (TestCluster cluster = new TestCluster(config)) {
      cluster.startAll();
      writePassword(cluster, "old");
      cluster.stopAll();
      copyDisks(config);
      cluster.startAll();
      long version = writePassword(cluster, "new");

      assertCopiesNeedARebuild(cluster, version);
    }
  }

  @Test
  void copiesFromBeforeTheSiteServedNeedARebuildToo() throws IOException {
    ClusterConfig config = TestConfigs.create(directory, 2, 1, 1);
    try (TestCluster cluster = new TestCluster(config)) {
      cluster.startQueue(0);
      cluster.startNode(0);
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> cluster.getStatus(0).at("/replicas/0/position").asLong() > 0);
      cluster.stopAll();
      copyDisks(config);
      cluster.startAll();

      assertCopiesNeedARebuild(cluster, writePassword(cluster, "new"));
    }
  }

  private void assertCopiesNeedARebuild(TestCluster cluster, long version) throws IOException {
    restartOnCopies(cluster);
    waitUntilStateIs(cluster, "LOST");

    await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreExceptions()
        .until(
            () -> {
              var _ = cluster.getClient(0).getAdmin().runCommandAsync(0, new RebuildSite()).join();
              return cluster.getStatus(0).get("ready").asBoolean();
            });
    assertThat(cluster.getClient(0).get("user").getString("password")).isEqualTo("new");
    assertThat(writePassword(cluster, "newest")).isGreaterThan(version);
  }

  /** The copies lack no write, but site 1 has seen a later epoch than they have. */
  @Test
  void siteWhoseCopiesLackOnlyEpochsReplicatesAgain() throws IOException {
    ClusterConfig config = TestConfigs.create(directory, 2, 1, 1);
    try (TestCluster cluster = new TestCluster(config)) {
      cluster.startAll();
      writePassword(cluster, "old");
      cluster.getClient(0).write("user", Write.update(Map.of("site", "0")).withMasterSite(0));
      cluster.stopAll();
      copyDisks(config);
      cluster.startAll();
      for (int count = 0; count < 2; count++) {
        cluster.stopNode(0);
        cluster.startAll();
      }

      restartOnCopies(cluster);

      cluster.waitUntilReady(0);
      await()
          .atMost(TestCluster.TIMEOUT)
          .ignoreExceptionsInstanceOf(RefusedException.class)
          .until(() -> "old".equals(cluster.getClient(1).get("user").getString("password")));
      writePassword(cluster, "new");
      assertThat(cluster.getClient(1).get("user").getString("password")).isEqualTo("new");
    }
  }

  @Test
  void copiesFromBeforeTheFirstAdditionWaitForTheSiteThatTheFileLists() throws IOException {
    ClusterConfig config = TestConfigs.create(directory, 2, 1, 1);
    restoreCopiesFromBeforeTheAddition(config);

    try (TestCluster cluster = new TestCluster(config)) {
      cluster.startQueue(0);
      cluster.startNode(0);
      waitUntilStateIs(cluster, "UNCONFIRMED");
      // The quorum of a site's log confirms it after 3 s.
      await()
          .during(Duration.ofSeconds(5))
          .atMost(TestCluster.TIMEOUT)
          .until(() -> !cluster.getStatus(0).get("ready").asBoolean());

      cluster.startQueue(1);
      cluster.startNode(1);
      waitUntilStateIs(cluster, "LOST");
    }
  }

  /** Neither its disks nor its configuration tell site 0 that there is a site to wait for. */
  @Test
  @ExpectedToFail(
      value =
          "Bug 324: a site whose copies and file are from when it was the only one serves at once",
      withExceptions = AssertionError.class)
  void copiesFromBeforeTheFirstAdditionServeNoOutdatedRecord() throws IOException {
    ClusterConfig config = TestConfigs.create(directory, 2, 1, 1);
    restoreCopiesFromBeforeTheAddition(config);

    try (TestCluster cluster = new TestCluster(config.withoutSite(config.getSite(1)))) {
      cluster.startAll();

      assertThat(cluster.getClient(0).get("user").getString("password")).isNotEqualTo("old");
    }
  }

  private void restoreCopiesFromBeforeTheAddition(ClusterConfig config) throws IOException {
    try (TestCluster cluster = new TestCluster(config.withoutSite(config.getSite(1)))) {
      cluster.startAll();
      cluster.getClient(0).write("user", Write.update(Map.of("password", "old")));
    }
    copyDisks(config);
    try (TestCluster cluster = new TestCluster(config)) {
      for (int site = 0; site < 2; site++) {
        cluster.startQueue(site);
        cluster.startNode(site);
      }
      await()
          .atMost(TestCluster.TIMEOUT)
          .ignoreExceptions()
          .until(
              () -> {
                Admin admin = cluster.getClient(0).getAdmin();
                var _ = admin.runCommandAsync(0, new RegisterSite(1, "site1")).join();
                var _ = admin.runCommandAsync(0, new AddSite(1)).join();
                return cluster.getStatus(1).get("ready").asBoolean();
              });
      writePassword(cluster, "new");
    }
    restoreCopies(config);
  }

  /** Site 0 must not be ready at any time during the wait. */
  private static void waitUntilStateIs(TestCluster cluster, String expectedState) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () -> {
              JsonNode status = cluster.getStatus(0);
              assertThat(status.get("ready").asBoolean()).isFalse();
              return status.at("/replicas/0/site_condition/state").asText().equals(expectedState);
            });
  }

  private void copyDisks(ClusterConfig config) throws IOException {
    for (NodeConfig node : config.getSite(0).listNodes()) {
      copyDirectory(node.dataDirectory(), getCopyPath(node));
    }
  }

  private void restartOnCopies(TestCluster cluster) throws IOException {
    cluster.stopNode(0);
    cluster.stopQueue(0);
    restoreCopies(cluster.getConfig());
    cluster.startQueue(0);
    cluster.startNode(0);
  }

  private void restoreCopies(ClusterConfig config) throws IOException {
    for (NodeConfig node : config.getSite(0).listNodes()) {
      Files.move(node.dataDirectory(), directory.resolve(node.name() + "-current"));
      Files.move(getCopyPath(node), node.dataDirectory());
    }
  }

  private static long writePassword(TestCluster cluster, String password) {
    Write write = Write.update(Map.of("password", password)).withSiteCount(2);
    return await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreExceptionsInstanceOf(RefusedException.class)
        .until(() -> cluster.getClient(0).write("user", write).version(), version -> version > 0);
  }

  private Path getCopyPath(NodeConfig node) {
    return directory.resolve(node.name() + "-copy");
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
