package io.lineal.core.format;

import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.Limits;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * How far a replica has applied its log, at an entry boundary. A checkpoint stores one (B8).
 *
 * @param loggedBytes {@link LogEntry#loggedBytes} at {@code position}
 * @param cursor for each origin, the highest sequence that the records cover
 * @param required for each origin, the highest sequence that the log refers to
 * @param predecessors W1: for each origin, the highest sequence that a mutation may have followed
 *     before the cursor covered it
 * @param copied K3: for each origin, the highest sequence of a record copy in the log, which may be
 *     ahead of the cursor; or {@link #UNKNOWN_SEQUENCE}
 */
public record Progress(
    long position,
    long loggedBytes,
    SequenceVector cursor,
    SequenceVector required,
    SequenceVector predecessors,
    Membership membership,
    SequenceVector copied) {
  public static final long UNKNOWN_SEQUENCE = Long.MAX_VALUE;

  private static final int MAX_CHECKPOINT_FORMAT_VERSION =
      getCheckpointFormatVersion(FormatLevel.CURRENT);

  /** Version 3 added values to a byte of {@link Member}, and 4 widened the stored results. */
  private static final int MIN_CHECKPOINT_FORMAT_VERSION = 2;

  private static final int COPIED_FORMAT_VERSION = 4;
  private static final int CURSOR_HISTORY_FORMAT_VERSION = 4;
  private static final int DELETION_LIMIT_FORMAT_VERSION = 5;

  public static int getCheckpointFormatVersion(FormatLevel level) {
    return level.select(5, 6);
  }

  public static Progress createEmpty(int partition, SiteSet sites) {
    Membership membership = Membership.createInitial(partition, sites);
    int siteCount = membership.members().size();
    return new Progress(
        0,
        0,
        new SequenceVector(siteCount),
        new SequenceVector(siteCount),
        new SequenceVector(siteCount),
        membership,
        new SequenceVector());
  }

  public static Progress parseCheckpoint(byte[] metadata) {
    ByteBuffer input =
        Formats.open(
            metadata, MIN_CHECKPOINT_FORMAT_VERSION, MAX_CHECKPOINT_FORMAT_VERSION, "checkpoint");
    return read(input, /* hasCopied= */ metadata[0] >= COPIED_FORMAT_VERSION);
  }

  /** Returns a reader of the tombstone ages (G1) of a checkpoint, unless its format has none. */
  public static Optional<ByteBuffer> openCursorHistory(byte[] metadata) {
    if (metadata[0] < CURSOR_HISTORY_FORMAT_VERSION) {
      return Optional.empty();
    }
    ByteBuffer input =
        Formats.open(
            metadata, CURSOR_HISTORY_FORMAT_VERSION, MAX_CHECKPOINT_FORMAT_VERSION, "checkpoint");
    var _ = read(input);
    return Optional.of(input);
  }

  /**
   * Returns true if the deletion limit (E6), the exported sequence (S4) and the unaudited copies
   * (C11) follow the tombstone ages of a checkpoint.
   */
  public static boolean hasDeletionLimit(byte[] metadata) {
    return metadata[0] >= DELETION_LIMIT_FORMAT_VERSION;
  }

  public static Progress read(ByteBuffer input) {
    return read(input, /* hasCopied= */ true);
  }

  private static Progress read(ByteBuffer input, boolean hasCopied) {
    return new Progress(
        input.getLong(),
        input.getLong(),
        SequenceVector.read(input),
        SequenceVector.read(input),
        SequenceVector.read(input),
        Membership.read(input),
        hasCopied ? SequenceVector.read(input) : createUnknownVector());
  }

  private static SequenceVector createUnknownVector() {
    SequenceVector vector = new SequenceVector();
    IntStream.range(0, Limits.MAX_SITE_COUNT)
        .forEach(origin -> vector.set(origin, UNKNOWN_SEQUENCE));
    return vector;
  }

  public byte[] encodeCheckpoint() {
    ByteSink output =
        new ByteSink(128).putByte(getCheckpointFormatVersion(membership.formatLevel()));
    write(output);
    return output.finish();
  }

  public void write(ByteSink output) {
    output.putLong(position).putLong(loggedBytes);
    cursor.write(output);
    required.write(output);
    predecessors.write(output);
    membership.write(output);
    copied.write(output);
  }

  /** Returns how many of the imports that the log refers to the replica lacks. */
  public long countMissingImports() {
    return cursor.countUncovered(required);
  }

  /** B5: returns false if the log refers to an import whose payload the replica lacks. */
  public boolean isComplete() {
    return cursor.covers(required);
  }
}
