package io.lineal.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.ScanPosition;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The encodings of the values in frames. No length is trusted before its bytes are present. */
final class FrameEncoding {
  private FrameEncoding() {}

  @SuppressWarnings("EnumOrdinal") // The ordinals are the codes; FramesTest pins them.
  static int getCode(Enum<?> constant) {
    return constant.ordinal();
  }

  static <E extends Enum<E>> E readEnum(ByteBuf in, E[] constants, String name) {
    return decodeEnum(in.readUnsignedByte(), constants, name);
  }

  static <E extends Enum<E>> E decodeEnum(int code, E[] constants, String name) {
    if (code >= constants.length) {
      throw new MalformedFrameException(
          name + " is " + code + "; expected 0 to " + (constants.length - 1));
    }
    return constants[code];
  }

  static byte[] readBytes(ByteBuf in, int length) {
    if (length < 0 || length > in.readableBytes()) {
      throw new IndexOutOfBoundsException(length);
    }
    if (length == 0) {
      return Bytes.EMPTY;
    }
    byte[] bytes = new byte[length];
    in.readBytes(bytes);
    return bytes;
  }

  static byte[] readRemainingBytes(ByteBuf in) {
    return readBytes(in, in.readableBytes());
  }

  static void writeShortBytes(ByteBuf out, byte[] bytes) {
    out.writeShortLE(bytes.length).writeBytes(bytes);
  }

  static byte[] readShortBytes(ByteBuf in) {
    return readBytes(in, in.readUnsignedShortLE());
  }

  static void writeLongBytes(ByteBuf out, byte[] bytes) {
    out.writeIntLE(bytes.length).writeBytes(bytes);
  }

  static byte[] readLongBytes(ByteBuf in) {
    return readBytes(in, in.readIntLE());
  }

  static void writeString(ByteBuf out, String text) {
    writeLongBytes(out, text.getBytes(UTF_8));
  }

  static String readString(ByteBuf in) {
    return new String(readLongBytes(in), UTF_8);
  }

  static void writePosition(ByteBuf out, ScanPosition position) {
    out.writeShortLE(position.slot());
    writeShortBytes(out, position.afterKey());
  }

  static ScanPosition readPosition(ByteBuf in) {
    return new ScanPosition(in.readUnsignedShortLE(), readShortBytes(in));
  }

  static <T> void writeList(ByteBuf out, List<T> elements, BiConsumer<ByteBuf, T> writer) {
    out.writeIntLE(elements.size());
    for (T element : elements) {
      writer.accept(out, element);
    }
  }

  static <T> List<T> readList(ByteBuf in, int maxCount, Function<ByteBuf, T> reader) {
    int count = in.readIntLE();
    if (count < 0 || count > maxCount) {
      throw new IllegalArgumentException("list length is " + count + "; expected 0 to " + maxCount);
    }
    List<T> elements = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      elements.add(reader.apply(in));
    }
    return elements;
  }

  static <T> List<T> readList(ByteBuf in, Function<ByteBuf, T> reader) {
    return readList(in, Integer.MAX_VALUE, reader);
  }
}
