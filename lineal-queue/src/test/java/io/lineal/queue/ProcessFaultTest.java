package io.lineal.queue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.PooledByteBufAllocator;
import java.io.IOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Signals sent to three queue processes while appends are in flight. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class ProcessFaultTest {
  private static final NumberedEntries ENTRIES = new NumberedEntries(15_000);

  private ProcessSite site;
  private QueueClient client;
  private QueueClient standbyClient;
  private int partition;

  @BeforeAll
  void startSite(@TempDir Path directory) throws Exception {
    site = new ProcessSite(directory, 3);
    site.startAll();
    client = site.joinClient();
    standbyClient = site.joinClient();
  }

  @BeforeEach
  void selectNextPartition() {
    site.awaitQuorumOfAll();
    partition++;
  }

  /** A failed test must not leave a node frozen or dead for the next. */
  @AfterEach
  void restoreNodes() throws IOException {
    for (int index = 0; index < 3; index++) {
      site.restoreNode(index);
    }
  }

  @AfterAll
  void stopSite() {
    site.close();
  }

  /** Fails over with appends in flight, and checks that nothing acknowledged is lost. */
  private BlockingWriter takeOver(BlockingWriter previous) {
    ENTRIES.send(previous, 20);
    BlockingWriter next = site.open(standbyClient, partition);
    previous.awaitOutcome();
    ENTRIES.verify(next, previous.getCommittedPosition());
    return next;
  }

  @Test
  void commitsAndFailsOverWithTheZooKeeperLeaderKilled() throws IOException {
    BlockingWriter writer = site.open(client, partition);
    ENTRIES.send(writer, 50);
    int victim = site.findZooKeeperLeader();

    site.stopNode(victim);

    ENTRIES.commit(writer, 200);
    ENTRIES.commit(takeOver(writer), 50);
    site.start(victim);
    site.awaitRepair();
  }

  @Test
  void commitsAndFailsOverWithEachNodeFrozen() throws IOException {
    BlockingWriter writer = site.open(client, partition);
    for (int victim = 0; victim < 3; victim++) {
      ENTRIES.send(writer, 50);

      site.freezeNode(victim);

      ENTRIES.commit(writer, 50);
      writer = takeOver(writer);
      ENTRIES.commit(writer, 50);
      site.resumeNode(victim);
      site.awaitRepair();
      site.awaitQuorumOfAll();
    }
  }

  @Test
  void boundsMemoryForAFrozenNodeAndRepairsItLater() throws IOException {
    NumberedEntries largeEntries = new NumberedEntries(1 << 20);
    BlockingWriter writer = site.open(client, partition);
    int victim = (site.findZooKeeperLeader() + 1) % 3;
    long initialBytes = getDirectMemoryBytes();

    site.freezeNode(victim);
    largeEntries.commit(writer, 250);
    long growthBytes = getDirectMemoryBytes() - initialBytes;
    site.resumeNode(victim);

    assertThat(growthBytes).isLessThan(150 << 20);
    site.awaitRepair();
    largeEntries.verify(site.open(standbyClient, partition), 250);
    site.open(client, partition).getWriter().trim(251);
  }

  /** The frozen node's reads are answered by another node, and then by itself. */
  @Test
  void freesTheLateAnswersOfAResumedNode() throws IOException {
    NumberedEntries largeEntries = new NumberedEntries(1 << 20);
    BlockingWriter writer = site.open(client, partition);
    largeEntries.commit(writer, 27);
    site.awaitRepair();
    int victim = (site.findZooKeeperLeader() + 1) % 3;
    long initialBytes = PooledByteBufAllocator.DEFAULT.pinnedDirectMemory();

    for (int round = 0; round < 4; round++) {
      site.freezeNode(victim);
      largeEntries.verify(writer, 27);
      site.resumeNode(victim);
      largeEntries.verify(writer, 27);
    }

    await()
        .atMost(TaskQueue.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(PooledByteBufAllocator.DEFAULT.pinnedDirectMemory() - initialBytes)
                    .isLessThan(30 << 20));
    writer.getWriter().trim(28);
  }

  private static long getDirectMemoryBytes() {
    return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .mapToLong(BufferPoolMXBean::getMemoryUsed)
        .sum();
  }

  @Test
  void commitsWithANodeThatKeepsStalling() throws IOException {
    BlockingWriter writer = site.open(client, partition);
    for (int round = 0; round < 20; round++) {
      site.freezeNode(0);
      ENTRIES.commit(writer, 30);
      site.resumeNode(0);
      ENTRIES.send(writer, 2);
    }

    takeOver(writer);
    site.awaitRepair();
  }

  @Test
  void failsTheWriterWhileAMajorityIsFrozen() throws IOException {
    BlockingWriter writer = site.open(client, partition);
    ENTRIES.commit(writer, 10);
    site.freezeNode(0);
    site.freezeNode(1);

    ENTRIES.send(writer, 1);
    writer.awaitOutcome();
    site.resumeNode(0);
    site.resumeNode(1);

    assertThat(writer.getFailure()).hasMessageContaining("no majority");
    site.awaitQuorumOfAll();
    ENTRIES.verify(site.open(standbyClient, partition), 10);
  }

  @Test
  void restartsAfterEveryNodeIsKilled() throws IOException {
    BlockingWriter writer = site.open(client, partition);
    ENTRIES.send(writer, 300);

    site.stopAll();
    writer.awaitOutcome();
    site.startAll();

    BlockingWriter next = site.open(standbyClient, partition);
    assertThat(next.getWriter().getEpoch()).isEqualTo(2);
    ENTRIES.verify(next, writer.getCommittedPosition());
    ENTRIES.commit(next, 10);
  }
}
