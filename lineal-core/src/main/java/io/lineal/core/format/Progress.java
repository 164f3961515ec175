package io.lineal.core.format;

import java.nio.ByteBuffer;

/**
 * How far a replica has applied its log, at an entry boundary. A checkpoint stores one (B8).
 *
 * @param loggedBytes {@link LogEntry#loggedBytes} at {@code position}
 * @param cursor for each origin, the highest sequence that the records cover
 * @param required for each origin, the highest sequence that the log refers to
 * @param predecessors W1: for each origin, the highest sequence that a mutation may have followed
 *     before the cursor covered it
 */
public record Progress(
    long position,
    long loggedBytes,
    SequenceVector cursor,
    SequenceVector required,
    SequenceVector predecessors,
    Membership membership) {
  public static final int CHECKPOINT_FORMAT_VERSION = 4;

  /** Version 3 added values to a byte of {@link Member}, and 4 widened the stored results. */
  private static final int MIN_CHECKPOINT_FORMAT_VERSION = 2;

  public static Progress createEmpty(int partition, SiteSet sites) {
    Membership membership = Membership.createInitial(partition, sites);
    int siteCount = membership.members().size();
    return new Progress(
        0,
        0,
        new SequenceVector(siteCount),
        new SequenceVector(siteCount),
        new SequenceVector(siteCount),
        membership);
  }

  public static Progress parseCheckpoint(byte[] metadata) {
    return read(
        Formats.open(
            metadata, MIN_CHECKPOINT_FORMAT_VERSION, CHECKPOINT_FORMAT_VERSION, "checkpoint"));
  }

  public static Progress read(ByteBuffer input) {
    return new Progress(
        input.getLong(),
        input.getLong(),
        SequenceVector.read(input),
        SequenceVector.read(input),
        SequenceVector.read(input),
        Membership.read(input));
  }

  public byte[] encodeCheckpoint() {
    ByteSink output = new ByteSink(128).putByte(CHECKPOINT_FORMAT_VERSION);
    write(output);
    return output.finish();
  }

  public void write(ByteSink output) {
    output.putLong(position).putLong(loggedBytes);
    cursor.write(output);
    required.write(output);
    predecessors.write(output);
    membership.write(output);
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
