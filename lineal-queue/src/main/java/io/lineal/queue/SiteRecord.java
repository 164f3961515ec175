package io.lineal.queue;

import io.lineal.queue.ledger.Message.Hello;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.UUID;

/** The site-wide facts in ZooKeeper, written once by the first storage node that joins. */
record SiteRecord(ClusterIdentity identity, UUID incarnation) {
  static final String PATH = "/site";

  static final int VERSION = 1;

  /**
   * Returns the parent of the ledger chains. Like {@link #createHello} it names the incarnation, so
   * a client that outlives a queue can use neither the metadata nor the bookies of the next (F8).
   */
  String getLogsPath() {
    return "/logs-" + incarnation;
  }

  /** Returns what the queue node {@code bookieId} must prove on its bookie port. */
  Hello createHello(String bookieId) {
    return new Hello(identity.clusterName(), identity.localSiteName(), incarnation, bookieId);
  }

  byte[] encode() throws IOException {
    return Encoding.encode(VERSION, this, SiteRecord::write);
  }

  static SiteRecord decode(byte[] bytes) throws IOException {
    return Encoding.decode(VERSION, bytes, SiteRecord::read);
  }

  private static void write(DataOutput output, SiteRecord record) throws IOException {
    ClusterIdentity identity = record.identity();
    output.writeUTF(identity.clusterName());
    Encoding.writeList(output, identity.siteNames(), DataOutput::writeUTF);
    output.writeUTF(identity.localSiteName());
    output.writeInt(identity.partitionCount());
    output.writeLong(record.incarnation().getMostSignificantBits());
    output.writeLong(record.incarnation().getLeastSignificantBits());
  }

  private static SiteRecord read(DataInput input) throws IOException {
    ClusterIdentity identity =
        new ClusterIdentity(
            input.readUTF(),
            Encoding.readList(input, DataInput::readUTF),
            input.readUTF(),
            input.readInt());
    return new SiteRecord(identity, new UUID(input.readLong(), input.readLong()));
  }
}
