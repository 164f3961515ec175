package io.lineal.security.audit;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Moves the events of one stream from their buffer to their files. Confined to one thread. */
final class StreamWriter implements Closeable {
  private static final int MAX_BATCH_COUNT = 1024;

  private final EventBuffer buffer;
  private final LineEncoder encoder;
  private final RotatingFile file;

  /** After a failure these are written first. Until then, new events remain in the buffer. */
  private ByteBuffer unwrittenLines = ByteBuffer.allocate(0);

  StreamWriter(EventBuffer buffer, LineEncoder encoder, RotatingFile file) {
    this.buffer = buffer;
    this.encoder = encoder;
    this.file = file;
  }

  /** Writes one batch of events, and returns true if more may be waiting. */
  boolean writeEvents() throws IOException {
    file.appendLines(unwrittenLines);
    List<AuditLine> lines = buffer.takeEvents(MAX_BATCH_COUNT);
    writeLines(lines);
    return lines.size() == MAX_BATCH_COUNT;
  }

  /** Writes the summaries that are due, or all. */
  void writeSummaries(boolean writesAll) throws IOException {
    file.appendLines(unwrittenLines);
    writeLines(buffer.takeSummaries(writesAll));
  }

  void syncFile() throws IOException {
    file.syncFile();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void writeLines(List<AuditLine> lines) throws IOException {
    if (!lines.isEmpty()) {
      unwrittenLines = ByteBuffer.wrap(encoder.encodeLines(lines));
      file.appendLines(unwrittenLines);
    }
  }
}
