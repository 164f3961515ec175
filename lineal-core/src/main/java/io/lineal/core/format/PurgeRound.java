package io.lineal.core.format;

import io.lineal.protocol.RecordFormat;
import java.nio.ByteBuffer;

/**
 * G1: one batch of tombstones that all sites purge.
 *
 * @param versionOffset what an insert adds to the first version, which takes it above the floor
 * @param versionFloor the highest version of a tombstone that the round purges
 * @param horizon covers the round's tombstones, and all earlier mutations of their keys
 * @param end G4: covers every release of the round, and so every insert at or below the floor. It
 *     is empty until all sites have released
 */
public record PurgeRound(
    long number,
    long versionOffset,
    long versionFloor,
    SequenceVector horizon,
    SequenceVector end) {
  static final PurgeRound NONE =
      new PurgeRound(0, 0, 0, new SequenceVector(), new SequenceVector());

  static PurgeRound read(ByteBuffer input) {
    return new PurgeRound(
        input.getLong(),
        input.getLong(),
        input.getLong(),
        SequenceVector.read(input),
        SequenceVector.read(input));
  }

  void write(ByteSink output) {
    horizon.write(output.putLong(number).putLong(versionOffset).putLong(versionFloor));
    end.write(output);
  }

  public boolean hasEnd() {
    return end.getSiteCount() > 0;
  }

  /** Returns true if {@code header} is a tombstone of this round or of an earlier one. */
  public boolean coversTombstone(byte[] header) {
    // The coordinator's search misses a tombstone that is damaged, or that a lost write replaced.
    return isTombstone(header)
        && horizon.coversRecord(header)
        && RecordFormat.getVersion(header, 0) <= versionFloor;
  }

  public static boolean isTombstone(byte[] header) {
    return !RecordFormat.isPresent(header, 0)
        && !RecordFormat.isDamaged(header, 0)
        && RecordFormat.getVersion(header, 0) > 0
        && !Sweep.isMarker(header);
  }
}
