package io.lineal.queue;

import io.lineal.queue.journal.EntryAddress;
import io.lineal.queue.journal.Inventory;
import io.lineal.queue.journal.Inventory.EntryRange;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;

/**
 * What a queue node tells its peers.
 *
 * @param diskIds {@link DiskRegistry#getDiskIds}, read before {@code inventory}
 * @param startIds {@link StartRegistry#getPeerStartIds}
 * @param progress grows with every write to the node's journal
 * @param observedProgress by queue node ID, the last progress that this node saw there. A node
 *     whose own progress is lower has been rolled back.
 * @param ready true if its ZooKeeper peer, with the voters of {@code membership}, is in a quorum
 */
record PeerStatus(
    DiskState diskState,
    Map<String, Long> diskIds,
    Map<String, Long> startIds,
    long progress,
    Map<String, Long> observedProgress,
    Inventory inventory,
    QueueMembership membership,
    boolean ready) {

  long getDiskId(String queueNodeId) {
    return diskIds.getOrDefault(queueNodeId, 0L);
  }

  void write(DataOutput output) throws IOException {
    output.writeUTF(diskState.name());
    MetadataEncoding.writeNumbers(output, diskIds);
    MetadataEncoding.writeNumbers(output, startIds);
    output.writeLong(progress);
    MetadataEncoding.writeNumbers(output, observedProgress);
    MetadataEncoding.writeList(output, inventory.fencedLedgerIds(), DataOutput::writeLong);
    MetadataEncoding.writeList(
        output,
        inventory.trimPoints(),
        (out, address) -> {
          out.writeLong(address.ledgerId());
          out.writeLong(address.entryId());
        });
    MetadataEncoding.writeList(output, inventory.entries(), PeerStatus::writeRange);
    QueueMembership.write(output, membership);
    output.writeBoolean(ready);
  }

  static PeerStatus read(DataInput input) throws IOException {
    return new PeerStatus(
        readDiskState(input),
        MetadataEncoding.readNumbers(input),
        MetadataEncoding.readNumbers(input),
        input.readLong(),
        MetadataEncoding.readNumbers(input),
        new Inventory(
            MetadataEncoding.readList(input, DataInput::readLong),
            MetadataEncoding.readList(input, in -> new EntryAddress(in.readLong(), in.readLong())),
            MetadataEncoding.readList(input, PeerStatus::readRange)),
        QueueMembership.read(input),
        input.readBoolean());
  }

  private static DiskState readDiskState(DataInput input) throws IOException {
    try {
      return DiskState.valueOf(input.readUTF());
    } catch (IllegalArgumentException e) {
      throw new IOException("a queue node's status has an unknown disk state", e);
    }
  }

  static void writeRange(DataOutput output, EntryRange range) throws IOException {
    output.writeLong(range.ledgerId());
    output.writeLong(range.firstEntryId());
    output.writeLong(range.endEntryId());
  }

  static EntryRange readRange(DataInput input) throws IOException {
    EntryRange range = new EntryRange(input.readLong(), input.readLong(), input.readLong());
    if (range.firstEntryId() < 0 || range.firstEntryId() >= range.endEntryId()) {
      throw new IOException(range + " is empty or negative");
    }
    return range;
  }
}
