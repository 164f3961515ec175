package io.lineal.store.log;

import static java.util.Objects.requireNonNull;

import io.lineal.encryption.DataKey;
import io.lineal.encryption.Encryptor;
import io.lineal.encryption.MasterKey;
import io.lineal.store.disk.StoreFile;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * One file of the log: entries ({@link EntryCodec}), then their {@link Summary} from the next block
 * boundary. It never changes once it is sealed, and the manifest lists only sealed segments.
 */
public final class Segment {
  /** The limit of {@link IndexLeaf}'s offsets. */
  public static final int MAX_BYTES = 1 << 24;

  static final String FILE_SUFFIX = ".segment";

  /** The bytes of the file for each bit of {@link #deadMarks}. */
  private static final int MARK_BYTES = 512;

  final int fileNumber;

  /** Grows with each segment of a store. A key's entry in the latest segment is its current one. */
  final long ordinal;

  /** Seeds the checksums, so that what an earlier use of the file left is never taken for data. */
  final int salt;

  final long createdMillis;

  /** Null if the segment is not encrypted. */
  final @Nullable DataKey key;

  int dataLength;
  int summaryLength;
  int summaryChecksum;

  /** The length of the current entries of records and deltas. */
  int recordBytes;

  /** The part of {@link #recordBytes} that is records with a delta. */
  int outdatedBytes;

  /** About the part of the store's files that the cleaner would select before this one. */
  double cleaningRank = 1;

  /** The length of the removals that have not been carried over to a later segment. */
  int removalBytes;

  /** True once its file is complete and a manifest lists it. */
  boolean durable;

  /** True if it is to be cleaned whatever its share of dead entries. */
  boolean needsCleaning;

  /** True once it has no live entry. Its file is reused after a manifest without it is durable. */
  boolean retired;

  /** The time before which it is not cleaned again, after damaged records have prevented that. */
  @Nullable Long retryNanos;

  /** When its file became a spare. */
  long releaseNanos;

  volatile @Nullable StoreFile file;

  /**
   * Has a bit for the first multiple of {@link #MARK_BYTES} within each dead entry. It saves a walk
   * most lookups of dead entries.
   */
  private final BitSet deadMarks = new BitSet(0);

  Segment(int fileNumber, long ordinal, int salt, long createdMillis, @Nullable DataKey key) {
    this.key = key;
    this.fileNumber = fileNumber;
    this.ordinal = ordinal;
    this.salt = salt;
    this.createdMillis = createdMillis;
  }

  static String getFileName(int fileNumber) {
    return fileNumber + FILE_SUFFIX;
  }

  StoreFile getFile() {
    return requireNonNull(file);
  }

  long getMasterKeyId() {
    return key == null ? MasterKey.NO_KEY_ID : key.getMasterKey().getId();
  }

  /** Returns the length of what follows each entry. */
  int getTagLength() {
    return key == null ? 0 : Encryptor.TAG_BYTES;
  }

  /** Returns a number that orders the entries of a store by when they were written. */
  long getAddress(int offset) {
    return ordinal * MAX_BYTES + offset;
  }

  void markDead(int offset, int length) {
    int mark = Math.ceilDiv(offset, MARK_BYTES);
    if (mark * MARK_BYTES < offset + length) {
      deadMarks.set(mark);
    }
  }

  /** Returns false for every live entry, and for some short dead ones. */
  boolean isMarkedDead(IndexEntry entry) {
    int mark = Math.ceilDiv(entry.offset(), MARK_BYTES);
    return mark * MARK_BYTES < entry.offset() + entry.length() && deadMarks.get(mark);
  }

  int getSummaryOffset() {
    return StoreFile.alignToBlock(dataLength);
  }

  int getLength() {
    return getSummaryOffset() + StoreFile.alignToBlock(summaryLength);
  }

  int getLiveBytes() {
    return recordBytes + removalBytes;
  }
}
