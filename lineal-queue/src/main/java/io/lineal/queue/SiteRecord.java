package io.lineal.queue;

import io.lineal.queue.ledger.LedgerMessage.Hello;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.UUID;

/** The site-wide facts in ZooKeeper, written once by the first storage node that joins. */
record SiteRecord(ClusterIdentity identity, UUID queueId) {
  static final String PATH = "/site";

  static final int VERSION = 1;

  /**
   * Returns the parent of the ledger chains. Like {@link #createHello} it names the queue ID, so a
   * client that outlives a queue can use neither the metadata nor the bookies of the next (F8).
   */
  String getLogsPath() {
    return "/logs-" + queueId;
  }

  /** Returns what the queue node {@code bookieId} must prove on its bookie port. */
  Hello createHello(String bookieId) {
    return new Hello(identity.clusterName(), identity.localSiteName(), queueId, bookieId);
  }

  byte[] encode() throws IOException {
    return MetadataEncoding.encode(VERSION, this, SiteRecord::write);
  }

  static SiteRecord decode(byte[] bytes) throws IOException {
    return MetadataEncoding.decode(VERSION, bytes, SiteRecord::read);
  }

  private static void write(DataOutput output, SiteRecord record) throws IOException {
    ClusterIdentity identity = record.identity();
    output.writeUTF(identity.clusterName());
    MetadataEncoding.writeList(output, identity.siteNames(), DataOutput::writeUTF);
    output.writeUTF(identity.localSiteName());
    output.writeInt(identity.partitionCount());
    output.writeLong(record.queueId().getMostSignificantBits());
    output.writeLong(record.queueId().getLeastSignificantBits());
  }

  private static SiteRecord read(DataInput input) throws IOException {
    ClusterIdentity identity =
        new ClusterIdentity(
            input.readUTF(),
            MetadataEncoding.readList(input, DataInput::readUTF),
            input.readUTF(),
            input.readInt());
    return new SiteRecord(identity, new UUID(input.readLong(), input.readLong()));
  }
}
