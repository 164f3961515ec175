package io.lineal.frontend.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.protocol.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Encodes one reply as RESP2 or RESP3. It fills an array, because a hash consists of many short
 * pieces and a {@link ByteBuf} checks its state for each (journal/frontend-read-path.md).
 */
final class RespWriter {
  private static final int SCRATCH_BYTES = 16 << 10;

  /** The headers of counts below 1,024, as little-endian bytes. The type byte is left zero. */
  private static final long[] SHORT_HEADERS =
      IntStream.range(0, 1024).mapToLong(RespWriter::packHeader).toArray();

  /** Reused, so it stays in the CPU cache. A longer reply gets an array of its own. */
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

  /** Returns a buffer that the socket can send without a copy. The caller must release it. */
  static ByteBuf encodeReply(Reply reply, boolean resp3) {
    RespWriter writer = new RespWriter(resp3);
    reply.writeTo(writer);
    ByteBuf buffer = ByteBufAllocator.DEFAULT.ioBuffer(writer.length);
    return buffer.writeBytes(writer.output, 0, writer.length);
  }

  /** Ensures capacity for {@code byteCount} more bytes. Callers use it to avoid repeated growth. */
  void reserve(int byteCount) {
    if (byteCount > output.length - length) {
      output = Arrays.copyOf(output, Math.max(length + byteCount, 2 * output.length));
    }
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
    writeHeader('$', byteCount);
    writeLine(bytes, offset, byteCount);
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
    byte[] bytes = text.getBytes(UTF_8);
    writeLine(bytes, 0, bytes.length);
  }

  private void writeLine(byte[] bytes, int offset, int byteCount) {
    reserve(byteCount + 2);
    System.arraycopy(bytes, offset, output, length, byteCount);
    length += byteCount;
    endLine();
  }

  private void writeHeader(char type, int count) {
    if (count >= SHORT_HEADERS.length) {
      writeText(type + Integer.toString(count));
      return;
    }
    reserve(Long.BYTES);
    long header = SHORT_HEADERS[count];
    Bytes.putLong(output, length, header | type);
    length += Long.BYTES - Long.numberOfLeadingZeros(header) / Byte.SIZE;
  }

  private static long packHeader(int count) {
    byte[] bytes = ("\0" + count + "\r\n").getBytes(UTF_8);
    return Bytes.getLong(Arrays.copyOf(bytes, Long.BYTES), 0);
  }

  private void endLine() {
    output[length++] = '\r';
    output[length++] = '\n';
  }
}
