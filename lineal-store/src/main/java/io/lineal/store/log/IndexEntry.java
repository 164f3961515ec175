package io.lineal.store.log;

import io.lineal.protocol.RecordFormat;

/**
 * Where a key's stored record is, and what is known of it without a disk read.
 *
 * @param length of the whole segment entry; 0 if the key has not been written yet
 * @param recordLength before compression; 0 for a removal, whose {@code version} is an ordinal
 *     above those of all segments that have the key's record
 */
public record IndexEntry(
    int fileNumber,
    int offset,
    int length,
    int recordLength,
    int origin,
    long version,
    long sequence) {
  static final IndexEntry UNWRITTEN = new IndexEntry(0, 0, 0, 0, 0, 0, 0);

  /** Returns an entry, without a location, for the start of {@code record}. */
  static IndexEntry describeRecord(byte[] record, int recordLength) {
    return new IndexEntry(0, 0, 0, recordLength, 0, 0, 0).withMutation(record, 0);
  }

  static IndexEntry describeRemoval(long segmentOrdinal) {
    return new IndexEntry(0, 0, 0, 0, 0, segmentOrdinal, 0);
  }

  IndexEntry withLocation(int newFileNumber, int newOffset, int newLength) {
    return new IndexEntry(
        newFileNumber, newOffset, newLength, recordLength, origin, version, sequence);
  }

  IndexEntry withMutation(byte[] header, int headerOffset) {
    return new IndexEntry(
        fileNumber,
        offset,
        length,
        recordLength,
        RecordFormat.getOrigin(header, headerOffset),
        RecordFormat.getVersion(header, headerOffset),
        RecordFormat.getSequence(header, headerOffset));
  }

  boolean isWritten() {
    return length > 0;
  }

  public boolean isRemoval() {
    return isWritten() && recordLength == 0;
  }
}
