package io.lineal.store.log;

import io.lineal.core.format.ByteSink;
import io.lineal.core.format.SlotRange;
import io.lineal.protocol.Bytes;
import io.lineal.store.disk.StoreFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of a store. A file that it does not list has no meaning.
 *
 * <pre>
 * offset  0  u32  CRC-32C of the rest
 *         4  i32  length
 *         8  i32  format version of the whole store
 *        12  i64  revision
 *        20  i32  first slot;  i32 end slot;  i32 segment count
 *            per segment, oldest first: i32 file number, i64 ordinal, i32 salt, i64 creation time
 *                 in wall clock milliseconds, i32 data length, i32 summary length, u32 its checksum
 *            u8   field name count; per name, in the order of their numbers: i32 length, the name
 *            u8   1 if there is checkpoint metadata, which follows
 * </pre>
 */
record Manifest(
    long revision,
    SlotRange slots,
    List<Segment> segments,
    List<byte[]> fieldNames,
    byte @Nullable [] metadata) {
  static final int FORMAT_VERSION = 2;

  private static final int LENGTH = 4;
  private static final int VERSION = 8;

  /** Returns the length that the manifest in {@code firstBlock} states. It may be damaged. */
  static int getLength(byte[] firstBlock) {
    return Bytes.getInt(firstBlock, LENGTH);
  }

  /** Returns null if {@code bytes} is damaged. */
  static @Nullable Manifest decode(byte[] bytes, String fileName) throws IOException {
    if (bytes.length <= VERSION || Bytes.getInt(bytes, 0) != computeChecksum(bytes, bytes.length)) {
      return null;
    }
    ByteBuffer input = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).position(VERSION);
    int version = input.getInt();
    if (version != FORMAT_VERSION) {
      throw new IOException(
          fileName + " has format version " + version + "; expected " + FORMAT_VERSION);
    }
    long revision = input.getLong();
    SlotRange slots = new SlotRange(input.getInt(), input.getInt());
    List<Segment> segments = new ArrayList<>();
    for (int remaining = input.getInt(); remaining > 0; remaining--) {
      Segment segment =
          new Segment(input.getInt(), input.getLong(), input.getInt(), input.getLong());
      segment.dataLength = input.getInt();
      segment.summaryLength = input.getInt();
      segment.summaryChecksum = input.getInt();
      segments.add(segment);
    }
    List<byte[]> fieldNames = new ArrayList<>();
    for (int remaining = input.get(); remaining > 0; remaining--) {
      fieldNames.add(new byte[input.getInt()]);
      input.get(fieldNames.getLast());
    }
    byte[] metadata =
        input.get() == 0 ? null : Arrays.copyOfRange(bytes, input.position(), bytes.length);
    return new Manifest(revision, slots, segments, fieldNames, metadata);
  }

  /** Returns the encoding, padded to whole blocks. */
  byte[] encode() {
    ByteSink output = new ByteSink(StoreFile.BLOCK_BYTES);
    output.putInt(0).putInt(0).putInt(FORMAT_VERSION).putLong(revision);
    output.putInt(slots.firstSlot()).putInt(slots.endSlot()).putInt(segments.size());
    for (Segment segment : segments) {
      output.putInt(segment.fileNumber).putLong(segment.ordinal).putInt(segment.salt);
      output.putLong(segment.createdMillis).putInt(segment.dataLength);
      output.putInt(segment.summaryLength).putInt(segment.summaryChecksum);
    }
    output.putByte(fieldNames.size());
    fieldNames.forEach(output::putSized);
    output.putBoolean(metadata != null).put(metadata == null ? Bytes.EMPTY : metadata);
    byte[] bytes = new byte[StoreFile.alignToBlock(output.size())];
    output.copyTo(bytes, 0);
    Bytes.putInt(bytes, LENGTH, output.size());
    Bytes.putInt(bytes, 0, computeChecksum(bytes, output.size()));
    return bytes;
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, LENGTH, length - LENGTH);
    return (int) checksum.getValue();
  }
}
