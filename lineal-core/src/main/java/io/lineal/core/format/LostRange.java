package io.lineal.core.format;

import java.nio.ByteBuffer;

/**
 * F8: the sequences of {@code site} that a rebuild gave up. Those of their records that survived
 * were reissued with {@code endSequence}.
 *
 * @param lastSequence every mutation up to this one survived
 * @param endSequence the base sequence of the new incarnation
 * @param lastCommitMillis no mutation that the site committed before this time on its wall clock is
 *     in the range; 0 if no such time is known
 */
public record LostRange(int site, long lastSequence, long endSequence, long lastCommitMillis) {
  static LostRange read(ByteBuffer input) {
    return new LostRange(input.get(), input.getLong(), input.getLong(), input.getLong());
  }

  void write(ByteSink output) {
    output.putByte(site).putLong(lastSequence).putLong(endSequence).putLong(lastCommitMillis);
  }

  public boolean contains(int origin, long sequence) {
    return origin == site && sequence > lastSequence && sequence < endSequence;
  }
}
