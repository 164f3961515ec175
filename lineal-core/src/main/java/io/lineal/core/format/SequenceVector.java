package io.lineal.core.format;

import io.lineal.protocol.RecordFormat;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * One sequence number per origin site. It is 0 beyond the length of the vector, so a vector stays
 * valid when a site is added. A vector is never modified once it has been shared.
 */
public final class SequenceVector {
  private long[] sequences;

  public SequenceVector() {
    this(0);
  }

  public SequenceVector(int siteCount) {
    this(new long[siteCount]);
  }

  private SequenceVector(long[] sequences) {
    this.sequences = sequences;
  }

  public static SequenceVector read(ByteBuffer input) {
    long[] sequences = new long[input.get()];
    for (int origin = 0; origin < sequences.length; origin++) {
      sequences[origin] = input.getLong();
    }
    return new SequenceVector(sequences);
  }

  public void write(ByteSink output) {
    output.putByte(sequences.length);
    for (long sequence : sequences) {
      output.putLong(sequence);
    }
  }

  public SequenceVector copy() {
    return new SequenceVector(sequences.clone());
  }

  public int getSiteCount() {
    return sequences.length;
  }

  public long get(int origin) {
    return origin < sequences.length ? sequences[origin] : 0;
  }

  public void set(int origin, long sequence) {
    extendTo(origin + 1);
    sequences[origin] = sequence;
  }

  private void extendTo(int siteCount) {
    if (sequences.length < siteCount) {
      sequences = Arrays.copyOf(sequences, siteCount);
    }
  }

  /** Raises each element to at least that of {@code other}. */
  public void raiseTo(SequenceVector other) {
    extendTo(other.sequences.length);
    for (int origin = 0; origin < other.sequences.length; origin++) {
      sequences[origin] = Math.max(sequences[origin], other.sequences[origin]);
    }
  }

  public boolean covers(int origin, long sequence) {
    return get(origin) >= sequence;
  }

  /** Returns the number of sequences that {@code other} covers and this vector does not. */
  public long countUncovered(SequenceVector other) {
    long count = 0;
    for (int origin = 0; origin < other.sequences.length; origin++) {
      count += Math.max(other.sequences[origin] - get(origin), 0);
    }
    return count;
  }

  /** Returns true if it covers the mutation that produced {@code record}. */
  public boolean coversRecord(byte[] record) {
    return covers(RecordFormat.getOrigin(record, 0), RecordFormat.getSequence(record, 0));
  }

  public boolean covers(SequenceVector other) {
    for (int origin = 0; origin < other.sequences.length; origin++) {
      if (!covers(origin, other.sequences[origin])) {
        return false;
      }
    }
    return true;
  }

  /**
   * X2: returns true if {@code mutation} is the next of its origin, and its {@code after} is
   * covered.
   */
  public boolean isReadyFor(Change mutation) {
    return mutation.getSequence() == get(mutation.getOrigin()) + 1
        && covers(mutation.getAfterOrigin(), mutation.getAfterSequence());
  }

  public List<Long> toList() {
    return Arrays.stream(sequences).boxed().toList();
  }

  @Override
  public String toString() {
    return Arrays.toString(sequences);
  }
}
