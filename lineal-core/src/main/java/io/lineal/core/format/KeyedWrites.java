package io.lineal.core.format;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * T7, T8: results of keyed writes to one record, as a {@link Change} carries them: an i64 floor, an
 * i32 count, and the writes.
 *
 * @param floorMillis the sender's key floor, or 0
 */
public record KeyedWrites(long floorMillis, List<KeyedWrite> writes) {
  public static final KeyedWrites NONE = new KeyedWrites(0, List.of());

  static final int COUNT_OFFSET = Long.BYTES;

  static KeyedWrites read(ByteBuffer input) {
    long floorMillis = input.getLong();
    List<KeyedWrite> writes = new ArrayList<>();
    for (int count = Formats.readCount(input); count > 0; count--) {
      writes.add(KeyedWrite.read(input));
    }
    return new KeyedWrites(floorMillis, writes);
  }

  static int computeLength(int writeCount) {
    return COUNT_OFFSET + Integer.BYTES + writeCount * KeyedWrite.BYTES;
  }

  void write(ByteSink output) {
    output.putLong(floorMillis).putInt(writes.size());
    writes.forEach(write -> write.write(output));
  }

  public boolean isEmpty() {
    return floorMillis == 0 && writes.isEmpty();
  }
}
