package io.lineal.queue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Q6 on six queue nodes. Nodes 0 to 2 vote, and nodes 3 to 5 are the ensemble of partition 1. */
final class FirstStartTest {
  private static final int PARTITION = 1;

  @TempDir Path directory;

  @Test
  void majorityOfAnEnsembleServesAlthoughItStartsAfterAStorageNode() throws IOException {
    try (TestSite site = new TestSite(directory, 6)) {
      site.startAll();
      for (int index = 4; index < 6; index++) {
        site.stopNode(index);
        TestFiles.delete(site.getDirectory(index));
      }
      QueueClient earlyClient = site.createClient();
      String lateNodeId = site.getAddresses().get(4).getBookieId();
      // An attempt that meets a ZooKeeper election fails for another cause, and is repeated.
      await()
          .atMost(TaskQueue.TIMEOUT)
          .until(
              () -> {
                Throwable failure =
                    catchThrowable(() -> earlyClient.joinCluster(TestSite.IDENTITY, null));
                return failure == null || failure.toString().contains(lateNodeId + " is not ready");
              });

      site.start(4, 5);

      BlockingWriter writer = site.open(site.joinClient(), PARTITION);
      writer.commit("a");
      assertThat(writer.readTexts()).containsExactly("a");
    }
  }

  /** The other three may hold the site's queue, if the first three are being added to it. */
  @Test
  void emptyNodesFormNoQuorumWhileAListedNodeIsSilent() throws IOException {
    try (TestSite site = new TestSite(directory, 6)) {
      for (int index = 0; index < 3; index++) {
        site.startNode(index);
      }

      await()
          .during(Duration.ofSeconds(2))
          .atMost(TaskQueue.TIMEOUT)
          .ignoreExceptionsInstanceOf(IOException.class)
          .until(() -> site.fetchStatus(0).diskState() == DiskState.INCOMPLETE);
      site.start(3, 4, 5);
      site.awaitReady(0, 1, 2);
    }
  }

  /** The remaining node has no entry, so only the site's record shows that one may be lost. */
  @Test
  void majorityOfAnEnsembleThatLostItsDisksDoesNotServe() throws IOException {
    try (TestSite site = new TestSite(directory, 6)) {
      site.startAll();
      site.joinClient();
      site.stopNode(3);
      site.open(site.joinClient(), PARTITION).commit("a");
      for (int index = 4; index < 6; index++) {
        site.stopNode(index);
        TestFiles.delete(site.getDirectory(index));
      }

      for (int index = 3; index < 6; index++) {
        site.startNode(index);
      }

      await().during(Duration.ofSeconds(3)).until(() -> !site.isReady(4) && !site.isReady(5));
      assertThat(site.fetchStatus(4).diskState()).isEqualTo(DiskState.INCOMPLETE);
      assertThat(site.fetchStatus(5).diskState()).isEqualTo(DiskState.INCOMPLETE);
    }
  }
}
