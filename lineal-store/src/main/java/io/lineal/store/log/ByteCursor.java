package io.lineal.store.log;

/** Reads or writes an array at an advancing offset. Varints are unsigned LEB128. */
final class ByteCursor {
  static final int MAX_VARINT_BYTES = 10;

  private final byte[] bytes;
  private int offset;

  ByteCursor(byte[] bytes, int offset) {
    this.bytes = bytes;
    this.offset = offset;
  }

  int getOffset() {
    return offset;
  }

  void skip(int length) {
    offset += length;
  }

  int getByte() {
    return Byte.toUnsignedInt(bytes[offset++]);
  }

  int getInt24() {
    return getByte() | (getByte() << Byte.SIZE) | (getByte() << Short.SIZE);
  }

  long getVarint() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes[offset++];
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  ByteCursor putByte(int value) {
    bytes[offset++] = (byte) value;
    return this;
  }

  ByteCursor putInt24(int value) {
    return putByte(value).putByte(value >>> Byte.SIZE).putByte(value >>> Short.SIZE);
  }

  ByteCursor putVarint(long value) {
    long rest = value;
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      putByte((int) rest | 0x80);
    }
    return putByte((int) rest);
  }

  ByteCursor put(byte[] source, int sourceOffset, int length) {
    System.arraycopy(source, sourceOffset, bytes, offset, length);
    offset += length;
    return this;
  }
}
