package io.lineal.transfer;

import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Splits a stream at line feeds, with bounded memory for each line. */
final class LineSplitter {
  private final InputStream input;
  private final int maxLineBytes;
  private final byte[] buffer = new byte[1 << 16];
  private final ByteArrayOutputStream line = new ByteArrayOutputStream();
  private int position;
  private int limit;

  LineSplitter(InputStream input, int maxLineBytes) {
    this.input = input;
    this.maxLineBytes = maxLineBytes;
  }

  /** Returns the next line, or null at the end. It stops growing once it is over the limit. */
  byte @Nullable [] readLine() throws IOException {
    line.reset();
    while (position < limit || fillBuffer()) {
      int start = position;
      position = findLineFeed();
      if (line.size() <= maxLineBytes) {
        line.write(buffer, start, position - start);
      }
      if (position < limit) {
        position++;
        return line.toByteArray();
      }
    }
    return line.size() > 0 ? line.toByteArray() : null;
  }

  /** Returns true if the start of another line has arrived. */
  boolean hasInput() throws IOException {
    return position < limit || input.available() > 0;
  }

  /** Returns the index of the next line feed in {@code buffer}, or {@code limit}. */
  private int findLineFeed() {
    int index = Unpooled.wrappedBuffer(buffer).indexOf(position, limit, (byte) '\n');
    return index < 0 ? limit : index;
  }

  private boolean fillBuffer() throws IOException {
    position = 0;
    limit = input.read(buffer);
    return limit > 0;
  }
}
