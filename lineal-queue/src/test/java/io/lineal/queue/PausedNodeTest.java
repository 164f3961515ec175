package io.lineal.queue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PausedNodeTest {
  @TempDir Path directory;

  @Test
  void resumedZooKeeperLeaderIsNotReadyWithoutItsQuorum() throws Exception {
    try (ProcessSite site = new ProcessSite(directory, 3)) {
      site.startAll();
      site.joinClient();
      site.awaitQuorumOfAll();
      int leader =
          await()
              .atMost(TaskQueue.TIMEOUT)
              .ignoreExceptions()
              .until(site::findZooKeeperLeader, _ -> true);
      for (int index = 0; index < 3; index++) {
        site.freezeNode(index);
      }
      // This is the length of the pause.
      Thread.sleep(EmbeddedZooKeeper.QUORUM_TIMEOUT.multipliedBy(2));

      site.resumeNode(leader);

      assertThat(site.isReady(leader)).isFalse();
      site.resumeNode((leader + 1) % 3);
      site.awaitReady(leader);
    }
  }
}
