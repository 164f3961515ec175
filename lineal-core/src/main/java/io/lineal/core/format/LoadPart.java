package io.lineal.core.format;

import io.lineal.protocol.Limits;
import java.nio.ByteBuffer;

/**
 * L2: one loader's share of a bulk load. The parts divide the row numbers equally.
 *
 * @param loadId a hash of what all parts must agree on, such as the time to which they restore
 * @param inputId L3: a hash of everything that determines the part's rows and their order
 */
public record LoadPart(int index, int count, long loadId, long inputId) {
  public static final int MAX_COUNT = 1024;
  public static final long ROW_NUMBER_COUNT = 1L << 40;

  public LoadPart {
    Limits.checkRange("the part count", count, 1, MAX_COUNT);
    Limits.checkRange("the index of a part", index, 0, count - 1);
  }

  static LoadPart read(ByteBuffer input) {
    return new LoadPart(input.getShort(), input.getShort(), input.getLong(), input.getLong());
  }

  void write(ByteSink output) {
    output.putShort(index).putShort(count).putLong(loadId).putLong(inputId);
  }

  public static RowRanges.Range computeRange(int index, int count) {
    return new RowRanges.Range(
        ROW_NUMBER_COUNT * index / count, ROW_NUMBER_COUNT * (index + 1) / count);
  }

  public RowRanges.Range getRange() {
    return computeRange(index, count);
  }

  /** Returns the index of the part, of this part's load, that has {@code rowNumber}. */
  public int findIndexOf(long rowNumber) {
    return (int) (((rowNumber + 1) * count - 1) / ROW_NUMBER_COUNT);
  }

  /**
   * Returns true if the two are of different loads, or could give a row number to different rows.
   */
  public boolean conflictsWith(LoadPart other) {
    return count != other.count
        || loadId != other.loadId
        || (index == other.index && inputId != other.inputId);
  }
}
