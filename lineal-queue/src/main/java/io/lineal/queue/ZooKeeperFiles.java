package io.lineal.queue;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.lineal.files.DurableFiles;
import io.lineal.queue.ZooKeeperImage.ImageFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.zookeeper.server.PurgeTxnLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of this node's ZooKeeper peer, which catch-up reads and replaces (F5). The peer writes
 * them only under this object's lock.
 */
final class ZooKeeperFiles {
  private static final Logger LOG = LoggerFactory.getLogger(ZooKeeperFiles.class);
  private static final String DATA_DIRECTORY_NAME = "version-2";
  private static final int RETAINED_SNAPSHOT_COUNT = 3;

  private final Path directory;
  private final Path dataDirectory;
  private final Path scratchDirectory;
  private final Path stagedDirectory;
  private ZooKeeperCheckpoint checkpoint = ZooKeeperCheckpoint.EMPTY;
  private long durableZxid;
  private volatile boolean suspect;

  ZooKeeperFiles(Path directory) throws IOException {
    this.directory = directory;
    dataDirectory = directory.resolve(DATA_DIRECTORY_NAME);
    scratchDirectory = directory.resolve("scratch");
    stagedDirectory = scratchDirectory.resolve(DATA_DIRECTORY_NAME);
    finishInstall();
    Files.createDirectories(dataDirectory);
  }

  Path getDirectory() {
    return directory;
  }

  /** Returns true if the last attempt to load the files failed. */
  boolean isSuspect() {
    return suspect;
  }

  synchronized boolean isEmpty() throws IOException {
    return MoreFiles.listFiles(dataDirectory).isEmpty();
  }

  /** Returns false for the files of a release before 0.2.1. */
  synchronized boolean hasCheckpoint() {
    return Files.exists(dataDirectory.resolve(ZooKeeperCheckpoint.FILE_NAME));
  }

  /** Reads and verifies the files, even while the peer runs. Writes nothing. */
  ZooKeeperHistory loadHistory() throws IOException {
    try {
      boolean hadHistory = getCheckpoint().currentEpoch() > 0;
      ZooKeeperHistory history = ZooKeeperVerifier.loadHistory(readImage());
      if (hadHistory && history.dataFiles().isEmpty()) {
        throw new IOException("the ZooKeeper files in " + dataDirectory + " have been deleted");
      }
      suspect = false;
      return history;
    } catch (IOException e) {
      suspect = true;
      throw e;
    }
  }

  synchronized ZooKeeperImage readImage() throws IOException {
    List<ImageFile> files = new ArrayList<>();
    for (Path path : MoreFiles.listFiles(dataDirectory)) {
      String name = path.getFileName().toString();
      if (ZooKeeperImage.FILE_NAME.matcher(name).matches()
          || name.equals(ZooKeeperCheckpoint.FILE_NAME)) {
        files.add(new ImageFile(name, Files.readAllBytes(path)));
      }
    }
    return new ZooKeeperImage(files);
  }

  /** Verifies the files, and leaves only those of their history, so that ZooKeeper loads that. */
  synchronized void normalize() throws IOException {
    ZooKeeperHistory history = loadHistory();
    if (!readImage().hasSameFiles(new ZooKeeperImage(listFiles(history)))) {
      install(history);
    }
    setCheckpoint(history.checkpoint());
  }

  /**
   * Replaces the files atomically. Suspect files move to a directory {@code damaged-N}, and are
   * never deleted. The peer must have no log open.
   */
  synchronized void install(ZooKeeperHistory history) throws IOException {
    finishInstall();
    deleteScratch();
    Files.createDirectories(stagedDirectory);
    for (ImageFile file : listFiles(history)) {
      DurableFiles.sync(Files.write(stagedDirectory.resolve(file.name()), file.contents()));
    }
    for (Path path : List.of(stagedDirectory, scratchDirectory, directory)) {
      DurableFiles.sync(path);
    }
    Path replaced = suspect ? findUnusedDamagedPath() : scratchDirectory.resolve("replaced");
    Files.move(dataDirectory, replaced, ATOMIC_MOVE);
    finishInstall();
    if (suspect) {
      LOG.warn("The ZooKeeper files were replaced. The damaged ones are in {}", replaced);
    }
    suspect = false;
    setCheckpoint(history.checkpoint());
    deleteScratch();
  }

  /** Creates the data directory if it was deleted, so that its files are rewritten from memory. */
  synchronized void restoreDataDirectory() throws IOException {
    if (Files.notExists(dataDirectory)) {
      finishInstall();
      suspect |= Files.notExists(dataDirectory);
      DurableFiles.createDirectories(dataDirectory);
    }
  }

  /** The data directory is missing only between the two renames, when the staged one is whole. */
  private void finishInstall() throws IOException {
    if (Files.notExists(dataDirectory) && !Files.notExists(stagedDirectory)) {
      Files.move(stagedDirectory, dataDirectory, ATOMIC_MOVE);
      DurableFiles.sync(directory);
    }
  }

  private static List<ImageFile> listFiles(ZooKeeperHistory history) throws IOException {
    List<ImageFile> files = new ArrayList<>(history.createImage().files());
    files.add(history.checkpoint().encode());
    return files;
  }

  private Path findUnusedDamagedPath() {
    for (int number = 1; ; number++) {
      Path path = directory.resolve("damaged-" + number);
      if (!Files.exists(path)) {
        return path;
      }
    }
  }

  private void setCheckpoint(ZooKeeperCheckpoint stored) {
    checkpoint = stored;
    durableZxid = stored.durableZxid();
  }

  synchronized ZooKeeperCheckpoint getCheckpoint() {
    return checkpoint;
  }

  /** Notes that the peer has synced its history up to {@code zxid}, for the next checkpoint. */
  synchronized void raiseDurableZxid(long zxid) {
    durableZxid = Math.max(durableZxid, zxid);
  }

  /** Stores the checkpoint, unless neither {@code change} nor a transaction has altered it. */
  synchronized void saveCheckpoint(UnaryOperator<ZooKeeperCheckpoint> change) throws IOException {
    ZooKeeperCheckpoint changed = change.apply(checkpoint.withDurableZxid(durableZxid));
    if (!changed.equals(checkpoint)) {
      writeFile(changed.encode());
      checkpoint = changed;
    }
  }

  synchronized void writeFile(ImageFile file) throws IOException {
    DurableFiles.write(dataDirectory.resolve(file.name()), file.contents());
  }

  void syncDataDirectory() throws IOException {
    DurableFiles.sync(dataDirectory);
  }

  synchronized void purgeOldFiles() throws IOException {
    // ZooKeeper would create a missing data directory.
    finishInstall();
    PurgeTxnLog.purge(directory.toFile(), directory.toFile(), RETAINED_SNAPSHOT_COUNT);
  }

  private void deleteScratch() throws IOException {
    if (Files.exists(scratchDirectory)) {
      MoreFiles.deleteRecursively(scratchDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
