package io.lineal.queue;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** A queue node's directory, and its {@link DiskState}. */
final class QueueDirectory implements Closeable {
  private final Path journalDirectory;
  private final Path zooKeeperDirectory;
  private final DiskStamp stamp;
  private final FileChannel lock;
  private volatile DiskState state;
  private volatile boolean isHistoryLost;

  QueueDirectory(Path root) throws IOException {
    journalDirectory = root.resolve("journal");
    zooKeeperDirectory = root.resolve("zookeeper");
    Files.createDirectories(root);
    stamp =
        new DiskStamp(
            root.resolve("stamp"),
            List.of(journalDirectory, zooKeeperDirectory),
            BlockDevices.findDiskIds(root));
    lock =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new IOException("another process is using the data directory " + root);
    }
    state = stamp.readState();
    if (state == DiskState.INCOMPLETE) {
      Files.createDirectories(journalDirectory);
      Files.createDirectories(zooKeeperDirectory);
      stamp.delete();
    }
  }

  Path getJournalDirectory() {
    return journalDirectory;
  }

  Path getZooKeeperDirectory() {
    return zooKeeperDirectory;
  }

  DiskState getState() {
    return isHistoryLost ? DiskState.INCOMPLETE : state;
  }

  /** Counts the disk as incomplete for as long as its ZooKeeper files cannot be loaded. */
  void setHistoryLost(boolean isLost) {
    isHistoryLost = isLost;
  }

  /** Records damage, so that a restart before the end of catch-up does not forget it. */
  void markIncomplete() throws IOException {
    state = DiskState.INCOMPLETE;
    stamp.delete();
  }

  /** Counts the disk as incomplete in this run only, because the next may be able to read it. */
  void markUnreadable() {
    state = DiskState.INCOMPLETE;
  }

  boolean isStampUnreadable() {
    return stamp.isUnreadable();
  }

  /** Counts an original disk as a copy, in this run only until {@link #invalidateStamp}. */
  void markUnverified() {
    if (state == DiskState.ORIGINAL) {
      state = DiskState.COPIED;
    }
  }

  void invalidateStamp() throws IOException {
    stamp.invalidate();
  }

  /** Records a rollback that left the markers unchanged, as a file system snapshot does. */
  void markCopied() throws IOException {
    state = DiskState.COPIED;
    stamp.invalidate();
  }

  void markCurrent() throws IOException {
    stamp.renew(/* isServing= */ true);
    state = DiskState.CURRENT;
    isHistoryLost = false;
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      if (state == DiskState.CURRENT && lock.isOpen()) {
        stamp.renew(/* isServing= */ false);
      }
    }
  }
}
