package io.lineal.store.log;

import io.lineal.protocol.RecordFormat;

/**
 * Where a key's stored record is, and what is known of it without a disk read.
 *
 * @param length of the whole segment entry; 0 if the key has not been written yet
 * @param recordLength before compression; 0 for a removal, whose {@code version} is an ordinal
 *     above those of all segments that have the key's record
 * @param sites 7 bits each, from the lowest: the header's writer count, its origin, its master XOR
 *     that, and its writer XOR the master. The last two are usually 0, which shortens the varint
 * @param fieldMask see {@link FieldNames}
 */
public record IndexEntry(
    int fileNumber,
    int offset,
    int length,
    int recordLength,
    int sites,
    long version,
    long sequence,
    long fieldMask) {
  static final IndexEntry UNWRITTEN = describeRemoval(0);

  private static final int SITE_BITS = 7;

  /** Returns an entry, without a location, for the start of {@code record}. */
  static IndexEntry describeRecord(byte[] record, int recordLength, long fieldMask) {
    return new IndexEntry(0, 0, 0, recordLength, 0, 0, 0, 0).withHeader(record, 0, fieldMask);
  }

  static IndexEntry describeRemoval(long segmentOrdinal) {
    return new IndexEntry(0, 0, 0, 0, 0, segmentOrdinal, 0, FieldNames.UNKNOWN);
  }

  IndexEntry withLocation(int newFileNumber, int newOffset, int newLength) {
    return new IndexEntry(
        newFileNumber, newOffset, newLength, recordLength, sites, version, sequence, fieldMask);
  }

  IndexEntry withHeader(byte[] header, int headerOffset, long newFieldMask) {
    int origin = RecordFormat.getOrigin(header, headerOffset);
    int masterSite = RecordFormat.getMasterSite(header, headerOffset);
    int newSites =
        RecordFormat.getWriterCount(header, headerOffset)
            | (origin << SITE_BITS)
            | ((masterSite ^ origin) << (2 * SITE_BITS))
            | ((RecordFormat.getWriterSite(header, headerOffset) ^ masterSite) << (3 * SITE_BITS));
    return new IndexEntry(
        fileNumber,
        offset,
        length,
        recordLength,
        newSites,
        RecordFormat.getVersion(header, headerOffset),
        RecordFormat.getSequence(header, headerOffset),
        newFieldMask);
  }

  /** Writes the record's header to the start of {@code target}. */
  public void writeHeader(byte[] target) {
    int masterSite = getMasterSite();
    RecordFormat.setState(target, version, masterSite, recordLength > RecordFormat.HEADER_BYTES);
    RecordFormat.setLastMutation(target, getOrigin(), sequence);
    RecordFormat.setWriter(target, masterSite ^ getSiteBits(3), getSiteBits(0));
  }

  public int getOrigin() {
    return getSiteBits(1);
  }

  int getMasterSite() {
    return getOrigin() ^ getSiteBits(2);
  }

  /** Returns true if the stored record is a placeholder, which has the length of a tombstone. */
  public boolean isPlaceholder() {
    return recordLength == RecordFormat.HEADER_BYTES && fieldMask == FieldNames.UNKNOWN;
  }

  boolean isWritten() {
    return length > 0;
  }

  boolean isRemoval() {
    return isWritten() && recordLength == 0;
  }

  private int getSiteBits(int index) {
    return (sites >>> (index * SITE_BITS)) & Byte.MAX_VALUE;
  }
}
