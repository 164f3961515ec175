package io.lineal.backup;

import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** Computes the CRC-32C of each block of a file, so that a block can be checked by itself. */
final class BlockChecksums extends OutputStream {
  static final int BLOCK_BYTES = 16 << 20;

  private final List<Long> values = new ArrayList<>();
  private final CRC32C checksum = new CRC32C();
  private int blockOffset;

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    for (int start = offset; start < offset + length; ) {
      if (blockOffset == 0) {
        checksum.reset();
        values.add(0L);
      }
      int count = Math.min(offset + length - start, BLOCK_BYTES - blockOffset);
      checksum.update(bytes, start, count);
      values.set(values.size() - 1, checksum.getValue());
      blockOffset = (blockOffset + count) % BLOCK_BYTES;
      start += count;
    }
  }

  List<Long> getValues() {
    return List.copyOf(values);
  }
}
