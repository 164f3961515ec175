package io.lineal.core.format;

import io.lineal.protocol.RecordFormat;
import java.nio.ByteBuffer;

/**
 * G1 to G4: the progress of a partition's tombstone purge. Only the master of the default insert
 * record starts, ends and completes a round, and the sets only grow, so two values merge in any
 * order.
 *
 * @param completed the last round that every site has acknowledged
 * @param latest the open round, or else {@code completed}
 * @param prepared the sites that have checkpointed the open round's horizon
 * @param released the sites that have given their tombstones of that round to the insert records
 * @param releaseSequences for each of those sites, its last sequence at its release
 * @param acknowledged the sites that have checkpointed that round's end
 */
public record PurgeState(
    PurgeRound completed,
    PurgeRound latest,
    SiteSet prepared,
    SiteSet released,
    SequenceVector releaseSequences,
    SiteSet acknowledged) {
  public static final PurgeState NONE = create(PurgeRound.NONE, PurgeRound.NONE);

  private static PurgeState create(PurgeRound completed, PurgeRound latest) {
    return new PurgeState(
        completed, latest, SiteSet.EMPTY, SiteSet.EMPTY, new SequenceVector(), SiteSet.EMPTY);
  }

  static PurgeState read(ByteBuffer input) {
    PurgeRound completed = PurgeRound.read(input);
    return input.get() == 0
        ? create(completed, completed)
        : new PurgeState(
            completed,
            PurgeRound.read(input),
            SiteSet.read(input),
            SiteSet.read(input),
            SequenceVector.read(input),
            SiteSet.read(input));
  }

  void write(ByteSink output) {
    completed.write(output);
    output.putByte(isRoundOpen() ? 1 : 0);
    if (isRoundOpen()) {
      latest.write(output);
      prepared.write(output);
      released.write(output);
      releaseSequences.write(output);
      acknowledged.write(output);
    }
  }

  public boolean hasStarted() {
    return latest.number() > 0;
  }

  public boolean isRoundOpen() {
    return latest.number() > completed.number();
  }

  /** G3: returns true if {@code header} is a tombstone that its site no longer masters. */
  public boolean isReleased(byte[] header) {
    return completed.coversTombstone(header) || isReleasedInOpenRound(header);
  }

  /** G3: returns true if a replica at {@code cursor} treats the key of {@code header} as absent. */
  public boolean isPurged(byte[] header, SequenceVector cursor) {
    int site = RecordFormat.getMasterSite(header, 0);
    return Sweep.isMarker(header)
        || isRemovable(header, cursor)
        || (isReleasedInOpenRound(header) && cursor.covers(site, releaseSequences.get(site)));
  }

  /** G5: returns true if no mutation beyond {@code cursor} needs the record of {@code header}. */
  public boolean isRemovable(byte[] header, SequenceVector cursor) {
    boolean isCompleted =
        Sweep.isMarker(header)
            ? Sweep.getRoundNumber(header) <= completed.number()
            : completed.coversTombstone(header);
    return isCompleted && cursor.covers(completed.end());
  }

  private boolean isReleasedInOpenRound(byte[] header) {
    return latest.coversTombstone(header)
        && released.contains(RecordFormat.getMasterSite(header, 0));
  }

  /** G6: returns true if a replica at {@code cursor} may lack a delete that no copy can bring. */
  public boolean needsSweep(SequenceVector cursor) {
    return !cursor.covers(completed.horizon());
  }

  /** G6: returns true if a replica at {@code source} can bring one at {@code base} up to it. */
  public boolean allowsCopy(SequenceVector base, SequenceVector source) {
    return !needsSweep(base) || source.covers(completed.end());
  }

  /**
   * G9: returns the cursor that a feed at {@code site} must cover. An insert after a release has no
   * {@code after}, so a feed below it could get that insert before the delete.
   */
  public SequenceVector getFeedHorizon(int site) {
    return (prepared.contains(site) || !released.isEmpty() ? latest : completed).horizon();
  }

  public PurgeState startRound(PurgeRound round) {
    return create(completed, round);
  }

  public PurgeState withPrepared(int site) {
    return new PurgeState(
        completed, latest, prepared.with(site), released, releaseSequences, acknowledged);
  }

  public PurgeState withRelease(int site, long lastSequence) {
    SequenceVector sequences = releaseSequences.copy();
    sequences.set(site, lastSequence);
    return new PurgeState(
        completed, latest, prepared, released.with(site), sequences, acknowledged);
  }

  public PurgeState withEnd(SequenceVector cursor) {
    SequenceVector end = cursor.copy();
    end.raiseTo(completed.end());
    end.raiseTo(latest.horizon());
    end.raiseTo(releaseSequences);
    PurgeRound round =
        new PurgeRound(
            latest.number(), latest.versionOffset(), latest.versionFloor(), latest.horizon(), end);
    return new PurgeState(completed, round, prepared, released, releaseSequences, acknowledged);
  }

  public PurgeState withAcknowledged(int site) {
    return new PurgeState(
        completed, latest, prepared, released, releaseSequences, acknowledged.with(site));
  }

  public PurgeState completeRound() {
    return create(latest, latest);
  }

  public boolean isBehind(PurgeState other) {
    if (getRank() != other.getRank()) {
      return getRank() < other.getRank();
    }
    return !prepared.containsAll(other.prepared)
        || !released.containsAll(other.released)
        || !releaseSequences.covers(other.releaseSequences)
        || !latest.end().covers(other.latest.end())
        || !acknowledged.containsAll(other.acknowledged);
  }

  PurgeState merge(PurgeState other) {
    if (!isBehind(other)) {
      return this;
    }
    if (getRank() < other.getRank()) {
      return other;
    }
    SequenceVector sequences = releaseSequences.copy();
    sequences.raiseTo(other.releaseSequences);
    return new PurgeState(
        completed,
        latest.hasEnd() ? latest : other.latest,
        prepared.union(other.prepared),
        released.union(other.released),
        sequences,
        acknowledged.union(other.acknowledged));
  }

  /** Returns a number that grows when a round starts and when it completes. */
  private long getRank() {
    return completed.number() + latest.number();
  }
}
