package io.lineal.queue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.lineal.queue.journal.LedgerIds;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Q7: real queue nodes in groups of three. */
final class QueueGroupsTest {
  private static final int PARTITION_COUNT = TestSite.IDENTITY.partitionCount();

  @TempDir Path directory;

  @Test
  void eachGroupSurvivesALostDiskAndALostGroupStopsOnlyItsLogs() throws Exception {
    try (TestSite site = new TestSite(directory, 0)) {
      IntStream.range(0, 9).forEach(index -> site.addAddress(index / 3 + 1));
      site.startAll();
      QueueClient client = site.joinClient();
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        site.openWithRetry(client, partition).commit("first");
      }

      // The node of each group that votes in ZooKeeper.
      for (int index : List.of(0, 3, 6)) {
        wipeNode(site, index);
      }
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        site.openWithRetry(client, partition).commit("second");
      }
      site.start(0, 3, 6);
      assertThat(site.fetchStatus(3).inventory().entries())
          .map(range -> LedgerIds.getPartition(range.ledgerId()))
          .filteredOn(partition -> partition < PARTITION_COUNT)
          .containsOnly(1);

      site.stopNode(2);
      wipeNode(site, 0);
      wipeNode(site, 1);
      site.startNode(0);
      site.startNode(1);
      for (int partition : List.of(1, 2)) {
        BlockingWriter writer = site.openWithRetry(client, partition);
        writer.commit("third");
        assertThat(writer.readTexts()).containsExactly("first", "second", "third");
      }
      // F5: the six intact nodes of the other groups do not make up for this group's majority.
      site.startNode(2);
      await()
          .during(Duration.ofSeconds(2))
          .atMost(TaskQueue.TIMEOUT)
          .until(() -> !site.isReady(0) && !site.isReady(1));
    }
  }

  @Test
  void refusesAGroupUntilTheSiteIsMarked() throws Exception {
    try (TestSite site = new TestSite(directory, 3)) {
      site.startAll();
      QueueClient client = site.joinClient();
      QueueNodeAddress address = site.addAddress(2);

      assertThatThrownBy(() -> client.addNode(address, 2)).hasMessageContaining("upgrade finalize");
      SiteMark.markSite(client);
      client.addNode(address, 2);

      assertThat(client.refreshMembership().members())
          .map(QueueMember::group)
          .containsExactly(1, 1, 1, 2);
    }
  }

  private static void wipeNode(TestSite site, int index) throws IOException {
    site.stopNode(index);
    MoreFiles.deleteRecursively(site.getDirectory(index), RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
