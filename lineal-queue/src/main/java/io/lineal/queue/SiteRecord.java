package io.lineal.queue;

import io.lineal.protocol.FormatLevel;
import io.lineal.queue.ledger.LedgerMessage.Hello;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.UUID;

/**
 * The site-wide facts in ZooKeeper, written once by the first storage node that joins. {@link
 * SiteMark} raises only their version.
 */
record SiteRecord(ClusterIdentity identity, UUID queueId) {
  static final String PATH = "/site";

  static int getVersion(FormatLevel level) {
    return level.select(1, 2);
  }

  /** Returns true if {@code bytes}, an encoded record, have the {@link SiteMark}. */
  static boolean isMarked(byte[] bytes) {
    return bytes.length > 0 && bytes[0] == getVersion(FormatLevel.CURRENT);
  }

  /**
   * Returns the parent of the ledger chains. Like {@link #createHello} it names the queue ID, so a
   * client that outlives a queue can use neither the metadata nor the queue nodes of the next (F8).
   */
  String getLogsPath() {
    return "/logs-" + queueId;
  }

  /** Returns what the queue node {@code queueNodeId} must prove on its ledger port. */
  Hello createHello(String queueNodeId) {
    return new Hello(identity.clusterName(), identity.localSiteName(), queueId, queueNodeId);
  }

  byte[] encode(FormatLevel level) throws IOException {
    return MetadataEncoding.encode(getVersion(level), this, SiteRecord::write);
  }

  static SiteRecord decode(byte[] bytes) throws IOException {
    FormatLevel level = isMarked(bytes) ? FormatLevel.CURRENT : FormatLevel.PREVIOUS;
    return MetadataEncoding.decode(getVersion(level), bytes, SiteRecord::read);
  }

  static void write(DataOutput output, SiteRecord record) throws IOException {
    ClusterIdentity identity = record.identity();
    output.writeUTF(identity.clusterName());
    MetadataEncoding.writeList(output, identity.siteNames(), DataOutput::writeUTF);
    output.writeUTF(identity.localSiteName());
    output.writeInt(identity.partitionCount());
    output.writeLong(record.queueId().getMostSignificantBits());
    output.writeLong(record.queueId().getLeastSignificantBits());
  }

  static SiteRecord read(DataInput input) throws IOException {
    ClusterIdentity identity =
        new ClusterIdentity(
            input.readUTF(),
            MetadataEncoding.readList(input, DataInput::readUTF),
            input.readUTF(),
            input.readInt());
    return new SiteRecord(identity, new UUID(input.readLong(), input.readLong()));
  }
}
