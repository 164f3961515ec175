package io.lineal.queue;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.lineal.files.DurableFiles;
import io.lineal.queue.ZooKeeperImage.ImageFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.zookeeper.server.PurgeTxnLog;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.util.ZxidUtils;

/** The files of this node's ZooKeeper peer, which catch-up reads and replaces (F5). */
final class ZooKeeperFiles {
  static final String DATA_DIRECTORY_NAME = "version-2";

  private static final int RETAINED_SNAPSHOT_COUNT = 3;

  /** An image that ZooKeeper can load, and what it holds. */
  record History(
      ZooKeeperImage image,
      long currentEpoch,
      long lastZxid,
      long acceptedEpoch,
      QueueMetadata metadata) {

    /** The order of ZooKeeper's election: a later history has all that an earlier one committed. */
    static final Comparator<History> ORDER =
        Comparator.comparingLong(History::currentEpoch).thenComparingLong(History::lastZxid);
  }

  private final Path directory;
  private final Path dataDirectory;
  private final Path scratchDirectory;

  ZooKeeperFiles(Path directory) {
    this.directory = directory;
    dataDirectory = directory.resolve(DATA_DIRECTORY_NAME);
    scratchDirectory = directory.resolve("scratch");
  }

  /** Copies the files, even while the peer runs. They only grow, so the copy is a crash image. */
  synchronized ZooKeeperImage readImage() throws IOException {
    // The current epoch vouches for the history, so it is read before that is listed. The accepted
    // epoch bounds the history, so it is read last. Snapshots precede the logs that complete them.
    List<ImageFile> files = new ArrayList<>();
    for (String prefix :
        List.of(
            QuorumPeer.CURRENT_EPOCH_FILENAME,
            "snapshot.",
            "log.",
            QuorumPeer.ACCEPTED_EPOCH_FILENAME)) {
      for (Path path : MoreFiles.listFiles(dataDirectory)) {
        String name = path.getFileName().toString();
        if (name.startsWith(prefix) && ZooKeeperImage.FILE_NAME.matcher(name).matches()) {
          files.add(new ImageFile(name, Files.readAllBytes(path)));
        }
      }
    }
    return new ZooKeeperImage(files);
  }

  /** Loads {@code image} as ZooKeeper would, which verifies its checksums. */
  History loadHistory(ZooKeeperImage image) throws IOException {
    writeScratch(image);
    ZKDatabase database =
        new ZKDatabase(new FileTxnSnapLog(scratchDirectory.toFile(), scratchDirectory.toFile()));
    try {
      long lastZxid = database.loadDataBase();
      // ZooKeeper does not flush the renaming of its epoch files, so they may lag behind its log.
      long currentEpoch = Math.max(image.getCurrentEpoch(), ZxidUtils.getEpochFromZxid(lastZxid));
      return new History(
          image,
          currentEpoch,
          lastZxid,
          Math.max(image.getAcceptedEpoch(), currentEpoch),
          QueueMetadata.read(database.getDataTree()));
    } catch (RuntimeException e) {
      throw new IOException("the ZooKeeper files are corrupt: " + e, e);
    } finally {
      database.close();
      deleteScratch();
    }
  }

  /** Replaces this peer's files. The peer is not running. */
  synchronized void install(History history, long acceptedEpoch) throws IOException {
    Path staged = writeScratch(history.image());
    writeEpoch(staged.resolve(QuorumPeer.CURRENT_EPOCH_FILENAME), history.currentEpoch());
    writeEpoch(staged.resolve(QuorumPeer.ACCEPTED_EPOCH_FILENAME), acceptedEpoch);
    for (Path file : MoreFiles.listFiles(staged)) {
      DurableFiles.sync(file);
    }
    // After a crash between the two moves the directory is missing, and the node counts as empty.
    DurableFiles.sync(staged);
    Files.move(dataDirectory, scratchDirectory.resolve("replaced"));
    DurableFiles.move(staged, dataDirectory);
    deleteScratch();
  }

  private static void writeEpoch(Path file, long epoch) throws IOException {
    Files.writeString(file, Long.toString(epoch), StandardCharsets.UTF_8);
  }

  synchronized void deleteAll() throws IOException {
    MoreFiles.deleteDirectoryContents(dataDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  synchronized void purgeOldFiles() throws IOException {
    PurgeTxnLog.purge(directory.toFile(), directory.toFile(), RETAINED_SNAPSHOT_COUNT);
  }

  private Path writeScratch(ZooKeeperImage image) throws IOException {
    deleteScratch();
    Path staged = Files.createDirectories(scratchDirectory.resolve(DATA_DIRECTORY_NAME));
    for (ImageFile file : image.files()) {
      Files.write(staged.resolve(file.name()), file.contents());
    }
    return staged;
  }

  private void deleteScratch() throws IOException {
    if (Files.exists(scratchDirectory)) {
      MoreFiles.deleteRecursively(scratchDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
