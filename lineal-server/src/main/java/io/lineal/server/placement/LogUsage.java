package io.lineal.server.placement;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * A leader's report of its log, before compression.
 *
 * @param addedBytes what it has appended since its previous report
 */
record LogUsage(int partition, long sizeBytes, long addedBytes) {
  static void write(DataOutput output, LogUsage usage) throws IOException {
    output.writeInt(usage.partition);
    output.writeLong(usage.sizeBytes);
    output.writeLong(usage.addedBytes);
  }

  static LogUsage read(DataInput input) throws IOException {
    LogUsage usage = new LogUsage(input.readInt(), input.readLong(), input.readLong());
    if (usage.partition < 0 || usage.sizeBytes < 0 || usage.addedBytes < 0) {
      throw new IOException(usage + " has a negative value");
    }
    return usage;
  }
}
