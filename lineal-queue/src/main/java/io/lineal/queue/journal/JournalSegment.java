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
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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
   * @param unreadableEndOffset the end of the last block that the disk failed to read, or 0
   */
  record Scan(int endOffset, boolean sealed, boolean hasGap, int unreadableEndOffset) {
    boolean hasReadErrors() {
      return unreadableEndOffset > 0;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(JournalSegment.class);
  private static final int READ_CHUNK_BYTES = 1 << 20;

  private final int number;
  private final Path path;
  private final FileChannel readChannel;
  private final FileChannel writeChannel;
  private volatile Header header = Header.SPARE;
  private volatile long createdMillis;
  private volatile boolean expired;
  private volatile boolean headerUnreadable;

  /** Opens the channel that reads a file. Tests inject read errors here. */
  interface ReadChannelOpener {
    FileChannel openChannel(Path path) throws IOException;
  }

  JournalSegment(int number, Path path, ReadChannelOpener opener) throws IOException {
    this.number = number;
    this.path = path;
    readChannel = opener.openChannel(path);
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

  /** Returns true if the disk failed the last {@link #loadHeader}. */
  boolean isHeaderUnreadable() {
    return headerUnreadable;
  }

  /** Returns false if the file has the wrong size, or a corrupt or unreadable header. */
  boolean loadHeader() throws IOException {
    if (readChannel.size() != SEGMENT_BYTES) {
      return false;
    }
    ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
    headerUnreadable = !tryRead(block, 0);
    Header loaded = headerUnreadable ? null : SegmentFormat.decodeHeader(block.flip());
    if (loaded != null) {
      header = loaded;
      createdMillis = SegmentFormat.decodeCreatedMillis(block);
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

  /** Returns null if the bytes at {@code location} are unreadable or not a valid record. */
  @Nullable JournalRecord readRecord(long location) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(Locations.getSize(location));
    return tryRead(bytes, Locations.getOffset(location))
        ? SegmentFormat.decodeRecord(bytes.flip(), 0, header.salt())
        : null;
  }

  /** Fills {@code bytes} from {@code offset}. Returns false if the disk fails or the file ends. */
  private boolean tryRead(ByteBuffer bytes, int offset) throws ClosedChannelException {
    try {
      while (bytes.hasRemaining()) {
        if (readChannel.read(bytes, (long) offset + bytes.position()) < 0) {
          throw new EOFException(path + " ends before offset " + (offset + bytes.limit()));
        }
      }
      return true;
    } catch (ClosedChannelException e) {
      throw e;
    } catch (IOException e) {
      LOG.debug("Cannot read {} at offset {}", path, offset, e);
      return false;
    }
  }

  /** Returns a buffer for {@link #scan}. A mapping would turn a read error into a fatal signal. */
  static ByteBuffer allocateScanBuffer(Arena arena) {
    return arena.allocate(SEGMENT_BYTES).asByteBuffer();
  }

  /** Visits the records of every batch that is wholly valid, in the order of writing. */
  Scan scan(ByteBuffer bytes, RecordVisitor visitor) throws IOException {
    int unreadableEndOffset = readBlocks(bytes);
    int endOffset = BLOCK_BYTES;
    boolean hasGap = false;
    for (int offset = BLOCK_BYTES; offset < SEGMENT_BYTES; ) {
      int recordBytes = visitBatch(bytes, offset, visitor);
      if (recordBytes < 0) {
        offset += BLOCK_BYTES;
        continue;
      }
      hasGap |= offset != endOffset;
      if (recordBytes == 0) {
        // Without a gap, every unreadable block follows the seal.
        return new Scan(offset, true, hasGap, hasGap ? unreadableEndOffset : 0);
      }
      offset += SegmentFormat.getBatchSize(recordBytes);
      endOffset = offset;
    }
    return new Scan(endOffset, false, hasGap, unreadableEndOffset);
  }

  /** Reads the file, with zeros for unreadable blocks. Returns the end of the last such, or 0. */
  private int readBlocks(ByteBuffer bytes) throws ClosedChannelException {
    int unreadableEndOffset = 0;
    for (int chunkOffset = 0; chunkOffset < SEGMENT_BYTES; chunkOffset += READ_CHUNK_BYTES) {
      if (tryRead(bytes.slice(chunkOffset, READ_CHUNK_BYTES), chunkOffset)) {
        continue;
      }
      for (int offset = chunkOffset;
          offset < chunkOffset + READ_CHUNK_BYTES;
          offset += BLOCK_BYTES) {
        if (!tryRead(bytes.slice(offset, BLOCK_BYTES), offset)) {
          bytes.put(offset, new byte[BLOCK_BYTES]);
          unreadableEndOffset = offset + BLOCK_BYTES;
        }
      }
    }
    return unreadableEndOffset;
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
