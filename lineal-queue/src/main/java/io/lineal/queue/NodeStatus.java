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
 * @param progress grows with every write to the node's journal
 * @param observedProgress by bookie ID, the last progress that this node saw there. A node whose
 *     own progress is lower has been rolled back.
 * @param ready true if its ZooKeeper peer, with the voters of {@code membership}, is in a quorum
 */
record NodeStatus(
    DiskState diskState,
    Map<String, Long> diskIds,
    long progress,
    Map<String, Long> observedProgress,
    Inventory inventory,
    QueueMembership membership,
    boolean ready) {

  long getDiskId(String bookieId) {
    return diskIds.getOrDefault(bookieId, 0L);
  }

  void write(DataOutput output) throws IOException {
    output.writeUTF(diskState.name());
    Encoding.writeNumbers(output, diskIds);
    output.writeLong(progress);
    Encoding.writeNumbers(output, observedProgress);
    Encoding.writeList(output, inventory.fencedLedgerIds(), DataOutput::writeLong);
    Encoding.writeList(
        output,
        inventory.trimPoints(),
        (out, address) -> {
          out.writeLong(address.ledgerId());
          out.writeLong(address.entryId());
        });
    Encoding.writeList(output, inventory.entries(), NodeStatus::writeRange);
    QueueMembership.write(output, membership);
    output.writeBoolean(ready);
  }

  static NodeStatus read(DataInput input) throws IOException {
    return new NodeStatus(
        readDiskState(input),
        Encoding.readNumbers(input),
        input.readLong(),
        Encoding.readNumbers(input),
        new Inventory(
            Encoding.readList(input, DataInput::readLong),
            Encoding.readList(input, in -> new EntryAddress(in.readLong(), in.readLong())),
            Encoding.readList(input, NodeStatus::readRange)),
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
