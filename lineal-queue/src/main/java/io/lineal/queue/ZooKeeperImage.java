package io.lineal.queue;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.zookeeper.server.quorum.QuorumPeer;

/** A copy of a ZooKeeper peer's files, including proposals that it logged but has not applied. */
record ZooKeeperImage(List<ImageFile> files) {
  static final Pattern FILE_NAME =
      Pattern.compile("currentEpoch|acceptedEpoch|(log|snapshot)\\.[0-9a-f]+");

  private static final int MAX_FILE_BYTES = 32 << 20;

  record ImageFile(String name, byte[] contents) {}

  /** Returns the epoch of the last leader whose history the peer took over. */
  long getCurrentEpoch() {
    return getEpoch(QuorumPeer.CURRENT_EPOCH_FILENAME);
  }

  /** Returns the epoch below which the peer has promised to follow no leader. */
  long getAcceptedEpoch() {
    return getEpoch(QuorumPeer.ACCEPTED_EPOCH_FILENAME);
  }

  private long getEpoch(String name) {
    return files.stream()
        .filter(file -> file.name().equals(name))
        .mapToLong(file -> Long.parseLong(new String(file.contents(), StandardCharsets.UTF_8)))
        .findFirst()
        .orElse(0);
  }

  void write(DataOutput output) throws IOException {
    MetadataEncoding.writeList(
        output,
        files,
        (out, file) -> {
          out.writeUTF(file.name());
          out.writeInt(file.contents().length);
          out.write(file.contents());
        });
  }

  static ZooKeeperImage read(DataInput input) throws IOException {
    return new ZooKeeperImage(MetadataEncoding.readList(input, ZooKeeperImage::readFile));
  }

  private static ImageFile readFile(DataInput input) throws IOException {
    String name = input.readUTF();
    if (!FILE_NAME.matcher(name).matches()) {
      throw new IOException("a ZooKeeper image holds a file with an unexpected name");
    }
    return new ImageFile(name, MetadataEncoding.readBytes(input, MAX_FILE_BYTES));
  }
}
