package io.lineal.queue;

import io.lineal.queue.journal.JournalStatistics;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * What a queue node reports for monitoring.
 *
 * @param ready true if it has caught up and is part of a quorum
 */
public record QueueNodeHealth(boolean ready, JournalStatistics journal) {
  void write(DataOutput output) throws IOException {
    output.writeBoolean(ready);
    output.writeLong(journal.sizeBytes());
    output.writeLong(journal.diskFreeBytes());
    output.writeLong(journal.writeCount());
    output.writeLong(journal.writeNanos());
  }

  static QueueNodeHealth read(DataInput input) throws IOException {
    return new QueueNodeHealth(
        input.readBoolean(),
        new JournalStatistics(
            input.readLong(), input.readLong(), input.readLong(), input.readLong()));
  }
}
