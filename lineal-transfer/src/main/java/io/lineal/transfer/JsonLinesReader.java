package io.lineal.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads one JSON object per line; see {@link JsonRows}. Lines are split before they are parsed, so
 * that a syntax error affects one row only, and so that several threads can parse them
 * (journal/import-speed.md).
 */
public final class JsonLinesReader implements RowReader {
  static final int MAX_LINE_BYTES = JsonRows.MAX_ROW_LENGTH;

  private static final int PREFIX_BYTES = 256;

  /** An array, or an object whose members are on lines of their own. */
  private static final Pattern DOCUMENT_START =
      Pattern.compile("\uFEFF?\\s*(\\[|\\{[ \\t]*[\r\n])");

  private static final char REPLACEMENT_CHARACTER = '\uFFFD';

  private static final int MAX_BATCH_LINE_COUNT = 256;
  private static final int MAX_BATCH_BYTES = 128 << 10;
  private static final int MAX_BATCH_COUNT = 6;

  /** A blank line has neither a row nor a failure. */
  private record ParsedLine(@Nullable Row row, @Nullable IllegalArgumentException failure) {}

  private record Batch(int byteCount, CompletableFuture<List<ParsedLine>> lines) {}

  private final LineSplitter splitter;
  private final String keyColumn;
  private final Queue<Batch> batches = new ArrayDeque<>();
  private Iterator<ParsedLine> parsedLines = Collections.emptyIterator();
  private @Nullable IOException readFailure;
  private boolean ended;
  private int batchedBytes;
  private long lineNumber;

  public JsonLinesReader(InputStream input, String keyColumn) {
    this.splitter = new LineSplitter(input, MAX_LINE_BYTES);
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
    while (parsedLines.hasNext() || takeBatch()) {
      ParsedLine line = parsedLines.next();
      lineNumber++;
      if (line.failure() != null) {
        throw line.failure();
      }
      if (line.row() != null) {
        return line.row();
      }
    }
    return null;
  }

  @Override
  public long getLineNumber() {
    return lineNumber;
  }

  /** A failure to read is thrown only after the rows that precede it. */
  private boolean takeBatch() throws IOException {
    readAhead();
    Batch batch = batches.poll();
    if (batch != null) {
      batchedBytes -= batch.byteCount();
      parsedLines = batch.lines().join().iterator();
    } else if (readFailure != null) {
      throw readFailure;
    }
    return batch != null;
  }

  /** Waits for input only if no line is pending, so a slow pipe holds back no row. */
  private void readAhead() {
    List<byte[]> lines = new ArrayList<>();
    int byteCount = 0;
    try {
      while (!ended
          && batches.size() < MAX_BATCH_COUNT
          && batchedBytes < MAX_BATCH_COUNT * MAX_BATCH_BYTES
          && ((batches.isEmpty() && lines.isEmpty()) || splitter.hasInput())) {
        byte[] line = splitter.readLine();
        if (line == null) {
          ended = true;
          break;
        }
        lines.add(line);
        byteCount += line.length;
        if (lines.size() == MAX_BATCH_LINE_COUNT || byteCount >= MAX_BATCH_BYTES) {
          addBatch(lines, byteCount);
          lines = new ArrayList<>();
          byteCount = 0;
        }
      }
    } catch (IOException e) {
      readFailure = e;
      ended = true;
    }
    if (!lines.isEmpty()) {
      addBatch(lines, byteCount);
    }
  }

  private void addBatch(List<byte[]> lines, int byteCount) {
    batchedBytes += byteCount;
    batches.add(
        new Batch(
            byteCount,
            CompletableFuture.supplyAsync(() -> lines.stream().map(this::parseLine).toList())));
  }

  private ParsedLine parseLine(byte[] line) {
    try {
      String text = decodeLine(line);
      return new ParsedLine(text.isBlank() ? null : JsonRows.parseRow(text, keyColumn), null);
    } catch (IllegalArgumentException e) {
      return new ParsedLine(null, e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String decodeLine(byte[] line) {
    if (line.length > MAX_LINE_BYTES) {
      throw new IllegalArgumentException("the line is longer than " + MAX_LINE_BYTES + " bytes");
    }
    // Decoding replaces malformed bytes, so only a line with that character needs the full check.
    String text = new String(line, UTF_8);
    if (text.indexOf(REPLACEMENT_CHARACTER) >= 0 && !RowEncoding.isUtf8(line)) {
      throw new IllegalArgumentException("the line is not UTF-8");
    }
    return text.startsWith(TextInput.BYTE_ORDER_MARK) ? text.substring(1) : text;
  }
}
