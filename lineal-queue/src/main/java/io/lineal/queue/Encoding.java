package io.lineal.queue;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Building blocks of the metadata and repair formats. */
public final class Encoding {
  public interface Encoder<T> {
    void write(DataOutput output, T value) throws IOException;
  }

  public interface Decoder<T> {
    T read(DataInput input) throws IOException;
  }

  private Encoding() {}

  public static <T> byte[] encode(int version, T value, Encoder<T> encoder) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutput output = new DataOutputStream(bytes);
    output.writeByte(version);
    encoder.write(output, value);
    return bytes.toByteArray();
  }

  public static <T> T decode(int version, byte[] bytes, Decoder<T> decoder) throws IOException {
    DataInput input = new DataInputStream(new ByteArrayInputStream(bytes));
    checkVersion(input.readByte(), version);
    return decoder.read(input);
  }

  static void checkVersion(int actual, int expected) throws IOException {
    if (actual != expected) {
      throw new IOException("format version " + actual + " is not the supported " + expected);
    }
  }

  public static <T> void writeList(DataOutput output, Collection<T> values, Encoder<T> encoder)
      throws IOException {
    output.writeInt(values.size());
    for (T value : values) {
      encoder.write(output, value);
    }
  }

  public static <T> List<T> readList(DataInput input, Decoder<T> decoder) throws IOException {
    List<T> values = new ArrayList<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      values.add(decoder.read(input));
    }
    return values;
  }

  static byte[] readBytes(DataInput input, int maxLength) throws IOException {
    int length = input.readInt();
    if (length < 0 || length > maxLength) {
      throw new IOException("length " + length + " is outside 0.." + maxLength);
    }
    byte[] bytes = new byte[length];
    input.readFully(bytes);
    return bytes;
  }
}
