package io.lineal.queue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Q4: disks and addresses that belong to other nodes. */
class IdentityTest {
  private static final SiteIdentity OTHER_SITE = new SiteIdentity("test", "b");
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(2);

  @TempDir Path directory;

  @Test
  void refusesTheDiskOfAnotherSiteOrNode() throws Exception {
    try (TestSite site = new TestSite(directory, 3)) {
      startAndCommit(site, "a");
      site.stopAll();
      Path disk = site.getDirectory(0);

      QueueNodeSettings otherSite = new QueueNodeSettings(OTHER_SITE, site.getAddresses(), 0, disk);
      assertThatThrownBy(() -> QueueNode.start(otherSite).close())
          .hasMessageContainingAll(disk.toString(), "of site a", "of site b");
      assertThatThrownBy(
              () ->
                  QueueNode.start(
                          new QueueNodeSettings(TestSite.SITE, site.getAddresses(), 1, disk))
                      .close())
          .hasMessageContaining(
              "belongs to queue node " + site.getAddresses().getFirst().getQueueNodeId());

      // A directory of the first release has no identity file.
      Files.delete(disk.resolve("identity"));
      try (QueueNode node = QueueNode.start(otherSite)) {
        assertThatThrownBy(node::awaitTermination)
            .hasMessageContainingAll("to site a", "expected site b");
      }
      Files.writeString(disk.resolve("identity"), "damaged");
      site.startAll();
      assertThat(site.open(site.joinClient(), 0).readTexts()).containsExactly("a");
    }
  }

  @Test
  void peerWithTheDiskOfAnEarlierQueueNeitherCountsNorStopsTheOthers() throws Exception {
    try (TestSite site = new TestSite(directory, 3)) {
      startAndCommit(site, "old");
      site.stopAll();
      Path oldDisk = Files.move(site.getDirectory(0), directory.resolve("old"));
      TestFiles.delete(site.getDirectory(1));
      TestFiles.delete(site.getDirectory(2));
      startAndCommit(site, "new");
      site.stopAll();
      TestFiles.delete(site.getDirectory(0));
      Files.move(oldDisk, site.getDirectory(0));

      site.startNode(0);
      site.startNode(1);
      assertNeverReady(site, 0, 1);
      site.start(2);
      site.awaitReady(1);

      assertThat(site.open(site.joinClient(), 0).readTexts()).containsExactly("new");
      assertThat(site.isReady(0)).isFalse();
    }
  }

  @Test
  void servingNodeOfAnotherClusterAtAMembersAddressCountsForNothing() throws Exception {
    try (TestSite site = new TestSite(directory, 3)) {
      startAndCommit(site, "a");
      site.stopNode(0);
      QueueNodeAddress address = site.getAddresses().getFirst();
      SiteIdentity foreign = new SiteIdentity("other", "a");
      try (QueueNode _ =
          QueueNode.start(
              new QueueNodeSettings(foreign, List.of(address), 0, directory.resolve("foreign")))) {
        await().atMost(TaskQueue.TIMEOUT).until(() -> QueueNode.isReady(address, foreign, null));
        assertThat(site.isReady(0)).isFalse();
        site.awaitReady(1, 2);

        // The first node is asked first, and its empty ZooKeeper would get a new site record.
        assertThat(site.open(site.joinClient(), 0).readTexts()).containsExactly("a");
        try (MetadataStore metadata = new MetadataStore(List.of(address), foreign, null)) {
          assertThat(metadata.read(SiteRecord.PATH, new Deadline("a read", TaskQueue.TIMEOUT)))
              .isEmpty();
        }
      }
    }
  }

  /** The two nodes have the same ports, as members of two clusters on one network may. */
  @Test
  void zooKeeperPeersOfDifferentClustersFormNoQuorum() throws Exception {
    try (TestSite site = new TestSite(directory, 3);
        EmbeddedZooKeeper first = startZooKeeper(site, 0, TestSite.SITE);
        EmbeddedZooKeeper foreign = startZooKeeper(site, 1, new SiteIdentity("other", "a"))) {
      await().during(OBSERVATION_TIME).until(() -> !first.isServing() && !foreign.isServing());

      try (EmbeddedZooKeeper third = startZooKeeper(site, 2, TestSite.SITE)) {
        await().atMost(TaskQueue.TIMEOUT).until(() -> first.isServing() && third.isServing());
        assertThat(foreign.isServing()).isFalse();
      }
    }
  }

  private static EmbeddedZooKeeper startZooKeeper(
      TestSite site, int index, SiteIdentity siteIdentity) throws IOException {
    QueueNodeSettings settings =
        new QueueNodeSettings(siteIdentity, site.getAddresses(), index, site.getDirectory(index));
    QueueNodeIdentity identity =
        new QueueNodeIdentity(siteIdentity, settings.getAddress().getQueueNodeId());
    EmbeddedZooKeeper.setProperties(null);
    return new EmbeddedZooKeeper(
        settings,
        () -> identity,
        Map.of(),
        new ZooKeeperFiles(site.getDirectory(index)),
        QueueMembership.createUnstored(site.getConfiguredNodes()),
        Throwable::printStackTrace);
  }

  /** Returns once every node has recorded the site's queue ID. */
  private static void startAndCommit(TestSite site, String text) throws IOException {
    site.startAll();
    site.open(site.joinClient(), 0).commit(text);
    for (int index = 0; index < 3; index++) {
      Path file = site.getDirectory(index).resolve("identity");
      await().atMost(TaskQueue.TIMEOUT).until(() -> Files.exists(file));
    }
  }

  private static void assertNeverReady(TestSite site, int... indexes) {
    await().during(OBSERVATION_TIME).until(() -> IntStream.of(indexes).noneMatch(site::isReady));
  }
}
