package io.lineal.peers.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.DecoderException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of RESP2 that the adapter uses. A reply is a {@code byte[]}, a {@code Long}, a {@code
 * List} of replies, {@link #NIL}, or an {@link ErrorReply}. It allocates only the values, so that
 * the generator can saturate a server.
 */
final class Resp {
  static final Object NIL = new Object();

  private static final int CRLF = '\r' << 8 | '\n';
  private static final int CRLF_BYTES = 2;

  record ErrorReply(String message) {}

  private Resp() {}

  static byte[] encodeText(Object value) {
    return value.toString().getBytes(UTF_8);
  }

  static void writeCommand(ByteBuf output, List<byte[]> arguments) {
    writeHeader(output, '*', arguments.size());
    for (byte[] argument : arguments) {
      writeHeader(output, '$', argument.length);
      output.writeBytes(argument).writeShort(CRLF);
    }
  }

  /** Consumes one reply, or returns null and consumes nothing if it is incomplete. */
  static @Nullable Object readReply(ByteBuf input) {
    int startIndex = input.readerIndex();
    Object reply = readValue(input);
    if (reply == null) {
      input.readerIndex(startIndex);
    }
    return reply;
  }

  private static void writeHeader(ByteBuf output, char type, int length) {
    output.writeByte(type).writeBytes(encodeText(length)).writeShort(CRLF);
  }

  private static @Nullable Object readValue(ByteBuf input) {
    int lineBytes = input.bytesBefore((byte) '\n') + 1;
    if (lineBytes == 0) {
      return null;
    }
    byte type = input.readByte();
    int length = lineBytes - 1 - CRLF_BYTES;
    return switch (type) {
      case '+' -> readBytes(input, length);
      case '-' -> new ErrorReply(new String(readBytes(input, length), UTF_8));
      case ':' -> readNumber(input, length);
      case '$' ->
          input.getByte(input.readerIndex()) == '-'
              ? skipNil(input, length)
              : readBulk(input, (int) readNumber(input, length));
      case '*' -> readArray(input, (int) readNumber(input, length));
      default -> throw new DecoderException("unexpected RESP type " + type);
    };
  }

  private static Object skipNil(ByteBuf input, int length) {
    input.skipBytes(length + CRLF_BYTES);
    return NIL;
  }

  private static byte @Nullable [] readBulk(ByteBuf input, int length) {
    return input.isReadable(length + CRLF_BYTES) ? readBytes(input, length) : null;
  }

  private static @Nullable List<Object> readArray(ByteBuf input, int count) {
    List<Object> elements = new ArrayList<>(count);
    while (elements.size() < count) {
      Object element = readValue(input);
      if (element == null) {
        return null;
      }
      elements.add(element);
    }
    return elements;
  }

  /** No command of the adapter returns a negative number or a null array. */
  private static long readNumber(ByteBuf input, int digitCount) {
    long number = 0;
    for (int index = 0; index < digitCount; index++) {
      int digit = input.readByte() - '0';
      if (digit < 0 || digit > 9) {
        throw new DecoderException("a RESP number is not a non-negative integer");
      }
      number = number * 10 + digit;
    }
    input.skipBytes(CRLF_BYTES);
    return number;
  }

  private static byte[] readBytes(ByteBuf input, int length) {
    byte[] bytes = new byte[length];
    input.readBytes(bytes).skipBytes(CRLF_BYTES);
    return bytes;
  }
}
