package io.lineal.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads one JSON object per line; see {@link JsonRows}. Lines are split before they are parsed, so
 * that a syntax error affects one row only.
 */
public final class JsonLinesReader implements RowReader {
  static final int MAX_LINE_BYTES = JsonRows.MAX_ROW_LENGTH;

  private static final int PREFIX_BYTES = 256;

  /** An array, or an object whose members are on lines of their own. */
  private static final Pattern DOCUMENT_START =
      Pattern.compile("\uFEFF?\\s*(\\[|\\{[ \\t]*[\r\n])");

  private static final char REPLACEMENT_CHARACTER = '\uFFFD';

  private final InputStream input;
  private final String keyColumn;
  private final byte[] buffer = new byte[1 << 16];
  private final ByteArrayOutputStream line = new ByteArrayOutputStream();
  private int position;
  private int limit;
  private long lineNumber;

  public JsonLinesReader(InputStream input, String keyColumn) {
    this.input = input;
    this.keyColumn = keyColumn;
  }

  /** Returns a reader for JSON Lines, or for a JSON document if {@code input} starts like one. */
  public static RowReader open(InputStream input, String keyColumn) throws IOException {
    byte[] prefix = input.readNBytes(PREFIX_BYTES);
    TextInput.checkNotUtf16(prefix);
    String text = new String(prefix, UTF_8);
    int start =
        text.startsWith(TextInput.BYTE_ORDER_MARK)
            ? TextInput.BYTE_ORDER_MARK.getBytes(UTF_8).length
            : 0;
    InputStream whole =
        new SequenceInputStream(
            new ByteArrayInputStream(prefix, start, prefix.length - start), input);
    return DOCUMENT_START.matcher(text).lookingAt()
        ? new JsonDocumentReader(whole, keyColumn)
        : new JsonLinesReader(whole, keyColumn);
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    while (readLine()) {
      String text = decodeLine();
      if (!text.isBlank()) {
        return JsonRows.parseRow(text, keyColumn);
      }
    }
    return null;
  }

  @Override
  public long getLineNumber() {
    return lineNumber;
  }

  /** Reads the next line into {@code line}, which stops growing once it is over the limit. */
  private boolean readLine() throws IOException {
    line.reset();
    lineNumber++;
    while (position < limit || fillBuffer()) {
      int start = position;
      position = findLineFeed();
      if (line.size() <= MAX_LINE_BYTES) {
        line.write(buffer, start, position - start);
      }
      if (position < limit) {
        position++;
        return true;
      }
    }
    return line.size() > 0;
  }

  /** Returns the index of the next line feed in {@code buffer}, or {@code limit}. */
  private int findLineFeed() {
    for (int index = position; index < limit; index++) {
      if (buffer[index] == '\n') {
        return index;
      }
    }
    return limit;
  }

  private boolean fillBuffer() throws IOException {
    position = 0;
    limit = input.read(buffer);
    return limit > 0;
  }

  private String decodeLine() {
    if (line.size() > MAX_LINE_BYTES) {
      throw new IllegalArgumentException("the line is longer than " + MAX_LINE_BYTES + " bytes");
    }
    // Decoding replaces malformed bytes, so only a line with that character needs the full check.
    String text = line.toString(UTF_8);
    if (text.indexOf(REPLACEMENT_CHARACTER) >= 0 && !Encoding.isUtf8(line.toByteArray())) {
      throw new IllegalArgumentException("the line is not UTF-8");
    }
    return text.startsWith(TextInput.BYTE_ORDER_MARK) ? text.substring(1) : text;
  }
}
