package io.lineal.queue;

import com.google.common.primitives.ImmutableLongArray;
import io.lineal.protocol.Slots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Committed positions in the logs of one queue, as a storage node stores and sends them. Each node
 * does that ten times a second for all partitions, so they are encoded in bulk.
 *
 * @param positions indexed by partition; 0 if no entry is known
 */
public record LogPositions(String queueId, ImmutableLongArray positions) {
  static final int MAX_PARTITION_COUNT = Slots.COUNT;

  private static final int PAIR_BYTES = Integer.BYTES + Long.BYTES;

  public static void write(DataOutput output, LogPositions value) throws IOException {
    ByteBuffer pairs = ByteBuffer.allocate(value.positions.length() * PAIR_BYTES);
    for (int partition = 0; partition < value.positions.length(); partition++) {
      if (value.positions.get(partition) > 0) {
        pairs.putInt(partition).putLong(value.positions.get(partition));
      }
    }
    output.writeUTF(value.queueId);
    output.writeInt(pairs.position() / PAIR_BYTES);
    output.write(pairs.array(), 0, pairs.position());
  }

  public static LogPositions read(DataInput input) throws IOException {
    String queueId = input.readUTF();
    int pairCount = checkRange("the number of positions", input.readInt(), MAX_PARTITION_COUNT);
    ByteBuffer pairs = ByteBuffer.allocate(pairCount * PAIR_BYTES);
    input.readFully(pairs.array());
    int partitionCount = 0;
    for (int offset = 0; offset < pairs.limit(); offset += PAIR_BYTES) {
      int partition =
          checkRange("a position's partition", pairs.getInt(offset), MAX_PARTITION_COUNT - 1);
      partitionCount = Math.max(partitionCount, partition + 1);
    }
    long[] positions = new long[partitionCount];
    while (pairs.hasRemaining()) {
      int partition = pairs.getInt();
      positions[partition] = Math.max(positions[partition], pairs.getLong());
    }
    return new LogPositions(queueId, ImmutableLongArray.copyOf(positions));
  }

  private static int checkRange(String name, int value, int maximum) throws IOException {
    if (value < 0 || value > maximum) {
      throw new IOException(name + " is " + value + ", outside 0.." + maximum);
    }
    return value;
  }
}
