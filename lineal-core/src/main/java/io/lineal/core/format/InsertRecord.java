package io.lineal.core.format;

import java.nio.ByteBuffer;

/**
 * M4: names the site that masters the keys that never existed. Only that site changes it.
 *
 * @param after B6: for each site, its last sequence when it moved this record away. A cursor that
 *     covers it has every key that an earlier master inserted
 */
public record InsertRecord(long version, int masterSite, SequenceVector after) {
  static InsertRecord read(ByteBuffer input) {
    return new InsertRecord(input.getLong(), input.get(), SequenceVector.read(input));
  }

  void write(ByteSink output) {
    after.write(output.putLong(version).putByte(masterSite));
  }

  /** Returns the next version, from a master that has ordered up to {@code lastSequence}. */
  public InsertRecord moveTo(int site, long lastSequence) {
    SequenceVector nextAfter = after.copy();
    nextAfter.set(masterSite, lastSequence);
    return new InsertRecord(version + 1, site, nextAfter);
  }
}
