package io.lineal.queue;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Building blocks of the metadata and repair formats. */
public final class MetadataEncoding {
  public interface Encoder<T> {
    void write(DataOutput output, T value) throws IOException;
  }

  public interface Decoder<T> {
    T read(DataInput input) throws IOException;
  }

  private MetadataEncoding() {}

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

  static void writeNumbers(DataOutput output, Map<String, Long> numbers) throws IOException {
    writeList(
        output,
        numbers.entrySet(),
        (out, entry) -> {
          out.writeUTF(entry.getKey());
          out.writeLong(entry.getValue());
        });
  }

  static Map<String, Long> readNumbers(DataInput input) throws IOException {
    return readList(input, in -> Map.entry(in.readUTF(), in.readLong())).stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::max));
  }

  static byte[] appendChecksum(byte[] body) {
    return Bytes.concat(body, Hashing.crc32c().hashBytes(body).asBytes());
  }

  /** Reverses {@link #appendChecksum}. Returns null if the checksum does not match. */
  static byte @Nullable [] removeChecksum(byte[] bytes) {
    byte[] body = Arrays.copyOf(bytes, Math.max(0, bytes.length - Integer.BYTES));
    return Arrays.equals(bytes, appendChecksum(body)) ? body : null;
  }
}
