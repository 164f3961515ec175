package io.lineal.queue;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.zookeeper.server.quorum.QuorumPeer.ACCEPTED_EPOCH_FILENAME;
import static org.apache.zookeeper.server.quorum.QuorumPeer.CURRENT_EPOCH_FILENAME;

import io.lineal.queue.ZooKeeperImage.ImageFile;
import java.io.IOException;
import java.util.List;

/**
 * A checksummed record of what a ZooKeeper peer has promised. ZooKeeper's own epoch files have no
 * checksum, and nothing in its logs shows that their end is missing.
 *
 * @param currentEpoch the epoch of the last leader whose history the peer took over
 * @param acceptedEpoch the epoch below which the peer has promised to follow no leader
 * @param durableZxid the history on disk reaches at least this far
 */
record ZooKeeperCheckpoint(long currentEpoch, long acceptedEpoch, long durableZxid) {
  static final int VERSION = 1;
  static final String FILE_NAME = "checkpoint";
  static final ZooKeeperCheckpoint EMPTY = new ZooKeeperCheckpoint(0, 0, 0);

  /**
   * Uses ZooKeeper's epoch files if {@code image} has no intact checkpoint, as a peer's has not.
   */
  static ZooKeeperCheckpoint read(ZooKeeperImage image) throws IOException {
    byte[] body =
        MetadataEncoding.removeChecksum(image.findContents(FILE_NAME).orElse(new byte[0]));
    if (body != null) {
      return MetadataEncoding.decode(
          VERSION,
          body,
          in -> new ZooKeeperCheckpoint(in.readLong(), in.readLong(), in.readLong()));
    }
    long currentEpoch = readEpoch(image, CURRENT_EPOCH_FILENAME);
    long acceptedEpoch = readEpoch(image, ACCEPTED_EPOCH_FILENAME);
    if (currentEpoch > acceptedEpoch) {
      throw new IOException(
          "currentEpoch " + currentEpoch + " exceeds acceptedEpoch " + acceptedEpoch);
    }
    return new ZooKeeperCheckpoint(currentEpoch, acceptedEpoch, 0);
  }

  private static long readEpoch(ZooKeeperImage image, String name) throws IOException {
    byte[] contents =
        image.findContents(name).orElseThrow(() -> new IOException(name + " is missing"));
    return Long.parseLong(new String(contents, UTF_8));
  }

  ZooKeeperCheckpoint withCurrentEpoch(long epoch) {
    return new ZooKeeperCheckpoint(epoch, acceptedEpoch, durableZxid);
  }

  ZooKeeperCheckpoint withAcceptedEpoch(long epoch) {
    return new ZooKeeperCheckpoint(currentEpoch, epoch, durableZxid);
  }

  ZooKeeperCheckpoint withDurableZxid(long zxid) {
    return new ZooKeeperCheckpoint(currentEpoch, acceptedEpoch, zxid);
  }

  ImageFile encode() throws IOException {
    byte[] body =
        MetadataEncoding.encode(
            VERSION,
            this,
            (output, _) -> {
              output.writeLong(currentEpoch);
              output.writeLong(acceptedEpoch);
              output.writeLong(durableZxid);
            });
    return new ImageFile(FILE_NAME, MetadataEncoding.appendChecksum(body));
  }

  /** Returns the files that ZooKeeper reads its epochs from. */
  List<ImageFile> encodeEpochFiles() {
    return List.of(
        new ImageFile(CURRENT_EPOCH_FILENAME, Long.toString(currentEpoch).getBytes(UTF_8)),
        new ImageFile(ACCEPTED_EPOCH_FILENAME, Long.toString(acceptedEpoch).getBytes(UTF_8)));
  }
}
