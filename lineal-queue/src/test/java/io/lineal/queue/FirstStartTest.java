package io.lineal.queue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Q6. Of four nodes, 0 to 2 vote, and 0, 1 and 3 are the ensemble of partition 1. */
final class FirstStartTest {
  private static final int PARTITION = 1;
  private static final int[] ENSEMBLE_MAJORITY = {0, 3};

  @TempDir Path directory;

  @Test
  void majorityOfAnEnsembleServesAlthoughItStartsAfterAStorageNode() throws IOException {
    try (TestSite site = new TestSite(directory, 4)) {
      site.startAll();
      for (int index : ENSEMBLE_MAJORITY) {
        site.stopNode(index);
        TestFiles.delete(site.getDirectory(index));
      }
      QueueClient earlyClient = site.createClient();
      String lateNodeId = site.getAddresses().get(0).getQueueNodeId();
      // An attempt that meets a ZooKeeper election fails for another cause, and is repeated.
      await()
          .atMost(TaskQueue.TIMEOUT)
          .until(
              () -> {
                Throwable failure =
                    catchThrowable(() -> earlyClient.joinCluster(TestSite.IDENTITY, null));
                return failure == null || failure.toString().contains(lateNodeId + " is not ready");
              });

      site.start(ENSEMBLE_MAJORITY);
      QueueClient client = site.joinClient();
      site.awaitQuorumOfAll();

      BlockingWriter writer = site.open(client, PARTITION);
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
    try (TestSite site = new TestSite(directory, 4)) {
      site.startAll();
      site.joinClient();
      site.stopNode(1);
      site.awaitQuorum(0, 2, 3);
      site.awaitReady(0, 2, 3);
      site.open(site.joinClient(), PARTITION).commit("a");
      for (int index : ENSEMBLE_MAJORITY) {
        site.stopNode(index);
        TestFiles.delete(site.getDirectory(index));
      }

      for (int index : List.of(0, 1, 3)) {
        site.startNode(index);
      }

      await()
          .failFast(() -> site.isReady(0) || site.isReady(3))
          .during(Duration.ofSeconds(3))
          .atMost(TaskQueue.TIMEOUT)
          .until(() -> !site.isReady(0) && !site.isReady(3));
      assertThat(site.fetchStatus(0).diskState()).isEqualTo(DiskState.INCOMPLETE);
      assertThat(site.fetchStatus(3).diskState()).isEqualTo(DiskState.INCOMPLETE);
    }
  }
}
