package io.lineal.queue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.ImmutableLongArray;
import io.lineal.queue.journal.LedgerIds;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** F5 and F8 on three embedded queue nodes whose directories are lost, old, corrupt or full. */
final class DiskFaultTest extends QueueSiteFixture {

  private interface Fault {
    void apply(Path dataDirectory) throws IOException;
  }

  private void assertNeverServes(int index) {
    await()
        .ignoreExceptions()
        .atMost(TaskQueue.TIMEOUT)
        .until(() -> site.fetchStatus(index).diskState() != null);
    await()
        .during(Duration.ofMillis(700))
        .until(() -> site.fetchStatus(index).diskState() != DiskState.CURRENT);
  }

  /**
   * Nodes 0 and 1 alone store an epoch and 100 entries, and then node 0 suffers {@code fault}. It
   * must not form a quorum with node 2 until it has copied from node 1, which may then fail.
   */
  private void verifyCatchUp(Fault fault) throws IOException {
    site.stopNode(2);
    site.awaitReady(0, 1);
    ENTRIES.commit(site.open(client, 0), 100);
    site.stopAll();
    fault.apply(site.getDirectory(0));

    site.startNode(0);
    site.startNode(2);
    assertNeverServes(0);
    site.start(1);
    site.awaitReady(0, 2);
    site.stopNode(1);
    site.awaitReady(0, 2);

    BlockingWriter writer = site.open(client, 0);
    assertThat(writer.getWriter().getEpoch()).isEqualTo(2);
    ENTRIES.verify(writer, 100);
  }

  @Test
  void catchesUpAnEmptyDisk() throws IOException {
    verifyCatchUp(TestFiles::delete);
  }

  @Test
  void catchesUpAnOldCopyOfTheDirectory() throws IOException {
    Path backup = directory.resolve("backup");
    site.stopNode(0);
    TestFiles.copy(site.getDirectory(0), backup);
    site.start(0);

    verifyCatchUp(
        dataDirectory -> {
          TestFiles.delete(dataDirectory);
          Files.move(backup, dataDirectory);
        });
  }

  @Test
  void catchesUpACorruptJournal() throws IOException {
    verifyCatchUp(DiskFaultTest::corruptSegments);
  }

  private static void corruptSegments(Path dataDirectory) throws IOException {
    for (Path segment : TestFiles.findFiles(dataDirectory, SEGMENTS)) {
      for (int offset = 500_000; offset < 600_000; offset += 2000) {
        TestFiles.invertByte(segment, offset);
      }
    }
  }

  @Test
  void catchesUpCorruptZooKeeperFiles() throws IOException {
    verifyCatchUp(
        dataDirectory -> {
          for (Path file : TestFiles.findFiles(dataDirectory, "(log|snapshot)\\..*")) {
            TestFiles.invertByte(file, 40);
          }
        });
  }

  @Test
  void learnsOfARollbackInPlaceFromAPeer() throws IOException {
    Path backup = directory.resolve("backup");
    site.stopNode(0);
    TestFiles.copy(site.getDirectory(0), backup);
    site.start(0);
    ENTRIES.commit(site.open(client, 0), 100);
    site.awaitRepair();
    await()
        .until(
            () ->
                site.fetchStatus(2)
                        .observedProgress()
                        .getOrDefault(site.getAddresses().getFirst().getQueueNodeId(), -1L)
                    == site.fetchStatus(0).progress());
    site.stopAll();
    for (Path segment : TestFiles.findFiles(backup, SEGMENTS + "|progress")) {
      Path target = site.getDirectory(0).resolve(backup.relativize(segment));
      Files.copy(segment, target, StandardCopyOption.REPLACE_EXISTING);
    }

    site.startNode(2);
    site.startNode(0);

    assertNeverServes(0);
    site.start(1);
    site.awaitReady(0);
  }

  /** Leaves 10 entries only on node 1, which is down, and no trace of them on the other two. */
  private void rollBackUnobservedEntries() throws IOException {
    BlockingWriter writer = site.open(client, 0);
    ENTRIES.commit(writer, 10);
    site.awaitRepair();
    site.stopNode(2);
    site.awaitReady(0, 1);
    Map<Path, byte[]> snapshot = readJournal(0);
    ENTRIES.commit(writer, 10);
    site.stopAll();
    restoreFiles(snapshot);
    site.start(0, 2);
  }

  private Map<Path, byte[]> readJournal(int index) throws IOException {
    Path journal = site.getDirectory(index).resolve("journal");
    Map<Path, byte[]> snapshot = new HashMap<>();
    // In this order, the recorded progress cannot be ahead of the segment.
    for (Path file : List.of(journal.resolve("progress"), journal.resolve("0.segment"))) {
      snapshot.put(file, Files.readAllBytes(file));
    }
    return snapshot;
  }

  private static void restoreFiles(Map<Path, byte[]> snapshot) throws IOException {
    for (Map.Entry<Path, byte[]> file : snapshot.entrySet()) {
      Files.write(file.getKey(), file.getValue());
    }
  }

  private void assertOpenIsRefused(QueueClient opener, long firstNeededPosition) {
    await()
        .pollInSameThread()
        .atMost(TaskQueue.TIMEOUT)
        .untilAsserted(
            () ->
                assertThatThrownBy(
                        () ->
                            BlockingWriter.open(
                                site.getOwner(),
                                opener.getLog(0, site.getOwner()),
                                firstNeededPosition))
                    .hasMessageContaining("their log ends at 10, but a replica has applied 20"));
  }

  @Test
  void refusesToEndALedgerBeforeAnAppliedPosition() throws IOException {
    rollBackUnobservedEntries();

    assertOpenIsRefused(site.joinClient(), /* firstNeededPosition= */ 21);

    site.start(1);
    site.awaitRepair();

    ENTRIES.verify(site.open(client, 0), 20);
  }

  @Test
  void restartedWriterRefusesToEndALedgerBeforeItsLastCommit() throws IOException {
    Path file = directory.resolve("committed-positions");
    client.persistCommittedPositions(file);
    rollBackUnobservedEntries();
    client.close();
    QueueClient restarted = site.joinClient();
    restarted.persistCommittedPositions(file);

    assertOpenIsRefused(restarted, /* firstNeededPosition= */ 1);
    assertOpenIsRefused(restarted, /* firstNeededPosition= */ Long.MAX_VALUE);

    site.start(1);
    site.awaitRepair();
    ENTRIES.verify(openWithRetries(restarted), 20);
  }

  @Test
  void refusesToEndALedgerBeforeThePositionOfAnotherStorageNode() throws IOException {
    rollBackUnobservedEntries();
    QueueClient opener = site.joinClient();

    assertThat(opener.mergeCommittedPositions(new LogPositions("other", ImmutableLongArray.of(30))))
        .isFalse();
    assertThat(opener.mergeCommittedPositions(client.getCommittedPositions())).isTrue();

    assertOpenIsRefused(opener, /* firstNeededPosition= */ 1);
    site.start(1);
    site.awaitRepair();
    ENTRIES.verify(openWithRetries(opener), 20);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 10: a rollback is missed while every node that saw the entries is down",
      withExceptions = AssertionError.class)
  void keepsEntriesThatOnlyANodeThatIsDownHasSeen() throws IOException {
    rollBackUnobservedEntries();
    client.close();

    ENTRIES.verify(openWithRetries(site.joinClient()), 20);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 86: a majority's snapshots are missed if no reachable node saw later entries",
      withExceptions = AssertionError.class)
  void keepsEntriesWhenAMajorityReturnsToSnapshots() throws IOException {
    BlockingWriter writer = site.open(client, 0);
    ENTRIES.commit(writer, 10);
    site.awaitRepair();
    Map<Path, byte[]> snapshot = new HashMap<>(readJournal(0));
    snapshot.putAll(readJournal(2));
    ENTRIES.commit(writer, 10);
    site.awaitRepair();
    client.close();
    site.stopAll();
    restoreFiles(snapshot);
    Files.delete(site.getDirectory(0).resolve("peer-progress"));
    Files.delete(site.getDirectory(2).resolve("peer-progress"));
    site.start(0, 2);

    ENTRIES.verify(openWithRetries(site.joinClient()), 20);
  }

  /**
   * After a change of the ensemble, the peers of a catch-up need not include a node that was
   * fenced. The chain is advanced without a recovery, so that no peer has the fence.
   */
  @Test
  void emptyDiskFencesTheLedgersThatTheChainHasClosed() throws Exception {
    BlockingWriter oldWriter = site.open(client, 0);
    ENTRIES.commit(oldWriter, 1);
    try (MetadataStore metadata = new MetadataStore(site.getAddresses(), TestSite.SITE, null)) {
      String path = new SiteRecord(TestSite.IDENTITY, client.getQueueId()).getLogsPath() + "/0";
      Deadline deadline = new Deadline("closing the ledger", TaskQueue.TIMEOUT);
      MetadataStore.Value stored = metadata.read(path, deadline).orElseThrow();
      LedgerChain chain = LedgerChain.decode(stored.data());
      byte[] next = chain.withNextEpoch(1, /* token= */ 1, chain.ensemble(), 0).encode();
      metadata.compareAndSet(path, stored.version(), next, deadline);
    }
    site.stopNode(0);
    TestFiles.delete(site.getDirectory(0));
    site.start(0);
    site.stopNode(1);

    ENTRIES.send(oldWriter, 1);

    assertThat(oldWriter.awaitOutcome()).isFalse();
    assertThat(site.fetchStatus(0).inventory().fencedLedgerIds()).contains(LedgerIds.of(0, 1));
  }

  private BlockingWriter openWithRetries(QueueClient opener) {
    return await()
        .pollInSameThread()
        .atMost(TaskQueue.TIMEOUT)
        .ignoreException(CompletionException.class)
        .until(
            () -> BlockingWriter.open(site.getOwner(), opener.getLog(0, site.getOwner()), 1),
            _ -> true);
  }

  /** Every read of a directory fails, and a rename replaces the link as it would a bad file. */
  private static void makeUnreadable(Path file) throws IOException {
    Files.move(file, file.resolveSibling("readable"));
    Files.createSymbolicLink(file, file.getParent());
  }

  @ParameterizedTest
  @ValueSource(strings = {"stamp", "identity", "disks"})
  void replacesAnUnreadableFileOnlyOnceItCanCatchUp(String fileName) throws IOException {
    ENTRIES.commit(site.open(client, 0), 10);
    Path file = site.getDirectory(0).resolve(fileName);
    await().atMost(TaskQueue.TIMEOUT).until(() -> Files.exists(file));
    site.stopAll();
    makeUnreadable(file);
    site.startNode(0);
    site.startNode(2);
    assertNeverServes(0);
    assertThat(file).isSymbolicLink();
    // The error was transient, so the node needs only one peer.
    site.stopNode(0);
    Files.move(file.resolveSibling("readable"), file, StandardCopyOption.REPLACE_EXISTING);
    site.start(0);
    site.stopNode(0);

    makeUnreadable(file);
    site.start(0, 1);

    assertThat(file).isRegularFile();
    site.awaitQuorumOfAll();
    ENTRIES.verify(site.open(client, 0), 10);
  }

  @Test
  void countsAsIntactOnceItHasRepairedACorruptJournal() throws IOException {
    ENTRIES.commit(site.open(client, 0), 100);
    site.awaitRepair();
    site.stopNode(0);
    corruptSegments(site.getDirectory(0));
    site.start(0);
    site.stopAll();

    site.start(0, 1);

    ENTRIES.verify(site.open(client, 0), 100);
  }

  @Test
  void copiesNoTrimmedEntriesFromAStalePeerAfterARestart() throws IOException {
    BlockingWriter writer = site.open(client, 0);
    NumberedEntries largeEntries = new NumberedEntries(1 << 20);
    largeEntries.commit(writer, 60);
    site.awaitRepair();
    site.stopNode(0);
    site.awaitReady(1, 2);
    largeEntries.commit(writer, 15);
    long progress = site.fetchStatus(1).progress();
    writer.getWriter().trim(70);
    // The node's next write is the trim point, before it frees its second segment.
    await().atMost(TaskQueue.TIMEOUT).until(() -> site.fetchStatus(1).progress() > progress);
    site.stopAll();
    TestFiles.delete(site.getDirectory(2));

    site.startAll();

    // The new disk has only the 6 MiB that are retained, in its first segment of 32 MiB.
    assertThat(site.fetchStatus(2).progress() - (32 << 20)).isLessThan(10 << 20);
    assertThat(site.fetchStatus(1).progress() - progress).isLessThan(10 << 20);
  }

  @Test
  void servesAfterARestartOfAnUndamagedMajority() throws IOException {
    ENTRIES.commit(site.open(client, 0), 100);
    site.stopAll();

    site.start(1, 2);

    ENTRIES.verify(site.open(client, 0), 100);
  }

  @Test
  void repairsEntriesThatAreCorruptedWhileItRuns() throws IOException {
    ENTRIES.commit(site.open(client, 0), 100);
    site.awaitRepair();
    corruptSegments(site.getDirectory(0));

    // Consecutive entries are requested from different queue nodes, so some reach the corrupt one.
    BlockingWriter writer = site.open(client, 0);
    long progress = site.fetchStatus(0).progress();
    for (int position = 1; position <= 100; position++) {
      assertThat(writer.read(position, position, 1)).containsExactly(ENTRIES.create(position));
    }

    await().until(() -> site.fetchStatus(0).progress() > progress + 15_000);
    site.awaitRepair();
  }

  /** While space is low, a standby that is cut from its leader has no other sign of it. */
  @Test
  void confirmationAdvancesTheTail() {
    BlockingWriter writer = site.open(client, 0);
    ENTRIES.commit(writer, 1);
    site.awaitRepair();
    long tail = probeTail();
    AtomicBoolean confirmed = new AtomicBoolean();

    writer.getWriter().confirmEpoch(() -> confirmed.set(true));
    site.getOwner().runUntil(confirmed::get);

    assertThat(probeTail()).isGreaterThan(tail);
  }

  @Test
  void fenceCheckAdvancesTheTail() {
    BlockingWriter writer = site.open(client, 0);
    ENTRIES.commit(writer, 1);
    site.awaitRepair();
    long tail = probeTail();
    AtomicBoolean confirmed = new AtomicBoolean();

    writer.getWriter().checkFence(() -> confirmed.set(true));
    site.getOwner().runUntil(confirmed::get);

    assertThat(probeTail()).isGreaterThan(tail);
  }

  private long probeTail() {
    CompletableFuture<Long> tail = new CompletableFuture<>();
    client.getLog(0, site.getOwner()).probeTail(tail::complete);
    site.getOwner().runUntil(tail::isDone);
    return tail.join();
  }

  @Test
  void refusesToServeWhenAMajorityOfDisksIsLost() throws IOException {
    ENTRIES.commit(site.open(client, 0), 1);
    site.stopNode(0);
    site.stopNode(1);
    TestFiles.delete(site.getDirectory(0));
    TestFiles.delete(site.getDirectory(1));

    site.startNode(0);
    site.startNode(1);

    assertNeverServes(0);
    assertNeverServes(1);
  }

  @Test
  void refusesClientsOfALostQueue() throws Exception {
    UUID queueId = client.joinCluster(TestSite.IDENTITY, null);
    BlockingWriter writer = site.open(client, 0);
    ENTRIES.commit(writer, 1);
    site.stopAll();
    for (int index = 0; index < 3; index++) {
      TestFiles.delete(site.getDirectory(index));
    }
    site.startAll();

    assertThatThrownBy(() -> site.createClient().joinCluster(TestSite.IDENTITY, queueId))
        .isInstanceOf(QueueMismatchException.class)
        .hasMessageContaining("has lost its data (it is empty");
    site.joinClient();
    assertThatThrownBy(() -> site.createClient().joinCluster(TestSite.IDENTITY, queueId))
        .hasMessageContaining("has lost its data (its queue ID is");
    ENTRIES.send(writer, 1);
    assertThat(writer.awaitOutcome()).isFalse();
    assertThatThrownBy(() -> site.open(client, 0)).hasMessageContaining("has lost its data");
  }
}
