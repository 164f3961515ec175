package io.lineal.frontend.redis;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;

/** Encodes replies as RESP2 or RESP3. */
final class RespWriter {
  static final short CRLF = '\r' << 8 | '\n';

  private final ByteBuf output;
  private final boolean resp3;

  RespWriter(ByteBuf output, boolean resp3) {
    this.output = output;
    this.resp3 = resp3;
  }

  /** Makes room for {@code byteCount} more bytes at once, which avoids repeated growth. */
  void reserve(int byteCount) {
    output.ensureWritable(byteCount);
  }

  void writeStatus(String text) {
    writeLine('+', text);
  }

  /** Writes an error. It may quote a client's input, so line breaks are replaced. */
  void writeError(String text) {
    writeLine('-', text.replace('\r', ' ').replace('\n', ' '));
  }

  void writeInteger(long value) {
    writeNumber(':', value);
  }

  void writeBulk(byte[] bytes, int offset, int length) {
    writeNumber('$', length);
    output.writeBytes(bytes, offset, length).writeShort(CRLF);
  }

  void writeNull() {
    if (resp3) {
      output.writeByte('_').writeShort(CRLF);
    } else {
      writeNumber('$', -1);
    }
  }

  void writeArrayHeader(int elementCount) {
    writeNumber('*', elementCount);
  }

  void writeMapHeader(int entryCount) {
    writeNumber(resp3 ? '%' : '*', resp3 ? entryCount : 2L * entryCount);
  }

  private void writeLine(char type, String text) {
    output.writeByte(type).writeCharSequence(text, UTF_8);
    output.writeShort(CRLF);
  }

  private void writeNumber(char type, long value) {
    output.writeByte(type).writeCharSequence(Long.toString(value), US_ASCII);
    output.writeShort(CRLF);
  }
}
