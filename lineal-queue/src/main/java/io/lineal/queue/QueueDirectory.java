package io.lineal.queue;

import io.lineal.files.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;

/**
 * A queue node's directory, and the evidence of its {@link DiskState}.
 *
 * <p>After each catch-up the node writes a marker into both subdirectories and records the markers'
 * inode numbers and change times in a stamp file. No copy of a file can keep those.
 */
final class QueueDirectory implements Closeable {
  private static final String MARKER_NAME = "marker";
  private static final String STAMP_HEADER = "version 1\n";

  private final Path root;
  private final Path journalDirectory;
  private final Path zooKeeperDirectory;
  private final Path stamp;
  private final FileChannel lock;
  private volatile DiskState state;

  QueueDirectory(Path root) throws IOException {
    this.root = root;
    journalDirectory = root.resolve("journal");
    zooKeeperDirectory = root.resolve("zookeeper");
    stamp = root.resolve("stamp");
    Files.createDirectories(root);
    lock =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new IOException("another process is using the data directory " + root);
    }
    Path zooKeeperData = zooKeeperDirectory.resolve(ZooKeeperFiles.DATA_DIRECTORY_NAME);
    if (Files.exists(stamp)
        && Files.exists(zooKeeperData)
        && getMarkers().stream().allMatch(Files::exists)) {
      boolean isOriginal = Arrays.equals(Files.readAllBytes(stamp), describeMarkers());
      state = isOriginal ? DiskState.ORIGINAL : DiskState.COPIED;
    } else {
      state = DiskState.INCOMPLETE;
      Files.deleteIfExists(stamp);
      Files.createDirectories(journalDirectory);
      Files.createDirectories(zooKeeperData);
      DurableFiles.sync(root);
    }
  }

  Path getJournalDirectory() {
    return journalDirectory;
  }

  Path getZooKeeperDirectory() {
    return zooKeeperDirectory;
  }

  DiskState getState() {
    return state;
  }

  /** Records damage, so that a restart before the end of catch-up does not forget it. */
  void markIncomplete() throws IOException {
    state = DiskState.INCOMPLETE;
    Files.deleteIfExists(stamp);
    DurableFiles.sync(root);
  }

  /** Counts the disk as incomplete in this run only, because the next may be able to read it. */
  void markUnreadable() {
    state = DiskState.INCOMPLETE;
  }

  /** Records a rollback that left the markers unchanged, as a file system snapshot does. */
  void markCopied() throws IOException {
    state = DiskState.COPIED;
    DurableFiles.write(stamp, STAMP_HEADER.getBytes(StandardCharsets.UTF_8));
  }

  void markCurrent() throws IOException {
    for (Path marker : getMarkers()) {
      DurableFiles.write(marker, new byte[0]);
    }
    DurableFiles.write(stamp, describeMarkers());
    state = DiskState.CURRENT;
  }

  private List<Path> getMarkers() {
    return List.of(journalDirectory.resolve(MARKER_NAME), zooKeeperDirectory.resolve(MARKER_NAME));
  }

  private byte[] describeMarkers() throws IOException {
    StringBuilder description = new StringBuilder(STAMP_HEADER);
    for (Path marker : getMarkers()) {
      description.append(Files.getAttribute(marker, "unix:ino")).append(' ');
      description.append(Files.getAttribute(marker, "unix:ctime")).append('\n');
    }
    return description.toString().getBytes(StandardCharsets.UTF_8);
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
