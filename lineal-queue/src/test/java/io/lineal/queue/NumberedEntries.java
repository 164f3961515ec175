package io.lineal.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;

/** Incompressible entries whose contents follow from their positions. */
final class NumberedEntries {
  private final int entryBytes;

  NumberedEntries(int entryBytes) {
    this.entryBytes = entryBytes;
  }

  byte[] create(long position) {
    byte[] entry = new byte[entryBytes];
    new SplittableRandom(position).nextBytes(entry);
    return entry;
  }

  /** Sends {@code count} entries, pipelined, and leaves the last ones uncommitted. */
  void send(BlockingWriter writer, int count) {
    for (int index = 0; index < count; index++) {
      writer.send(create(writer.getAppendedPosition() + 1), 4);
    }
  }

  void commit(BlockingWriter writer, int count) {
    send(writer, count);
    writer.awaitOutcome();
    assertThat(writer.getFailure()).isNull();
  }

  /** Checks that the log reaches {@code acknowledgedPosition} and that every entry is right. */
  void verify(BlockingWriter writer, long acknowledgedPosition) {
    assertThat(writer.getCommittedPosition()).isGreaterThanOrEqualTo(acknowledgedPosition);
    long[] position = {writer.getWriter().getFirstPosition()};
    writer.forEachEntry(entry -> assertThat(entry).isEqualTo(create(position[0]++)));
  }
}
