package io.lineal.queue.journal;

import static io.lineal.queue.journal.SegmentFormat.BATCH_HEADER_BYTES;
import static io.lineal.queue.journal.SegmentFormat.BLOCK_BYTES;
import static io.lineal.queue.journal.SegmentFormat.SEGMENT_BYTES;

import io.lineal.queue.journal.SegmentFormat.Header;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One file of the journal. It keeps its number and its size each time that it is reused. */
final class JournalSegment implements Closeable {
  /** Receives a record whose payload is valid only during the call. */
  interface RecordVisitor {
    void visit(JournalRecord record, long location) throws IOException;
  }

  /**
   * The outcome of a scan.
   *
   * @param endOffset where the next batch would start
   * @param hasGap whether invalid bytes precede a valid batch, which a crash cannot cause
   */
  record Scan(int endOffset, boolean sealed, boolean hasGap) {}

  private final int number;
  private final Path path;
  private final FileChannel readChannel;
  private final FileChannel writeChannel;
  private volatile Header header = Header.SPARE;
  private volatile long createdMillis;
  private volatile boolean expired;

  JournalSegment(int number, Path path) throws IOException {
    this.number = number;
    this.path = path;
    readChannel = FileChannel.open(path);
    writeChannel = DirectIo.openForWriting(path);
  }

  int getNumber() {
    return number;
  }

  Header getHeader() {
    return header;
  }

  long getCreatedMillis() {
    return createdMillis;
  }

  /** Returns true if the file is to be deleted, because it may have bytes of trimmed entries. */
  boolean isExpired() {
    return expired;
  }

  void markExpired() {
    expired = true;
  }

  /** Returns false if the file has the wrong size or a corrupt header. */
  boolean loadHeader() throws IOException {
    Header loaded =
        readChannel.size() == SEGMENT_BYTES
            ? SegmentFormat.decodeHeader(readBytes(0, BLOCK_BYTES))
            : null;
    if (loaded != null) {
      header = loaded;
      createdMillis = SegmentFormat.decodeCreatedMillis(readBytes(0, BLOCK_BYTES));
    }
    return loaded != null;
  }

  void storeHeader(Header newHeader) throws IOException {
    header = newHeader;
    write(SegmentFormat.encodeHeader(newHeader, createdMillis), 0);
  }

  /** Writes {@code blocks} at {@code offset}, and returns once the whole file is durable. */
  void write(ByteBuffer blocks, int offset) throws IOException {
    while (blocks.hasRemaining()) {
      writeChannel.write(blocks, (long) offset + blocks.position());
    }
    writeChannel.force(false);
  }

  /** Returns null if the bytes at {@code location} are not a valid record. */
  @Nullable JournalRecord readRecord(long location) throws IOException {
    ByteBuffer bytes = readBytes(Locations.getOffset(location), Locations.getSize(location));
    return SegmentFormat.decodeRecord(bytes, 0, header.salt());
  }

  private ByteBuffer readBytes(int offset, int size) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(size);
    while (bytes.hasRemaining()) {
      if (readChannel.read(bytes, (long) offset + bytes.position()) < 0) {
        throw new EOFException(path + " ends before offset " + (offset + size));
      }
    }
    return bytes.flip();
  }

  /** Visits the records of every batch that is wholly valid, in the order of writing. */
  Scan scan(RecordVisitor visitor) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      long size = readChannel.size() / BLOCK_BYTES * BLOCK_BYTES;
      ByteBuffer bytes =
          readChannel.map(FileChannel.MapMode.READ_ONLY, 0, size, arena).asByteBuffer();
      int endOffset = BLOCK_BYTES;
      boolean hasGap = false;
      for (int offset = BLOCK_BYTES; offset < size; ) {
        int recordBytes = visitBatch(bytes, offset, visitor);
        if (recordBytes < 0) {
          offset += BLOCK_BYTES;
          continue;
        }
        hasGap |= offset != endOffset;
        if (recordBytes == 0) {
          return new Scan(offset, true, hasGap);
        }
        offset += SegmentFormat.getBatchSize(recordBytes);
        endOffset = offset;
      }
      return new Scan(endOffset, false, hasGap);
    }
  }

  /** Returns the size of the batch's records, or -1, having visited none, if one is invalid. */
  private int visitBatch(ByteBuffer bytes, int batchOffset, RecordVisitor visitor)
      throws IOException {
    int recordBytes = SegmentFormat.decodeBatchHeader(bytes, batchOffset, header.salt());
    int firstOffset = batchOffset + BATCH_HEADER_BYTES;
    List<JournalRecord> records = new ArrayList<>();
    for (int offset = firstOffset; offset < firstOffset + recordBytes; ) {
      JournalRecord record = SegmentFormat.decodeRecord(bytes, offset, header.salt());
      if (record == null) {
        return -1;
      }
      records.add(record);
      offset += SegmentFormat.getRecordSize(record);
    }
    visitRecords(records, batchOffset, visitor);
    return recordBytes;
  }

  /** Visits {@code records} with the locations that they have in a batch at {@code batchOffset}. */
  void visitRecords(List<JournalRecord> records, int batchOffset, RecordVisitor visitor)
      throws IOException {
    int offset = batchOffset + BATCH_HEADER_BYTES;
    for (JournalRecord record : records) {
      int size = SegmentFormat.getRecordSize(record);
      visitor.visit(record, Locations.pack(number, offset, size));
      offset += size;
    }
  }

  void delete() throws IOException {
    close();
    Files.delete(path);
  }

  @Override
  public void close() throws IOException {
    readChannel.close();
    writeChannel.close();
  }

  @Override
  public String toString() {
    return path.toString();
  }
}
