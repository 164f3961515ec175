package io.lineal.queue;

import static org.apache.zookeeper.server.util.ZxidUtils.getCounterFromZxid;
import static org.apache.zookeeper.server.util.ZxidUtils.getEpochFromZxid;
import static org.apache.zookeeper.server.util.ZxidUtils.zxidToString;

import io.lineal.queue.ZooKeeperImage.ImageFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.txn.TxnDigest;

/**
 * F5: replays a ZooKeeper image, and throws unless its history is complete. It works in memory, so
 * a failure is never that of a disk. Damage that hides no needed transaction is tolerated: a torn
 * last record, a zero-filled log, anything below the snapshot, and a snapshot that logs replace.
 */
final class ZooKeeperVerifier {
  private final List<ImageFile> dataFiles = new ArrayList<>();
  private final DataTree tree;

  /** The snapshot may include the effects of transactions up to this one. */
  private final long snapshotEndZxid;

  private long lastZxid;
  private boolean needsDigestCheck;
  private boolean hasCorruptTail;

  private ZooKeeperVerifier(ImageFile snapshot) throws IOException {
    dataFiles.add(snapshot);
    tree = ZooKeeperSnapshot.decode(snapshot);
    lastZxid = snapshot.getZxid();
    DataTree.ZxidDigest digest = tree.getDigestFromLoadedSnapshot();
    snapshotEndZxid = digest == null ? lastZxid : digest.getZxid();
  }

  static ZooKeeperHistory loadHistory(ZooKeeperImage image) throws IOException {
    return loadHistory(image, Long.MAX_VALUE);
  }

  /** Leaves out the transactions after {@code maxZxid}. */
  static ZooKeeperHistory loadHistory(ZooKeeperImage image, long maxZxid) throws IOException {
    try {
      return image.files().isEmpty() ? ZooKeeperHistory.EMPTY : replayImage(image, maxZxid);
    } catch (RuntimeException e) {
      throw new IOException("the ZooKeeper files are malformed: " + e, e);
    }
  }

  private static ZooKeeperHistory replayImage(ZooKeeperImage image, long maxZxid)
      throws IOException {
    ZooKeeperCheckpoint checkpoint = ZooKeeperCheckpoint.read(image);
    List<ImageFile> snapshots = image.listFiles("snapshot.");
    List<ImageFile> logs = image.listFiles("log.");
    if (snapshots.isEmpty() && logs.isEmpty() && checkpoint.currentEpoch() == 0) {
      return ZooKeeperHistory.EMPTY.withAcceptedEpoch(checkpoint.acceptedEpoch());
    }
    ZooKeeperVerifier verifier =
        new ZooKeeperVerifier(
            snapshots.reversed().stream()
                .filter(file -> file.getZxid() <= maxZxid && ZooKeeperSnapshot.isIntact(file))
                .findFirst()
                .orElseThrow(() -> new IOException("no ZooKeeper snapshot is intact and usable")));
    for (int index = 0; index < logs.size(); index++) {
      boolean isBelowSnapshot =
          index + 1 < logs.size() && logs.get(index + 1).getZxid() <= verifier.lastZxid + 1;
      if (!isBelowSnapshot) {
        verifier.replayLog(logs.get(index), maxZxid);
      }
    }
    long storedZxid = Math.max(checkpoint.durableZxid(), snapshots.getLast().getZxid());
    return verifier.createHistory(checkpoint, Math.min(storedZxid, maxZxid));
  }

  private void replayLog(ImageFile file, long maxZxid) throws IOException {
    ZooKeeperLog log = ZooKeeperLog.decode(file.contents());
    List<Request> replayed = new ArrayList<>();
    for (Request transaction : log.transactions()) {
      if (transaction.zxid > lastZxid && transaction.zxid <= maxZxid) {
        replayTransaction(transaction, file.name());
        replayed.add(transaction);
      }
    }
    if (!replayed.isEmpty()) {
      dataFiles.add(ZooKeeperLog.encode(replayed));
      hasCorruptTail = false;
    }
    long tailZxid =
        log.transactions().isEmpty() ? file.getZxid() : log.transactions().getLast().zxid + 1;
    hasCorruptTail |= log.hasCorruptTail() && tailZxid > lastZxid && tailZxid <= maxZxid;
  }

  private void replayTransaction(Request transaction, String fileName) throws IOException {
    long zxid = transaction.zxid;
    if (zxid != lastZxid + 1) {
      if (getCounterFromZxid(zxid) != 1) {
        throw new IOException(
            fileName
                + " continues at zxid 0x"
                + zxidToString(zxid)
                + " after 0x"
                + zxidToString(lastZxid));
      }
      // No zxid tells where the previous epoch ended, but the digest covers the whole tree.
      needsDigestCheck = true;
    }
    tree.processTxn(transaction.getHdr(), transaction.getTxn());
    lastZxid = zxid;
    TxnDigest digest = transaction.getTxnDigest();
    if (needsDigestCheck && digest != null && zxid > snapshotEndZxid) {
      if (digest.getTreeDigest() != tree.getTreeDigest()) {
        throw new IOException(
            "the digest of zxid 0x"
                + zxidToString(zxid)
                + " in "
                + fileName
                + " shows that earlier transactions are missing");
      }
      needsDigestCheck = false;
    }
  }

  private ZooKeeperHistory createHistory(ZooKeeperCheckpoint stored, long minZxid)
      throws IOException {
    if (hasCorruptTail || lastZxid < minZxid) {
      throw new IOException(
          "the ZooKeeper transactions after zxid 0x"
              + zxidToString(lastZxid)
              + " are corrupt or missing");
    }
    // A follower logs its new leader's history before it stores that leader's epoch.
    long currentEpoch = Math.max(stored.currentEpoch(), getEpochFromZxid(lastZxid));
    return new ZooKeeperHistory(
        List.copyOf(dataFiles),
        new ZooKeeperCheckpoint(
            currentEpoch, Math.max(stored.acceptedEpoch(), currentEpoch), lastZxid),
        QueueMetadata.read(tree));
  }
}
