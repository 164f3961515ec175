package io.lineal.queue;

import static io.lineal.queue.StartClaim.Verdict.ACCEPTED;
import static io.lineal.queue.StartClaim.Verdict.DIVERGED;
import static io.lineal.queue.StartClaim.Verdict.SERVING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Q5: node 0 has two disks. */
@Timeout(60)
final class DiskReplacementTest {
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(2);

  @TempDir Path directory;
  private TestSite site;
  private BlockingWriter writer;

  @BeforeEach
  void startSite() throws IOException {
    site = new TestSite(directory, 3);
    site.startAll();
    writer = site.open(site.joinClient(), 0);
    writer.commit("a");
  }

  @AfterEach
  void stopSite() {
    site.close();
  }

  /** The old process keeps its connections, and its ports stay open after it has noticed. */
  @Test
  void runningNodeLosesItsVotesToAReplacementAtAnotherAddress() throws IOException {
    Path newDisk = directory.resolve("replacement");
    try (QueueNode _ = startAtAnotherAddress(newDisk)) {
      await().atMost(TaskQueue.TIMEOUT).until(() -> Files.exists(newDisk.resolve("stamp")));
      writer.commit("b");
    }

    // The replacement and node 2 are a majority, which would lack what the other two commit.
    site.stopNode(2);
    writer.send(new byte[1], 1);

    assertThat(writer.awaitOutcome()).isFalse();
    await().atMost(TaskQueue.TIMEOUT).during(OBSERVATION_TIME).until(() -> !site.isReady(1));
    assertSuperseded(site.getNode(0));
  }

  @Test
  void returningHostExitsAndItsReplacementKeepsVoting() throws IOException {
    site.stopNode(0);
    Path oldDisk = Files.move(site.getDirectory(0), directory.resolve("old"));
    site.start(0);

    try (QueueNode oldNode = startAtAnotherAddress(oldDisk)) {
      assertSuperseded(oldNode);
    }

    site.stopNode(2);
    writer.commit("b");
    site.awaitReady(0, 1);
  }

  @Test
  void supersededDiskServesOnlyAfterCopyingFromBothPeers() throws IOException {
    site.stopNode(0);
    Path oldDisk = Files.move(site.getDirectory(0), directory.resolve("old"));
    site.start(0);
    site.stopNode(0);
    TestFiles.delete(site.getDirectory(0));
    Files.move(oldDisk, site.getDirectory(0));
    // A restart drops the write position that node 1 has observed, which is other evidence.
    site.stopNode(1);
    site.start(1);
    site.stopNode(2);

    site.startNode(0);

    await().during(OBSERVATION_TIME).until(() -> !site.isReady(0));
    site.start(2);
    site.awaitReady(0, 1);
    site.stopNode(1);
    site.awaitReady(0, 2);
    assertThat(site.open(site.joinClient(), 0).readTexts()).containsExactly("a");
  }

  /** A new stamp makes the copy look original, as a block-level clone without a device ID does. */
  private Path stopAndCloneNode() throws IOException {
    site.stopNode(0);
    Path clone = directory.resolve("clone");
    TestFiles.copy(site.getDirectory(0), clone);
    new DiskStamp(
            clone.resolve("stamp"),
            List.of(clone.resolve("journal"), clone.resolve("zookeeper")),
            Set.of())
        .renew(false);
    return clone;
  }

  @Test
  void cloneExitsWhileItsOriginalServes() throws IOException {
    site.awaitRepair();
    Path clone = stopAndCloneNode();
    site.start(0);

    try (QueueNode node = startAtAnotherAddress(clone)) {
      assertSuperseded(node);
    }
  }

  /** Node 0's name does not lead to the clone, so only its start reveals it. */
  @Test
  void twoClonesOfADiskGetDifferentIds() throws IOException {
    site.awaitRepair();
    Path clone = stopAndCloneNode();

    try (QueueNode cloneNode = startAtAnotherAddress(clone)) {
      waitForStartId();
      site.start(0);

      assertThat(site.fetchStatus(0).getDiskId(getQueueNodeId(0)))
          .isGreaterThan(new DiskRegistry(clone, getQueueNodeId(0)).getOwnId());
      assertSuperseded(cloneNode);
    }
  }

  @Test
  void peerForwardsAClaimToANodeThatTheClaimantCannotReach() throws IOException {
    site.stopNode(0);
    assertThat(claimStart(/* peerIndex= */ 1, List.of(1L << 32), List.of())).isEqualTo(ACCEPTED);

    assertThat(claimStart(/* peerIndex= */ 2, List.of((1L << 32) + 1), List.of(getQueueNodeId(1))))
        .isEqualTo(DIVERGED);
  }

  @Test
  void peerRejectsAClaimWhileItReachesTheOriginal() throws IOException {
    assertThat(claimStart(/* peerIndex= */ 1, List.of(1L << 32), List.of())).isEqualTo(SERVING);
  }

  @Test
  void runningNodeExitsOnceAPeerHasAcceptedItsClone() throws IOException {
    site.awaitRepair();
    site.stopNode(0);

    try (QueueNode node = startAtAnotherAddress(site.getDirectory(0))) {
      long startId = waitForStartId();
      assertThat(claimStart(/* peerIndex= */ 2, List.of(startId, startId + (1L << 32)), List.of()))
          .isEqualTo(ACCEPTED);

      assertSuperseded(node);
    }
  }

  /** Each pair of nodes is in the state that a dead third node and no clone would leave. */
  @Test
  @ExpectedToFail(
      value = "Bug 86: two clones without device IDs count as one node if their peers never meet",
      withExceptions = AssertionError.class)
  void cloneDoesNotVoteWithAPeerThatHasMissedItsOriginal() throws IOException {
    site.awaitRepair();
    Path clone = stopAndCloneNode();
    site.stopNode(2);
    site.startNode(0);
    site.awaitQuorum(0, 1);
    writer.commit("b");
    site.stopAll();

    site.startNode(2);
    try (QueueNode _ =
        QueueNode.start(new QueueNodeSettings(TestSite.SITE, site.getAddresses(), 0, clone))) {
      site.awaitQuorum(0, 2);

      assertThat(site.open(site.joinClient(), 0).readTexts()).containsExactly("a", "b");
    }
  }

  private String getQueueNodeId(int index) {
    return site.getAddresses().get(index).getQueueNodeId();
  }

  /** Returns node 0's start once node 2, which it asks last, has accepted it. */
  private long waitForStartId() {
    return await()
        .atMost(TaskQueue.TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            () -> site.fetchStatus(2).startIds().getOrDefault(getQueueNodeId(0), 0L), id -> id > 0);
  }

  private StartClaim.Verdict claimStart(
      int peerIndex, List<Long> startIds, List<String> unreachedQueueNodeIds) throws IOException {
    long diskId = site.fetchStatus(peerIndex).getDiskId(getQueueNodeId(0));
    return new RepairClient(site.getAddresses().get(peerIndex), TestSite.SITE, null)
        .claimStart(new StartClaim(getQueueNodeId(0), diskId, startIds), unreachedQueueNodeIds);
  }

  private QueueNode startAtAnotherAddress(Path dataDirectory) throws IOException {
    return QueueNode.start(
        new QueueNodeSettings(
            TestSite.SITE,
            site.getConfiguredNodes(),
            0,
            "127.0.0.2",
            dataDirectory,
            Duration.ofDays(1),
            null));
  }

  private static void assertSuperseded(QueueNode node) {
    assertThatThrownBy(node::awaitTermination)
        .hasCauseInstanceOf(DiskRegistry.SupersededException.class);
  }
}
