package io.lineal.frontend.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.Arrays;

/**
 * Encodes one reply as RESP2 or RESP3. It fills an array, because a hash consists of many short
 * pieces and a {@link ByteBuf} checks its state for each (journal/frontend-read-path.md).
 */
final class RespWriter {
  private static final int LINE_END_BYTES = 2;

  /** A type, ten digits and a line end. */
  private static final int MAX_HEADER_BYTES = 13;

  private static final int SCRATCH_BYTES = 16 << 10;

  /** Reused, because a new array for each reply would be written to cold cache lines. */
  private static final FastThreadLocal<byte[]> SCRATCH =
      new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
          return new byte[SCRATCH_BYTES];
        }
      };

  private final boolean resp3;
  private byte[] output = SCRATCH.get();
  private int length;

  private RespWriter(boolean resp3) {
    this.resp3 = resp3;
  }

  static ByteBuf encodeReply(Reply reply, boolean resp3) {
    RespWriter writer = new RespWriter(resp3);
    reply.writeTo(writer);
    return PooledByteBufAllocator.DEFAULT
        .directBuffer(writer.length)
        .writeBytes(writer.output, 0, writer.length);
  }

  void writeStatus(String text) {
    writeText("+" + text);
  }

  /** Writes an error. It may quote a client's input, so line breaks are replaced. */
  void writeError(String text) {
    writeText("-" + text.replace('\r', ' ').replace('\n', ' '));
  }

  void writeInteger(long value) {
    writeText(":" + value);
  }

  void writeBulk(byte[] bytes, int offset, int byteCount) {
    byte[] target = reserve(MAX_HEADER_BYTES + byteCount + LINE_END_BYTES);
    int index = putHeader(target, length, '$', byteCount);
    System.arraycopy(bytes, offset, target, index, byteCount);
    length = putLineEnd(target, index + byteCount);
  }

  void writeNull() {
    writeText(resp3 ? "_" : "$-1");
  }

  void writeArrayHeader(int elementCount) {
    writeHeader('*', elementCount);
  }

  void writeMapHeader(int entryCount) {
    writeHeader(resp3 ? '%' : '*', resp3 ? entryCount : 2 * entryCount);
  }

  private void writeText(String text) {
    byte[] bytes = (text + "\r\n").getBytes(UTF_8);
    System.arraycopy(bytes, 0, reserve(bytes.length), length, bytes.length);
    length += bytes.length;
  }

  private void writeHeader(char type, int count) {
    length = putHeader(reserve(MAX_HEADER_BYTES), length, type, count);
  }

  /** Returns the output, with capacity for {@code byteCount} more bytes. */
  private byte[] reserve(int byteCount) {
    if (byteCount > output.length - length) {
      output = Arrays.copyOf(output, Math.max(length + byteCount, 2 * output.length));
    }
    return output;
  }

  /** Returns the index after the header. */
  private static int putHeader(byte[] target, int index, char type, int count) {
    target[index] = (byte) type;
    return putLineEnd(target, putDigits(target, index + 1, count));
  }

  private static int putDigits(byte[] target, int index, int number) {
    int end = index + 1;
    for (int rest = number; rest >= 10; rest /= 10) {
      end++;
    }
    for (int position = end - 1, rest = number; position >= index; position--, rest /= 10) {
      target[position] = (byte) ('0' + rest % 10);
    }
    return end;
  }

  private static int putLineEnd(byte[] target, int index) {
    target[index] = '\r';
    target[index + 1] = '\n';
    return index + 2;
  }
}
