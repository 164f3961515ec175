package io.lineal.core.format;

import io.lineal.protocol.Bytes;
import java.util.Arrays;

/** A growable little-endian output buffer. */
public final class ByteSink {
  private byte[] bytes;
  private int size;

  public ByteSink(int initialCapacity) {
    bytes = new byte[initialCapacity];
  }

  public int size() {
    return size;
  }

  public void clear() {
    size = 0;
  }

  public void ensureCapacity(int capacity) {
    if (capacity > bytes.length) {
      resize(Math.max(capacity, 2 * bytes.length));
    }
  }

  /** Lets {@link #finish} return the array itself once the sink has {@code capacity} bytes. */
  public void ensureExactCapacity(int capacity) {
    if (capacity != bytes.length) {
      resize(capacity);
    }
  }

  private void resize(int capacity) {
    byte[] resized = new byte[capacity];
    System.arraycopy(bytes, 0, resized, 0, Math.min(size, bytes.length));
    bytes = resized;
  }

  public ByteSink putByte(int value) {
    int offset = reserveBytes(Byte.BYTES);
    bytes[offset] = (byte) value;
    return this;
  }

  public ByteSink putBoolean(boolean value) {
    return putByte(value ? 1 : 0);
  }

  public ByteSink putShort(int value) {
    int offset = reserveBytes(Short.BYTES);
    Bytes.putShort(bytes, offset, value);
    return this;
  }

  public ByteSink putInt(int value) {
    int offset = reserveBytes(Integer.BYTES);
    Bytes.putInt(bytes, offset, value);
    return this;
  }

  public ByteSink putLong(long value) {
    int offset = reserveBytes(Long.BYTES);
    Bytes.putLong(bytes, offset, value);
    return this;
  }

  public ByteSink put(byte[] source, int sourceOffset, int length) {
    int offset = reserveBytes(length);
    System.arraycopy(source, sourceOffset, bytes, offset, length);
    return this;
  }

  public ByteSink put(byte[] source) {
    return put(source, 0, source.length);
  }

  /** Writes the length of {@code source}, then its bytes. */
  public ByteSink putSized(byte[] source) {
    return putInt(source.length).put(source);
  }

  public void copyTo(byte[] target, int targetOffset) {
    System.arraycopy(bytes, 0, target, targetOffset, size);
  }

  /** Returns the contents, possibly without a copy, so the sink must not be cleared afterwards. */
  public byte[] finish() {
    return size == bytes.length ? bytes : Arrays.copyOf(bytes, size);
  }

  private int reserveBytes(int length) {
    int offset = size;
    size += length;
    ensureCapacity(size);
    return offset;
  }
}
