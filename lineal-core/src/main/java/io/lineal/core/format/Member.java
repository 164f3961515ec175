package io.lineal.core.format;

import java.nio.ByteBuffer;

/**
 * One site's entry in a {@link Membership}. Only that site changes it.
 *
 * @param incarnation F8: the number of times that a rebuild of the site was ordered
 * @param logId a random number that identifies the site's log, or 0 if the site is not known yet
 * @param revision raised by each change, so that the newer of two entries is known
 * @param restorePhase of a restore that was run at this site
 */
public record Member(
    int incarnation,
    long logId,
    int revision,
    Phase phase,
    Drain drain,
    RestorePhase restorePhase) {
  static final Member UNKNOWN = new Member(0, 0, 0, Phase.JOINING, Drain.NONE, RestorePhase.NONE);

  private static final int INCARNATION_SHIFT = 48;
  private static final Phase[] PHASES = Phase.values();
  private static final Drain[] DRAINS = Drain.values();
  private static final RestorePhase[] RESTORE_PHASES = RestorePhase.values();

  /** The drain and the restore phase share the byte that was a boolean in format version 2. */
  private static final int DRAIN_BITS = 4;

  /** The ordinals are stored in logs: add new phases at the end. */
  public enum Phase {
    /** The log is new. Either the cluster is too, or the site has lost its previous log. */
    JOINING,
    /** The only phase in which the site answers requests. */
    SERVING,
    /** The site has lost its records. It sends out the mutations that only its log has. */
    EXPORTING,
    /** The site merges the records of all other sites. */
    REBUILDING,
    /** The log is that of an incarnation that a rebuild has replaced. */
    RETIRED,
    /** Every other site has logged the new log's ID. The site catches up with their records. */
    COPYING,
    /** The site has left the cluster for good, and the other sites have all its mutations. */
    REMOVED
  }

  /** M6: the progress of a drain. The ordinals are stored in logs. */
  public enum Drain {
    NONE,
    STARTED,
    /** The site masters nothing, and every other site has all its mutations. */
    FINISHED,
    /** Like {@link #FINISHED}, and the site is removed once no other one depends on its disks. */
    LEAVING
  }

  static Member read(ByteBuffer input) {
    int incarnation = input.getInt();
    long logId = input.getLong();
    int revision = input.getInt();
    Phase phase = PHASES[input.get()];
    int states = input.get();
    return new Member(
        incarnation,
        logId,
        revision,
        phase,
        DRAINS[states & ((1 << DRAIN_BITS) - 1)],
        RESTORE_PHASES[states >> DRAIN_BITS]);
  }

  @SuppressWarnings("EnumOrdinal") // The order of each enum is part of the format.
  void write(ByteSink output) {
    output.putInt(incarnation).putLong(logId).putInt(revision);
    output.putByte(phase.ordinal()).putByte(restorePhase.ordinal() << DRAIN_BITS | drain.ordinal());
  }

  public boolean isKnown() {
    return logId != 0;
  }

  public boolean isServing() {
    return phase == Phase.SERVING;
  }

  /** Returns true from the order to drain the site until the order to undrain it. */
  public boolean isDrainOrdered() {
    return drain != Drain.NONE;
  }

  /** W6: returns true if the site commits nothing until another one has moved a record to it. */
  public boolean isDrained() {
    return isServing() && (drain == Drain.FINISHED || isLeaving());
  }

  public boolean isLeaving() {
    return isServing() && drain == Drain.LEAVING;
  }

  /** Returns false if the other sites no longer wait for this one. */
  public boolean isActive() {
    return phase != Phase.REMOVED;
  }

  /** Returns true until the site first serves. It has then ordered and confirmed no write. */
  public boolean isNew() {
    return incarnation == 0 && (phase == Phase.JOINING || phase == Phase.COPYING);
  }

  /** F8: returns true if all sites accept this log, which has all that the site has ordered. */
  public boolean isAdmitted() {
    return isServing() || phase == Phase.COPYING;
  }

  /** Returns true from the order to rebuild the site until it serves again. */
  public boolean isRecovering() {
    return phase == Phase.EXPORTING || phase == Phase.REBUILDING;
  }

  public boolean isSameIncarnation(Member other) {
    return incarnation == other.incarnation && logId == other.logId;
  }

  /** Returns true if this entry is to replace {@code known}. Another log needs a rebuild to. */
  public boolean supersedes(Member known) {
    return isSameIncarnation(known)
        ? revision > known.revision
        : isKnown() && (!known.isKnown() || incarnation > known.incarnation);
  }

  /** Returns the sequence that the incarnation starts from. Earlier ones have only lower ones. */
  public long getBaseSequence() {
    return (long) incarnation << INCARNATION_SHIFT;
  }

  /** Returns the epoch as other sites see it: a new log counts its epochs from 1 again. */
  public long qualifyEpoch(long logEpoch) {
    return getBaseSequence() + logEpoch;
  }

  public Member withLogId(long newLogId) {
    return new Member(incarnation, newLogId, revision + 1, phase, drain, restorePhase);
  }

  public Member withPhase(Phase newPhase) {
    return new Member(incarnation, logId, revision + 1, newPhase, drain, restorePhase);
  }

  public Member withDrain(Drain newDrain) {
    return new Member(incarnation, logId, revision + 1, phase, newDrain, restorePhase);
  }

  public Member withRestorePhase(RestorePhase newRestorePhase) {
    return new Member(incarnation, logId, revision + 1, phase, drain, newRestorePhase);
  }

  public Member startRebuild(int newIncarnation) {
    Drain newDrain = isDrainOrdered() ? Drain.STARTED : Drain.NONE;
    return new Member(
        newIncarnation, logId, revision + 1, Phase.REBUILDING, newDrain, restorePhase);
  }
}
