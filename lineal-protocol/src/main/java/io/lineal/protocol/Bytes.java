package io.lineal.protocol;

import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Little-endian access to byte arrays, the byte order of every Lineal format. */
public final class Bytes {
  public static final byte[] EMPTY = new byte[0];

  private static final VarHandle SHORT = createView(short[].class);
  private static final VarHandle INT = createView(int[].class);
  private static final VarHandle LONG = createView(long[].class);

  private Bytes() {}

  private static VarHandle createView(Class<?> arrayClass) {
    return MethodHandles.byteArrayViewVarHandle(arrayClass, ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns a hash that is the same in every process. It does not resist chosen inputs. */
  public static long computeHash(byte[] bytes) {
    return Hashing.komihash5_0().hashBytesToLong(bytes);
  }

  public static int getUnsignedShort(byte[] bytes, int offset) {
    return Short.toUnsignedInt((short) SHORT.get(bytes, offset));
  }

  public static int getInt(byte[] bytes, int offset) {
    return (int) INT.get(bytes, offset);
  }

  public static long getLong(byte[] bytes, int offset) {
    return (long) LONG.get(bytes, offset);
  }

  public static void putShort(byte[] bytes, int offset, int value) {
    SHORT.set(bytes, offset, (short) value);
  }

  public static void putInt(byte[] bytes, int offset, int value) {
    INT.set(bytes, offset, value);
  }

  /** Returns the unsigned value of {@code count} bytes, from 0 to 8. */
  public static long getPartialLong(byte[] bytes, int offset, int count) {
    if (offset <= bytes.length - Long.BYTES) {
      return getLong(bytes, offset) & (count == Long.BYTES ? -1 : (1L << (Byte.SIZE * count)) - 1);
    }
    long value = 0;
    for (int index = offset + count - 1; index >= offset; index--) {
      value = (value << Byte.SIZE) | Byte.toUnsignedLong(bytes[index]);
    }
    return value;
  }

  public static void putLong(byte[] bytes, int offset, long value) {
    LONG.set(bytes, offset, value);
  }
}
