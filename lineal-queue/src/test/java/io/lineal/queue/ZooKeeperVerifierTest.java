package io.lineal.queue;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.lineal.queue.ZooKeeperImage.ImageFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.txn.CreateTxn;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damages the files of a database that has logged three transactions in each of two epochs. */
final class ZooKeeperVerifierTest {
  private static final String FIRST_LOG = "log.100000001";
  private static final String LAST_LOG = "log.200000001";
  private static final long LAST_ZXID = ZxidUtils.makeZxid(2, 3);
  private static final int DIGEST_VERSION = 2;

  @TempDir Path directory;
  private final DataTree leaderTree = new DataTree();
  private final List<Throwable> failures = new ArrayList<>();
  private ZooKeeperFiles files;
  private ZooKeeperDatabase database;

  @BeforeEach
  void writeHistory() throws IOException {
    EmbeddedZooKeeper.setProperties(null);
    files = new ZooKeeperFiles(directory);
    database =
        new ZooKeeperDatabase(
            new ZooKeeperStorage(files, failures::add),
            files,
            () -> new QueueNodeIdentity(TestSite.SITE, "a:1"));
    database.loadDataBase();
    for (long epoch = 1; epoch <= 2; epoch++) {
      ZooKeeperCheckpoint checkpoint = new ZooKeeperCheckpoint(epoch, epoch, 0);
      files.saveCheckpoint(_ -> checkpoint);
      for (ImageFile file : checkpoint.encodeEpochFiles()) {
        files.writeFile(file);
      }
      for (long counter = 1; counter <= 3; counter++) {
        logTransaction(ZxidUtils.makeZxid(epoch, counter));
      }
      database.rollLog();
    }
    database.saveCheckpoint();
  }

  @AfterEach
  void closeDatabase() throws IOException {
    database.close();
  }

  private void logTransaction(long zxid) throws IOException {
    TxnHeader header = new TxnHeader(1, 1, zxid, 1, ZooDefs.OpCode.create);
    CreateTxn transaction =
        new CreateTxn(
            "/" + zxid, "x".repeat(200).getBytes(UTF_8), ZooDefs.Ids.OPEN_ACL_UNSAFE, false, -1);
    leaderTree.processTxn(header, transaction);
    database.append(
        new Request(
            header, transaction, new TxnDigest(DIGEST_VERSION, leaderTree.getTreeDigest())));
    database.commit();
  }

  /** Returns the files with at most 1 KiB of each log's padding. */
  private ZooKeeperImage readImage() throws IOException {
    return new ZooKeeperImage(
        files.readImage().files().stream()
            .map(
                file ->
                    new ImageFile(
                        file.name(),
                        Arrays.copyOf(file.contents(), Math.min(file.contents().length, 2048))))
            .toList());
  }

  private static ZooKeeperImage removeFile(ZooKeeperImage image, String name) {
    return new ZooKeeperImage(
        image.files().stream().filter(file -> !file.name().equals(name)).toList());
  }

  private static ZooKeeperImage addFile(ZooKeeperImage image, ImageFile added) {
    List<ImageFile> changed = new ArrayList<>(removeFile(image, added.name()).files());
    changed.add(added);
    return new ZooKeeperImage(changed);
  }

  private static ZooKeeperImage changeFile(
      ZooKeeperImage image, String name, UnaryOperator<byte[]> change) {
    return addFile(
        image, new ImageFile(name, change.apply(image.findContents(name).orElseThrow().clone())));
  }

  private static byte[] zeroRange(byte[] contents, int offset, int length) {
    Arrays.fill(contents, offset, Math.min(offset + length, contents.length), (byte) 0);
    return contents;
  }

  private static byte[] flipBit(byte[] contents, int offset) {
    contents[offset] ^= 4;
    return contents;
  }

  private static long loadLastZxid(ZooKeeperImage image) throws IOException {
    return ZooKeeperVerifier.loadHistory(image).checkpoint().durableZxid();
  }

  /** Returns the offset of the terminator of the last record. */
  private static int findEndOffset(byte[] log) {
    return Bytes.lastIndexOf(log, (byte) 'B');
  }

  @Test
  void damageAtAnyOffsetIsRefusedOrChangesNothing() throws IOException {
    ZooKeeperImage intact = readImage();
    ZooKeeperImage expected = ZooKeeperVerifier.loadHistory(intact).createImage();
    assertThat(loadLastZxid(intact)).isEqualTo(LAST_ZXID);
    for (ImageFile file : intact.files()) {
      assertRefusedOrEqual(removeFile(intact, file.name()), expected, "no " + file.name());
      for (int index = 0; index < file.contents().length; index++) {
        int offset = index;
        for (UnaryOperator<byte[]> damage :
            List.<UnaryOperator<byte[]>>of(
                contents -> flipBit(contents, offset),
                contents -> zeroRange(contents, offset, 512),
                contents -> Arrays.copyOf(contents, offset))) {
          assertRefusedOrEqual(
              changeFile(intact, file.name(), damage), expected, file.name() + " at " + offset);
        }
      }
    }
  }

  private static void assertRefusedOrEqual(
      ZooKeeperImage damaged, ZooKeeperImage expected, String description) {
    try {
      ZooKeeperImage loaded = ZooKeeperVerifier.loadHistory(damaged).createImage();
      assertThat(loaded.hasSameFiles(expected)).as(description).isTrue();
    } catch (IOException refused) {
      // The node then copies the history of its peers.
    }
  }

  @Test
  void refusesDamageInFilesWithoutACheckpoint() throws IOException {
    ZooKeeperImage image = removeFile(readImage(), ZooKeeperCheckpoint.FILE_NAME);

    assertThatThrownBy(
            () -> loadLastZxid(changeFile(image, FIRST_LOG, log -> zeroRange(log, 512, 512))))
        .hasMessageContaining("digest");
    assertThatThrownBy(
            () ->
                loadLastZxid(
                    changeFile(image, LAST_LOG, log -> flipBit(log, findEndOffset(log) - 50))))
        .hasMessageContaining("corrupt or missing");
    assertThatThrownBy(
            () -> loadLastZxid(changeFile(image, "currentEpoch", epoch -> flipBit(epoch, 0))))
        .hasMessageContaining("currentEpoch 6 exceeds acceptedEpoch 2");
  }

  @Test
  void acceptsATornLastTransactionThatNoCheckpointIncludes() throws IOException {
    ZooKeeperImage image =
        addFile(readImage(), new ZooKeeperCheckpoint(2, 2, LAST_ZXID - 1).encode());

    assertThat(
            loadLastZxid(
                changeFile(image, LAST_LOG, log -> zeroRange(log, findEndOffset(log) - 50, 512))))
        .isEqualTo(LAST_ZXID - 1);
  }

  /** A peer of 0.2.0 flushed its buffer again after a write had failed on a full disk. */
  @Test
  void readsTheTransactionsBehindAFragment() throws IOException {
    ZooKeeperImage image =
        changeFile(
            readImage(),
            LAST_LOG,
            log -> Bytes.concat(Arrays.copyOf(log, 100), Arrays.copyOfRange(log, 16, log.length)));

    assertThat(loadLastZxid(image)).isEqualTo(LAST_ZXID);
  }

  @Test
  void usesAnOlderSnapshotOnlyIfTheLogsReachTheDamagedOne() throws IOException {
    ZooKeeperImage image = readImage();

    assertThat(loadLastZxid(addFile(image, new ImageFile("snapshot.200000002", new byte[100]))))
        .isEqualTo(LAST_ZXID);
    assertThatThrownBy(
            () -> loadLastZxid(addFile(image, new ImageFile("snapshot.300000002", new byte[100]))))
        .hasMessageContaining("corrupt or missing");
  }

  @Test
  void repairKeepsTransactionsThatAreLoggedButNotApplied() throws IOException {
    Files.delete(directory.resolve("version-2").resolve(FIRST_LOG));

    database.verifyFiles();
    logTransaction(LAST_ZXID + 1);

    assertThat(files.loadHistory().checkpoint().durableZxid()).isEqualTo(LAST_ZXID + 1);
    assertThat(directory.resolve("damaged-1").resolve(LAST_LOG)).exists();
    assertThat(failures).isEmpty();
  }

  /** A peer that is elected takes a snapshot, with transactions that may never be committed. */
  @Test
  void truncationDiscardsTransactionsThatASnapshotIncludes() throws IOException {
    database.fastForwardDataBase();
    database.getStorage().save(database.getDataTree(), database.getSessionWithTimeOuts(), true);

    database.truncateLog(LAST_ZXID - 1);

    assertThat(database.getNode("/" + (LAST_ZXID - 1))).isNotNull();
    assertThat(database.getNode("/" + LAST_ZXID)).isNull();
    assertThat(files.loadHistory().checkpoint().durableZxid()).isEqualTo(LAST_ZXID - 1);
  }

  @Test
  void logsNothingMoreAfterAFailedWrite() throws IOException {
    Path obstacle = Files.createDirectory(directory.resolve("version-2/log.200000004"));
    assertThatThrownBy(() -> logTransaction(LAST_ZXID + 1)).isInstanceOf(IOException.class);
    Files.delete(obstacle);

    assertThatThrownBy(() -> logTransaction(LAST_ZXID + 1))
        .hasMessageContaining("cannot use the ZooKeeper files");
    assertThat(failures).hasSize(1);
  }
}
