package io.lineal.queue;

import io.lineal.queue.ZooKeeperImage.ImageFile;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.Adler32;
import java.util.zip.CheckedOutputStream;
import org.apache.jute.BinaryInputArchive;
import org.apache.jute.BinaryOutputArchive;
import org.apache.jute.InputArchive;
import org.apache.jute.OutputArchive;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileHeader;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.SnapStream;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.server.util.SerializeUtils;

/**
 * ZooKeeper's snapshot format, in memory: the tree, its digest and its last zxid, each followed by
 * a seal with the checksum of all earlier bytes.
 */
final class ZooKeeperSnapshot {
  /** A checksum, and the string "/". */
  private static final int SEAL_BYTES = Long.BYTES + Integer.BYTES + 1;

  private ZooKeeperSnapshot() {}

  /** Checks the last two seals, because a file that is cut at an earlier one ends in a seal too. */
  static boolean isIntact(ImageFile file) {
    int lastSealOffset = file.contents().length - SEAL_BYTES;
    return hasSeal(file, lastSealOffset) && hasSeal(file, lastSealOffset - Long.BYTES - SEAL_BYTES);
  }

  private static boolean hasSeal(ImageFile file, int sealOffset) {
    if (sealOffset < 0) {
      return false;
    }
    Adler32 checksum = new Adler32();
    checksum.update(file.contents(), 0, sealOffset);
    ByteBuffer seal = ByteBuffer.wrap(file.contents(), sealOffset, SEAL_BYTES);
    return seal.getLong() == checksum.getValue() && seal.getInt() == 1 && seal.get() == '/';
  }

  /** {@code file} must be intact. */
  static DataTree decode(ImageFile file) throws IOException {
    ByteArrayInputStream input = new ByteArrayInputStream(file.contents());
    InputArchive archive = BinaryInputArchive.getArchive(input);
    DataTree tree = new DataTree();
    FileSnap.deserialize(tree, new HashMap<>(), archive);
    input.skipNBytes(SEAL_BYTES);
    tree.deserializeZxidDigest(archive, file.getZxid());
    tree.lastProcessedZxid = file.getZxid();
    return tree;
  }

  /** {@code tree} may change meanwhile: a replay of the later transactions completes the result. */
  static ImageFile encode(DataTree tree, Map<Long, Integer> sessions) throws IOException {
    String name = Util.makeSnapshotName(tree.lastProcessedZxid);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CheckedOutputStream output = new CheckedOutputStream(bytes, new Adler32());
    OutputArchive archive = BinaryOutputArchive.getArchive(output);
    new FileHeader(FileSnap.SNAP_MAGIC, FileTxnSnapLog.VERSION, -1)
        .serialize(archive, "fileheader");
    SerializeUtils.serializeSnapshot(tree, archive, sessions);
    SnapStream.sealStream(output, archive);
    tree.serializeZxidDigest(archive);
    SnapStream.sealStream(output, archive);
    tree.serializeLastProcessedZxid(archive);
    SnapStream.sealStream(output, archive);
    return new ImageFile(name, bytes.toByteArray());
  }
}
