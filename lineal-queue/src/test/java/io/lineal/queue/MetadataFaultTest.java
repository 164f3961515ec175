package io.lineal.queue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** F5 on three embedded queue nodes whose files outside the journal are damaged or unwritable. */
@Timeout(180)
final class MetadataFaultTest {
  private static final NumberedEntries ENTRIES = new NumberedEntries(1000);
  private static final int ENTRY_COUNT = 10;
  private static final String LOGS = "log\\.[0-9a-f]+";

  /** Lies in the body of a log's first transaction. */
  private static final int TRANSACTION_OFFSET = 40;

  @TempDir Path directory;
  private TestSite site;
  private QueueClient client;
  private long epoch;

  @BeforeEach
  void startSite() throws IOException {
    site = new TestSite(directory, 3);
    site.startAll();
    client = site.joinClient();
    commitEpoch();
  }

  @AfterEach
  void stopSite() {
    site.close();
  }

  /** Checks the entries of all earlier epochs, and adds one. */
  private void commitEpoch() {
    BlockingWriter writer = site.open(client, 0);
    assertThat(writer.getWriter().getEpoch()).isEqualTo(epoch + 1);
    ENTRIES.verify(writer, epoch * ENTRY_COUNT);
    ENTRIES.commit(writer, ENTRY_COUNT);
    epoch++;
  }

  /** Nodes 0 and 1 alone store an epoch, and then the site stops. */
  private void stopSiteWithLaggingPeer() {
    site.stopNode(2);
    site.awaitQuorum(0, 1);
    commitEpoch();
    site.stopAll();
  }

  private Path getDataDirectory(int index) {
    return site.getDirectory(index).resolve("zookeeper/version-2");
  }

  private void waitUntilAnswering(int index) {
    await()
        .pollInterval(Duration.ofMillis(10))
        .ignoreExceptions()
        .atMost(TaskQueue.TIMEOUT)
        .until(() -> site.fetchStatus(index) != null);
  }

  /** The damaged node and the lagging one get the chance to form a quorum of their own. */
  private void restartWithIntactNodeLast() throws IOException, InterruptedException {
    site.startNode(0);
    site.startNode(2);
    waitUntilAnswering(0);
    waitUntilAnswering(2);
    Thread.sleep(700);
    site.startNode(1);
    site.awaitQuorum(0, 1, 2);
  }

  @Test
  void losesNothingWhenAnyOneFileIsDamaged() throws Exception {
    for (String pattern :
        List.of(
            LOGS,
            "snapshot\\..*",
            "currentEpoch",
            "acceptedEpoch",
            "checkpoint",
            "stamp",
            "identity",
            "disks")) {
      stopSiteWithLaggingPeer();
      List<Path> files = TestFiles.findFiles(site.getDirectory(0), pattern);
      assertThat(files).as(pattern).isNotEmpty();
      for (Path file : files) {
        byte[] contents = Files.readAllBytes(file);
        contents[contents.length > TRANSACTION_OFFSET ? TRANSACTION_OFFSET : 0] ^= 4;
        Files.write(file, contents);
      }

      restartWithIntactNodeLast();
    }

    commitEpoch();
    assertThat(site.getDirectory(0).resolve("zookeeper/damaged-1")).isNotEmptyDirectory();
  }

  /** Without the checkpoint, only the journal shows that the history is too short. */
  @Test
  void waitsForTheHistoryOfTheLedgersInItsJournal() throws Exception {
    Path backup = directory.resolve("backup");
    site.stopNode(0);
    TestFiles.copy(getDataDirectory(0), backup);
    site.start(0);
    stopSiteWithLaggingPeer();
    TestFiles.delete(getDataDirectory(0));
    Files.move(backup, getDataDirectory(0));

    site.startNode(0);
    site.startNode(2);
    waitUntilAnswering(0);
    await()
        .during(Duration.ofSeconds(1))
        .until(() -> site.fetchStatus(0).diskState() == DiskState.ORIGINAL);
    site.startNode(1);
    site.awaitQuorum(0, 1, 2);

    commitEpoch();
  }

  @Test
  void majorityResumesWithZeroFilledNewestLogs() throws IOException {
    site.stopAll();
    for (int index = 0; index < 2; index++) {
      Files.write(getDataDirectory(index).resolve("log.ff00000001"), new byte[256 << 10]);
    }

    site.start(0, 1);

    commitEpoch();
  }

  @Test
  void runningNodeRepairsItsFilesForAReplacedPeer() throws IOException {
    site.awaitQuorum(0, 1, 2);
    for (Path file : TestFiles.findFiles(getDataDirectory(0), "(log|snapshot)\\.[0-9a-f]+")) {
      TestFiles.invertByte(file, TRANSACTION_OFFSET);
    }
    site.stopNode(2);
    TestFiles.delete(site.getDirectory(2));

    site.start(2);

    site.stopAll();
    site.start(0, 2);
    commitEpoch();
  }

  @Test
  void runningNodeNeverReportsDeletedFilesAsAnEmptyHistory() throws IOException {
    site.stopAll();
    ZooKeeperFiles files = new ZooKeeperFiles(site.getDirectory(0).resolve("zookeeper"));
    files.normalize();
    for (Path file : MoreFiles.listFiles(getDataDirectory(0))) {
      Files.delete(file);
    }

    assertThatThrownBy(files::loadHistory).hasMessageContaining("have been deleted");
    assertThat(files.isSuspect()).isTrue();
  }

  @Test
  void runningPeerWritesItsDeletedDirectoryAgain() throws IOException {
    site.stopAll();
    ZooKeeperFiles files = new ZooKeeperFiles(site.getDirectory(0).resolve("zookeeper"));
    ZooKeeperStorage storage = new ZooKeeperStorage(files, _ -> {});
    ZooKeeperDatabase database =
        new ZooKeeperDatabase(storage, files, () -> new QueueNodeIdentity(TestSite.SITE, "node"));
    database.loadDataBase();
    QueueMetadata expected = files.loadHistory().metadata();
    TestFiles.delete(getDataDirectory(0));

    storage.runOperation(() -> files.saveCheckpoint(stored -> stored.withAcceptedEpoch(100)));
    assertThat(files.isSuspect()).isTrue();
    database.verifyFiles();

    assertThat(files.loadHistory().metadata()).isEqualTo(expected);
    storage.close();
  }

  @Test
  void stopsWhenZooKeeperCannotWriteAndResumesAfterARestart() throws Exception {
    site.stopAll();
    AtomicBoolean isFull = new AtomicBoolean();
    FaultyFileSystem fileSystem =
        new FaultyFileSystem(
            (_, path) -> {
              if (isFull.get() && path.startsWith(getDataDirectory(0))) {
                throw new IOException("No space left on device");
              }
            });
    Path dataDirectory = fileSystem.wrapPath(site.getDirectory(0));
    site.startNode(1);
    try (QueueNode node =
        QueueNode.start(
            new QueueNodeSettings(TestSite.SITE, site.getAddresses(), 0, dataDirectory))) {
      site.awaitQuorum(0, 1);
      isFull.set(true);
      site.stopNode(1);
      site.startNode(1);

      assertThatThrownBy(node::awaitTermination).hasMessageContaining("No space left on device");
    }

    site.startNode(0);
    site.startNode(2);
    site.awaitQuorum(0, 1, 2);
    commitEpoch();
  }

  @Test
  void neverOpensAnEpochWithEntriesAgain() throws Exception {
    assertRolledBackChainIsRefused(this::commitEpoch);
  }

  /** Only its fence remains of an epoch whose entries are trimmed. */
  @Test
  void neverOpensAFencedEpochAgain() throws Exception {
    assertRolledBackChainIsRefused(
        () -> {
          site.open(client, 0);
          site.open(client, 0);
        });
  }

  private void assertRolledBackChainIsRefused(Runnable useSecondEpoch) throws Exception {
    try (MetadataStore metadata = new MetadataStore(site.getAddresses(), TestSite.SITE, null)) {
      Deadline deadline = new Deadline("the rollback", TaskQueue.TIMEOUT);
      String path = "/logs-" + client.getQueueId() + "/0";
      byte[] oldChain = metadata.read(path, deadline).orElseThrow().data();
      useSecondEpoch.run();
      metadata.compareAndSet(
          path, metadata.read(path, deadline).orElseThrow().version(), oldChain, deadline);
    }

    assertThatThrownBy(() -> site.open(client, 0))
        .hasMessageContaining("have epoch 2 of partition 0, but its ledger chain ends at epoch 1");
  }

  /** The directories of 0.1.0 have neither file. */
  @Test
  void swappedDisksWithoutAnIdentityCountAsCopies() throws IOException {
    stopSiteWithLaggingPeer();
    for (int index = 0; index < 3; index++) {
      Files.deleteIfExists(site.getDirectory(index).resolve("identity"));
      Files.delete(getDataDirectory(index).resolve(ZooKeeperCheckpoint.FILE_NAME));
    }
    Path firstDisk = Files.move(site.getDirectory(0), directory.resolve("swapped"));
    Files.move(site.getDirectory(1), site.getDirectory(0));
    Files.move(firstDisk, site.getDirectory(1));

    site.startNode(0);
    waitUntilAnswering(0);

    assertThat(site.fetchStatus(0).diskState()).isEqualTo(DiskState.COPIED);
    site.start(1, 2);
    site.awaitQuorum(0, 1, 2);
    commitEpoch();
  }

  @Test
  void changedPermissionsOfAStoppedNodeDoNotMakeItACopy() throws IOException {
    site.stopAll();
    for (Path path : TestFiles.findFiles(site.getDirectory(0), ".*")) {
      Files.setPosixFilePermissions(path, Files.getPosixFilePermissions(path));
    }

    site.start(0, 1);

    commitEpoch();
  }
}
