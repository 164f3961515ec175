package io.lineal.store.log;

import static io.lineal.store.disk.StoreFile.BLOCK_BYTES;
import static io.lineal.store.disk.StoreFile.alignToBlock;
import static java.util.Objects.requireNonNull;

import io.lineal.encryption.DataKey;
import io.lineal.encryption.Encryptor;
import io.lineal.encryption.MasterKey;
import io.lineal.protocol.Key;
import io.lineal.store.disk.WriteQueue;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Fills one segment at a time, in large writes. Each entry lies within one {@link Buffer}, from
 * which it can be read until that is written. A buffer therefore starts with the last, partial
 * block of the previous one, and writes that block again.
 */
final class SegmentWriter {
  private static final int BUFFER_BYTES = WriteBuffers.BUFFER_BYTES;

  /** Buffers grow with their segment, so that a store with few writes takes little memory. */
  private static final int MIN_BUFFER_BYTES = 32 << 10;

  /** Bounds the summary of tiny records, which is read and held in one piece. */
  private static final int SEGMENT_BYTES_PER_SUMMARY_BYTE = 8;

  private final WriteQueue writes;
  private final EntryCodec codec;
  private final int segmentBytes;
  private final Summary summary = new Summary();
  private final Deque<Buffer> unwrittenBuffers = new ArrayDeque<>();
  private WriteBuffers buffers = new WriteBuffers();
  private @Nullable Buffer buffer;

  /** Has the key of the open segment. It is never one that an earlier process has used. */
  private @Nullable Encryptor encryptor;

  private long submittedBytes;

  /** The bytes of {@code segment} from {@code fileOffset} on. */
  record Buffer(Segment segment, int fileOffset, byte[] bytes) {
    /** Returns the index at which the segment's next entry belongs. */
    int getEndIndex() {
      return segment.dataLength - fileOffset;
    }
  }

  SegmentWriter(WriteQueue writes, EntryCodec codec, int segmentBytes) {
    this.writes = writes;
    this.codec = codec;
    this.segmentBytes = segmentBytes;
  }

  /** Uses the buffers of the owner thread from now on. */
  void shareBuffers(WriteBuffers shared) {
    buffers.addSubmittedBytes(-submittedBytes);
    buffers = shared;
    buffers.addSubmittedBytes(submittedBytes);
  }

  /** Returns true if this writer should await its writes, because its thread has too many. */
  boolean isAboveSharedLimit() {
    return submittedBytes > 0 && buffers.isFull();
  }

  /** Returns the segment that is being filled, if any. */
  @Nullable Segment getSegment() {
    return buffer == null ? null : buffer.segment();
  }

  /** Returns the data key for the next segment, or null if {@code masterKey} is. */
  @Nullable DataKey selectDataKey(@Nullable MasterKey masterKey) {
    if (masterKey == null) {
      encryptor = null;
      return null;
    }
    if (encryptor == null
        || encryptor.isExhausted()
        || encryptor.getKey().getMasterKey().getId() != masterKey.getId()) {
      encryptor = new Encryptor(masterKey);
    }
    return encryptor.getKey();
  }

  /** Returns true if an entry of {@code maxLength} belongs in the next segment. */
  boolean isFull(Segment segment, int maxLength) {
    int summaryLength =
        summary.getLength()
            + Summary.MAX_ITEM_BYTES
            + (segment.key == null ? 0 : Encryptor.ENVELOPE_BYTES);
    return alignToBlock(segment.dataLength + maxLength + segment.getTagLength()) + summaryLength
            > segmentBytes
        || summaryLength > segmentBytes / SEGMENT_BYTES_PER_SUMMARY_BYTE;
  }

  /** Returns a buffer of {@code segment} that has room for an entry of {@code maxEntryLength}. */
  Buffer reserveRoom(Segment segment, int maxEntryLength) {
    int maxLength = maxEntryLength + segment.getTagLength();
    Buffer current = buffer;
    if (current != null && current.getEndIndex() + maxLength <= current.bytes().length) {
      return current;
    }
    int carriedLength = segment.dataLength % BLOCK_BYTES;
    Buffer next =
        new Buffer(
            segment,
            segment.dataLength - carriedLength,
            buffers.acquireArray(
                alignToBlock(
                    Math.max(
                        carriedLength + maxLength,
                        Math.clamp(segment.dataLength, MIN_BUFFER_BYTES, BUFFER_BYTES)))));
    if (current != null) {
      int carried = current.getEndIndex() - carriedLength;
      System.arraycopy(current.bytes(), carried, next.bytes(), 0, carriedLength);
      submitBuffer(current);
    }
    unwrittenBuffers.add(next);
    buffer = next;
    return next;
  }

  /** Adds the entry that the caller has encoded at the end of {@code target}. */
  IndexEntry addEntry(Buffer target, Key key, IndexEntry description, long expiryMillis) {
    Segment segment = target.segment();
    int length = EntryCodec.getStoredLength(target.bytes(), target.getEndIndex(), segment);
    IndexEntry entry = description.withLocation(segment.fileNumber, segment.dataLength, length);

    summary.add(key, entry, EntryCodec.isDelta(target.bytes(), target.getEndIndex()), expiryMillis);
    if (encryptor != null) {
      EntryCodec.encryptEntry(
          target.bytes(), target.getEndIndex(), encryptor, segment, segment.dataLength);
    }
    codec.putChecksum(target.bytes(), target.getEndIndex(), segment, segment.dataLength);
    segment.dataLength += length;
    return entry;
  }

  /** Ends the segment. It is durable when the writes submitted later run. */
  void seal() {
    Buffer last = buffer;
    if (last == null) {
      return;
    }
    buffer = null;
    submitBuffer(last);
    Segment segment = last.segment();
    if (encryptor != null) {
      summary.encrypt(encryptor, segment);
    }
    segment.summaryLength = summary.getLength();
    segment.summaryChecksum = summary.computeChecksum(segment);
    // Full segments get one length, so that a reused file neither grows nor shrinks.
    int fileLength =
        segment.getLength() > segmentBytes - segmentBytes / 64
            ? Math.max(segmentBytes, segment.getLength())
            : segment.getLength();
    submitSummary(segment, fileLength);
    writes.submit(() -> segment.getFile().truncate(fileLength), () -> {});
    writes.submitSync(() -> segment.getFile().sync());
    summary.clear();
  }

  /** Returns the buffer that has the entry at {@code fileOffset}, unless that has been written. */
  @Nullable Buffer findBuffer(Segment segment, int fileOffset) {
    if (unwrittenBuffers.isEmpty() || segment.ordinal < getOldestUnwrittenOrdinal()) {
      return null;
    }
    for (Buffer candidate : unwrittenBuffers.reversed()) {
      if (candidate.segment() == segment && candidate.fileOffset() <= fileOffset) {
        return candidate;
      }
    }
    return null;
  }

  /** Returns a buffer with the plaintext of an entry that has not been written. */
  Buffer openUnwrittenEntry(Segment segment, IndexEntry entry) {
    Buffer source = requireNonNull(findBuffer(segment, entry.offset()));
    if (segment.key == null) {
      return source;
    }
    int start = entry.offset() - source.fileOffset();
    byte[] copy = Arrays.copyOfRange(source.bytes(), start, start + entry.length());
    if (!codec.tryOpenEntry(copy, 0, copy.length, segment, entry.offset())) {
      throw new IllegalStateException("a write buffer has a damaged entry at " + entry.offset());
    }
    return new Buffer(segment, entry.offset(), copy);
  }

  /** Returns the memory of the writes that the disk has not completed. */
  long getSubmittedBytes() {
    return submittedBytes;
  }

  private long getOldestUnwrittenOrdinal() {
    return unwrittenBuffers.getFirst().segment().ordinal;
  }

  private void submitBuffer(Buffer full) {
    int length = alignToBlock(full.getEndIndex());
    Arrays.fill(full.bytes(), full.getEndIndex(), length, (byte) 0);
    submitWrite(full, length, unwrittenBuffers::removeFirst);
  }

  private void submitSummary(Segment segment, int fileLength) {
    for (int offset = segment.getSummaryOffset(); offset < fileLength; offset += BUFFER_BYTES) {
      int start = Math.min(offset - segment.getSummaryOffset(), summary.getLength());
      int count = Math.min(summary.getLength() - start, BUFFER_BYTES);
      int length = Math.min(fileLength - offset, BUFFER_BYTES);
      byte[] bytes = buffers.acquireArray(length);
      System.arraycopy(summary.getBytes(), start, bytes, 0, count);
      Arrays.fill(bytes, count, length, (byte) 0);
      submitWrite(new Buffer(segment, offset, bytes), length, () -> {});
    }
  }

  private void submitWrite(Buffer source, int length, Runnable onWritten) {
    byte[] bytes = source.bytes();
    submittedBytes += bytes.length;
    buffers.addSubmittedBytes(bytes.length);
    writes.submitWrite(
        () -> source.segment().getFile().write(source.fileOffset(), bytes, length),
        length,
        () -> {
          onWritten.run();
          submittedBytes -= bytes.length;
          buffers.addSubmittedBytes(-bytes.length);
          buffers.releaseArray(bytes);
        });
  }
}
