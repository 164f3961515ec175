package io.lineal.core.format;

import io.lineal.core.spi.PartitionLog;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.Limits;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;

/**
 * One entry of a partition log: a format version, these header fields, then a run of {@link
 * Change}s. An entry with no change is a barrier.
 *
 * @param epoch with the position, identifies the entry
 * @param loggedBytes the size of the changes that the queue has held, up to and including this
 *     entry
 * @param createdMillis the median of the wall clocks (E4), by which the entry expires for feeds
 * @param deletionLimitMillis E6: the leader's deletion limit, or 0; in an older format, {@code
 *     createdMillis}
 * @param exportedSequence S4: the highest sequence of this site that another site is known to have,
 *     or {@link #UNKNOWN_EXPORT} in an older format
 * @param required B4: for each origin, the highest sequence ordered up to and including this entry
 * @param membership as of this entry
 */
public record LogEntry(
    long epoch,
    long loggedBytes,
    long createdMillis,
    long deletionLimitMillis,
    long exportedSequence,
    SequenceVector required,
    Membership membership,
    byte[] bytes,
    int changesOffset) {

  public static final long UNKNOWN_EXPORT = -1;

  /** It also added {@code exportedSequence}. */
  private static final int DELETION_LIMIT_FORMAT_VERSION = 5;

  /** Earlier versions may have imports by reference (B1). */
  private static final int FULL_IMPORTS_FORMAT_VERSION = 5;

  /** Version 3 added values to a byte of {@link Member}, and 4 a flag of {@link Change}. */
  private static final int MIN_FORMAT_VERSION = 2;

  public static int getFormatVersion(FormatLevel level) {
    return level.select(5, 6);
  }

  public static LogEntry create(
      long epoch,
      long loggedBytes,
      long createdMillis,
      long deletionLimitMillis,
      long exportedSequence,
      SequenceVector required,
      Membership membership,
      List<ChangeRun> runs) {
    ByteSink output =
        new ByteSink(256)
            .putByte(getFormatVersion(membership.formatLevel()))
            .putLong(epoch)
            .putLong(loggedBytes);
    required.write(
        output.putLong(createdMillis).putLong(deletionLimitMillis).putLong(exportedSequence));
    membership.write(output);
    int changesOffset = output.size();
    output.ensureExactCapacity(changesOffset + sumLengths(runs, ChangeRun::changes));
    for (ChangeRun run : runs) {
      output.put(run.changes());
    }
    return new LogEntry(
        epoch,
        loggedBytes,
        createdMillis,
        deletionLimitMillis,
        exportedSequence,
        required,
        membership,
        output.finish(),
        changesOffset);
  }

  public static LogEntry parse(byte[] bytes) {
    ByteBuffer input =
        Formats.open(bytes, MIN_FORMAT_VERSION, getFormatVersion(FormatLevel.CURRENT), "log entry");
    long epoch = input.getLong();
    long loggedBytes = input.getLong();
    long createdMillis = input.getLong();
    return new LogEntry(
        epoch,
        loggedBytes,
        createdMillis,
        bytes[0] >= DELETION_LIMIT_FORMAT_VERSION ? input.getLong() : createdMillis,
        bytes[0] >= DELETION_LIMIT_FORMAT_VERSION ? input.getLong() : UNKNOWN_EXPORT,
        SequenceVector.read(input),
        Membership.read(input),
        bytes,
        input.position());
  }

  /**
   * Returns the encoding that is stored and pushed: the header's length and the header, as {@link
   * SparseWords}, then the packed {@code runs}, from which this entry was created.
   */
  public byte[] pack(List<ChangeRun> runs) {
    int wordCount = 1 + Math.ceilDiv(changesOffset, Long.BYTES);
    byte[] header = new byte[wordCount * SparseWords.MAX_WORD_BYTES];
    int headerBytes = SparseWords.writeWord(changesOffset, header, 0);
    for (int offset = 0; offset < changesOffset; offset += Long.BYTES) {
      long word = Bytes.getPartialLong(bytes, offset, Math.min(changesOffset - offset, Long.BYTES));
      headerBytes = SparseWords.writeWord(word, header, headerBytes);
    }
    ByteSink output = new ByteSink(headerBytes + sumLengths(runs, ChangeRun::packed));
    output.put(header, 0, headerBytes);
    for (ChangeRun run : runs) {
      output.put(run.packed());
    }
    return output.finish();
  }

  /**
   * Returns the {@link #bytes} of the entry whose {@link #pack} returned {@code packed}.
   *
   * @throws RuntimeException if {@code packed} is malformed
   */
  public static byte[] unpack(byte[] packed) {
    long headerLength = SparseWords.readWord(packed, 0);
    long maxLength = Math.min((long) Long.BYTES * packed.length, PartitionLog.MAX_ENTRY_BYTES);
    Limits.checkRange("an entry's header length", headerLength, 0, maxLength);
    int headerBytes = (int) headerLength;
    byte[] header = new byte[headerBytes + Long.BYTES];
    int position = SparseWords.getLength(packed, 0);
    for (int offset = 0; offset < headerBytes; offset += Long.BYTES) {
      Bytes.putLong(header, offset, SparseWords.readWord(packed, position));
      position += SparseWords.getLength(packed, position);
    }
    Limits.checkRange("the end of an entry's header", position, 0, packed.length);
    byte[] bytes = ChangePacker.unpack(packed, position, headerBytes, PartitionLog.MAX_ENTRY_BYTES);
    System.arraycopy(header, 0, bytes, 0, headerBytes);
    return bytes;
  }

  private static int sumLengths(List<ChangeRun> runs, Function<ChangeRun, byte[]> encoding) {
    int length = 0;
    for (ChangeRun run : runs) {
      length += encoding.apply(run).length;
    }
    return length;
  }

  /** B1: returns false if the entry in {@code bytes} is known to have all its imports. */
  public static boolean mayOmitImports(byte[] bytes) {
    return bytes[0] < FULL_IMPORTS_FORMAT_VERSION;
  }

  public ChangeReader readChanges() {
    return new ChangeReader(bytes, changesOffset);
  }
}
