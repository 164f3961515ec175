package io.lineal.core.format;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * L2: all rows of one partition whose numbers are in {@code range}. With an empty range, it asks
 * which rows every replica has synced.
 *
 * @param endsLoad L4: true if every replica has synced all rows
 * @param bytes the whole encoding, in which {@link LoadRow}s follow the header
 */
public record LoadBatch(LoadPart part, RowRanges.Range range, boolean endsLoad, byte[] bytes) {
  private static final int FORMAT_VERSION = 1;
  public static final int HEADER_BYTES = 38;

  public static LoadBatch create(LoadPart part, RowRanges.Range range, ByteSink rows) {
    return create(part, range, /* endsLoad= */ false, rows);
  }

  public static LoadBatch createQuery(LoadPart part, boolean endsLoad) {
    long first = part.getRange().first();
    return create(part, new RowRanges.Range(first, first), endsLoad, new ByteSink(0));
  }

  private static LoadBatch create(
      LoadPart part, RowRanges.Range range, boolean endsLoad, ByteSink rows) {
    ByteSink header = new ByteSink(HEADER_BYTES).putByte(FORMAT_VERSION).putBoolean(endsLoad);
    part.write(header);
    range.write(header);
    byte[] bytes = Arrays.copyOf(header.finish(), HEADER_BYTES + rows.size());
    rows.copyTo(bytes, HEADER_BYTES);
    return new LoadBatch(part, range, endsLoad, bytes);
  }

  /**
   * Checks the header only. {@link LoadRow#read} checks each row.
   *
   * @throws IllegalArgumentException if it is malformed
   */
  public static LoadBatch parse(byte[] bytes) {
    if (bytes.length < HEADER_BYTES || bytes[0] != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "a batch of rows is truncated, or its format version is not " + FORMAT_VERSION);
    }
    ByteBuffer input = Formats.open(bytes, FORMAT_VERSION, "batch of rows");
    boolean endsLoad = input.get() != 0;
    LoadPart part = LoadPart.read(input);
    RowRanges.Range range = RowRanges.Range.read(input);
    if (!part.getRange().contains(range) || (range.isEmpty() && bytes.length > HEADER_BYTES)) {
      throw new IllegalArgumentException("a batch has rows outside its part or its range");
    }
    return new LoadBatch(part, range, endsLoad, bytes);
  }

  public boolean isQuery() {
    return range.isEmpty();
  }
}
