package io.lineal.server.placement;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** The size and the traffic of one partition, as its leader measures them. */
public record PartitionLoad(int partition, long bytes, double requestsPerSecond) {

  static void write(DataOutput output, PartitionLoad load) throws IOException {
    output.writeShort(load.partition);
    output.writeLong(load.bytes);
    output.writeDouble(load.requestsPerSecond);
  }

  static PartitionLoad read(DataInput input) throws IOException {
    return new PartitionLoad(input.readUnsignedShort(), input.readLong(), input.readDouble());
  }
}
