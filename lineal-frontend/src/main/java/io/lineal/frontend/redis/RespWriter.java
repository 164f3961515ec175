package io.lineal.frontend.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;

/**
 * Encodes one reply as RESP2 or RESP3. It fills an array, because a hash consists of many short
 * pieces and a {@link ByteBuf} checks its state for each (journal/frontend-read-path.md).
 */
final class RespWriter {
  private static final int INITIAL_BYTES = 32;

  private final boolean resp3;
  private byte[] output = new byte[INITIAL_BYTES];
  private int length;

  RespWriter(boolean resp3) {
    this.resp3 = resp3;
  }

  ByteBuf toBuffer() {
    return Unpooled.wrappedBuffer(output, 0, length);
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
    int digitCount = 1;
    for (int rest = count; rest >= 10; rest /= 10) {
      digitCount++;
    }
    reserve(1 + digitCount + 2);
    output[length] = (byte) type;
    for (int index = digitCount, rest = count; index > 0; index--, rest /= 10) {
      output[length + index] = (byte) ('0' + rest % 10);
    }
    length += 1 + digitCount;
    endLine();
  }

  private void endLine() {
    output[length++] = '\r';
    output[length++] = '\n';
  }
}
