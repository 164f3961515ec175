package io.lineal.queue;

import io.lineal.queue.ZooKeeperImage.ImageFile;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one run of a ZooKeeper peer. The first that fails stops the node, and all later
 * ones fail too. ZooKeeper itself would rejoin, and append behind a fragment that ends its log.
 */
final class ZooKeeperStorage extends FileTxnSnapLog {
  interface FileOperation {
    void run() throws IOException;
  }

  private final ZooKeeperFiles files;
  private volatile Consumer<Throwable> onFailure;
  private @Nullable IOException failure;
  private boolean isLogOpen;
  private boolean needsDirectorySync;
  private long appendedZxid;
  private long snapshotCount;

  ZooKeeperStorage(ZooKeeperFiles files, Consumer<Throwable> onFailure) throws IOException {
    super(files.getDirectory().toFile(), files.getDirectory().toFile());
    this.files = files;
    this.onFailure = onFailure;
  }

  /** A peer that shuts down closes its files under its own threads. */
  void ignoreFailures() {
    onFailure = _ -> {};
  }

  /** Runs {@code operation} under the lock of the files, and reports its failure. */
  void runOperation(FileOperation operation) throws IOException {
    synchronized (files) {
      if (failure != null) {
        throw new IOException(failure.getMessage(), failure);
      }
      try {
        files.restoreDataDirectory();
        operation.run();
      } catch (ClosedByInterruptException e) {
        throw e; // ZooKeeper has abandoned the election or the peer.
      } catch (IOException e) {
        if (failure == null) {
          failure =
              new IOException(
                  "cannot use the ZooKeeper files in " + files.getDirectory() + ": " + e, e);
          onFailure.accept(failure);
        }
        throw e;
      }
    }
  }

  /** Stores an epoch in the checkpoint, and then in ZooKeeper's file by {@code writeEpochFile}. */
  void saveEpoch(UnaryOperator<ZooKeeperCheckpoint> change, FileOperation writeEpochFile)
      throws IOException {
    runOperation(
        () -> {
          files.saveCheckpoint(change);
          writeEpochFile.run();
        });
  }

  @Override
  public boolean append(Request request) throws IOException {
    if (request.getHdr() == null) {
      return false;
    }
    runOperation(
        () -> {
          super.append(request);
          needsDirectorySync |= !isLogOpen;
          isLogOpen = true;
          appendedZxid = request.getHdr().getZxid();
        });
    return true;
  }

  /** ZooKeeper does not sync the directory of a new log. */
  @Override
  public void commit() throws IOException {
    runOperation(
        () -> {
          super.commit();
          if (needsDirectorySync) {
            files.syncDataDirectory();
            needsDirectorySync = false;
          }
          files.raiseDurableZxid(appendedZxid);
          appendedZxid = 0;
        });
  }

  @Override
  public void rollLog() throws IOException {
    runOperation(
        () -> {
          super.rollLog();
          isLogOpen = false;
        });
  }

  /** Replaces the files by {@code history}. The next transaction starts a new log. */
  void install(ZooKeeperHistory history) throws IOException {
    runOperation(
        () -> {
          rollLog();
          needsDirectorySync = false;
          appendedZxid = 0;
          files.install(history);
        });
  }

  /**
   * Writes atomically and syncs. On a full disk, ZooKeeper's own method renames the part that it
   * has written, also over an intact snapshot of the same zxid.
   */
  @Override
  public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean sync) {
    try {
      ImageFile snapshot = ZooKeeperSnapshot.encode(tree, sessions);
      runOperation(
          () -> {
            files.writeFile(snapshot);
            files.raiseDurableZxid(snapshot.getZxid());
            snapshotCount++;
          });
      return new File(getSnapDir(), snapshot.name());
    } catch (IOException e) {
      // ZooKeeper would answer an IOException by System.exit, without the node's error message.
      throw new UncheckedIOException(e);
    }
  }

  /** The caller holds the lock of the files. */
  long getSnapshotCount() {
    return snapshotCount;
  }
}
