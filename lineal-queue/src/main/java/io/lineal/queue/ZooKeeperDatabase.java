package io.lineal.queue;

import io.lineal.queue.ZooKeeperImage.ImageFile;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.quorum.Leader.Proposal;
import org.apache.zookeeper.txn.SetDataTxn;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A ZooKeeper database that loads only verified files, and otherwise never reads them. It keeps its
 * whole history in memory, and so can replace files that are damaged while it runs.
 */
final class ZooKeeperDatabase extends ZooKeeperClientCheck.Database {
  private static final Logger LOG = LoggerFactory.getLogger(ZooKeeperDatabase.class);

  private static final long MAX_COMMITTED_LOG_BYTES = 8 << 20;

  private final ZooKeeperStorage storage;

  /** Its lock also guards the fields below, and each replacement of the tree. */
  private final ZooKeeperFiles files;

  /** The logged transactions that the tree may lack. */
  private final Deque<Request> pendingTransactions = new ArrayDeque<>();

  /** A tree from the leader is this peer's history only once a snapshot has stored it. */
  private long requiredSnapshotCount;

  ZooKeeperDatabase(
      ZooKeeperStorage storage, ZooKeeperFiles files, Supplier<QueueNodeIdentity> identity) {
    super(storage, identity);
    this.storage = storage;
    this.files = files;
    // A leader would otherwise read its logs for a follower that is far behind.
    setSnapshotSizeFactor(-1);
  }

  ZooKeeperStorage getStorage() {
    return storage;
  }

  @Override
  public long loadDataBase() throws IOException {
    storage.runOperation(
        () -> {
          storage.rollLog();
          files.normalize();
          super.loadDataBase();
          requiredSnapshotCount = 0;
        });
    return getDataTreeLastProcessedZxid();
  }

  @Override
  public void clear() {
    synchronized (files) {
      super.clear();
      pendingTransactions.clear();
      requiredSnapshotCount = storage.getSnapshotCount() + 1;
    }
  }

  @Override
  public boolean append(Request request) throws IOException {
    synchronized (files) {
      if (!super.append(request)) {
        return false;
      }
      removeAppliedTransactions();
      pendingTransactions.add(
          new Request(request.getHdr(), request.getTxn(), request.getTxnDigest()));
      return true;
    }
  }

  private void removeAppliedTransactions() {
    while (!pendingTransactions.isEmpty()
        && pendingTransactions.getFirst().zxid <= getDataTreeLastProcessedZxid()) {
      pendingTransactions.removeFirst();
    }
  }

  /**
   * Bounds the transactions that are kept for followers by size. ZooKeeper keeps 500, of up to 1 MB
   * each. A follower that needs an earlier one gets a snapshot.
   */
  @Override
  public void addCommittedProposal(Request request) {
    logLock.writeLock().lock();
    try {
      super.addCommittedProposal(request);
      long sizeBytes = committedLog.stream().mapToLong(ZooKeeperDatabase::getSizeBytes).sum();
      while (sizeBytes > MAX_COMMITTED_LOG_BYTES && committedLog.size() > 1) {
        sizeBytes -= getSizeBytes(committedLog.remove());
        minCommittedLog = committedLog.element().getZxid();
      }
    } finally {
      logLock.writeLock().unlock();
    }
  }

  private static long getSizeBytes(Proposal proposal) {
    return proposal.getRequest().getTxn() instanceof SetDataTxn change && change.getData() != null
        ? change.getData().length
        : 0;
  }

  /** Applies all logged transactions, before an election. */
  @Override
  public long fastForwardDataBase() throws IOException {
    synchronized (files) {
      removeAppliedTransactions();
      for (Request request : pendingTransactions) {
        try {
          storage.processTransaction(
              request.getHdr(), dataTree, sessionsWithTimeouts, request.getTxn());
        } catch (KeeperException.NoNodeException e) {
          throw new IOException(e);
        }
        addCommittedProposal(request);
      }
      pendingTransactions.clear();
      return getDataTreeLastProcessedZxid();
    }
  }

  /**
   * Discards the transactions after {@code zxid}. ZooKeeper's own method keeps those that a
   * snapshot includes, and the first of a log that starts after {@code zxid}.
   */
  @Override
  public boolean truncateLog(long zxid) throws IOException {
    storage.runOperation(
        () -> {
          storage.commit();
          storage.install(ZooKeeperVerifier.loadHistory(files.readImage(), zxid));
          clear();
          loadDataBase();
        });
    return true;
  }

  /** Verifies the files, and replaces them by the history in memory if they are damaged. */
  void verifyFiles() throws IOException {
    storage.runOperation(
        () -> {
          try {
            files.loadHistory();
          } catch (IOException e) {
            if (storage.getSnapshotCount() >= requiredSnapshotCount) {
              LOG.warn("Rewriting the ZooKeeper files from memory: {}", e.toString());
              storage.install(ZooKeeperVerifier.loadHistory(createImage()));
            }
          }
        });
  }

  /** Records how far the files reach, so that a loss of their end is noticed. */
  void saveCheckpoint() throws IOException {
    storage.runOperation(() -> files.saveCheckpoint(UnaryOperator.identity()));
  }

  private ZooKeeperImage createImage() throws IOException {
    List<ImageFile> image = new ArrayList<>();
    image.add(ZooKeeperSnapshot.encode(dataTree, sessionsWithTimeouts));
    if (!pendingTransactions.isEmpty()) {
      image.add(ZooKeeperLog.encode(List.copyOf(pendingTransactions)));
    }
    image.add(files.getCheckpoint().encode());
    return new ZooKeeperImage(image);
  }
}
