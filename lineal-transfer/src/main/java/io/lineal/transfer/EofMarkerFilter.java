package io.lineal.transfer;

import java.io.IOException;
import java.io.PushbackReader;
import java.io.Reader;

/** Drops a Ctrl-Z that is the last character of its input, as Windows's {@code copy} appends. */
final class EofMarkerFilter extends Reader {
  private static final char EOF_MARKER = 0x1A;

  private final PushbackReader input;

  EofMarkerFilter(Reader input) {
    this.input = new PushbackReader(input);
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    int count = input.read(buffer, offset, length);
    if (count <= 0 || buffer[offset + count - 1] != EOF_MARKER) {
      return count;
    }
    int next = input.read();
    if (next >= 0) {
      input.unread(next);
      return count;
    }
    return count == 1 ? -1 : count - 1;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
