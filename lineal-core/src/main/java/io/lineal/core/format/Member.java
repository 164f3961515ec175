package io.lineal.core.format;

import java.nio.ByteBuffer;

/**
 * One site's entry in a {@link Membership}. Only that site changes it, until it is fenced.
 *
 * @param incarnation F8: the number of times that the site was fenced, or its rebuild was started
 * @param logId a random number that identifies the site's log, or 0 if the site is not known yet
 * @param revision raised by each change, so that the newer of two entries is known
 * @param restorePhase the latest that this site has learned of while it had joined
 */
public record Member(
    int incarnation,
    long logId,
    int revision,
    Phase phase,
    Drain drain,
    RestorePhase restorePhase,
    TakeoverState takeover) {
  static final Member UNKNOWN =
      new Member(0, 0, 0, Phase.JOINING, Drain.NONE, RestorePhase.NONE, TakeoverState.NONE);

  private static final int INCARNATION_SHIFT = 48;
  private static final Phase[] PHASES = Phase.values();
  private static final Drain[] DRAINS = Drain.values();

  /** The drain and the restore phase share the byte that was a boolean in format version 2. */
  private static final int DRAIN_BITS = 4;

  /** Is set in the byte of the phase if a {@link TakeoverState} follows. */
  private static final int TAKEOVER_FLAG = 1 << 6;

  /** The log ID of a site that is declared lost. Real ones are odd. */
  private static final long FENCE_LOG_ID = 2;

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
    REMOVED,
    /** K2: the site is declared lost. A site that has logged this imports nothing more of it. */
    FENCED,
    /** K6: the lost site's stream has an agreed end, and a successor masters its records. */
    TAKEN_OVER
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
    int phaseAndFlag = input.get();
    int states = input.get();
    return new Member(
        incarnation,
        logId,
        revision,
        PHASES[phaseAndFlag & ~TAKEOVER_FLAG],
        DRAINS[states & ((1 << DRAIN_BITS) - 1)],
        RestorePhase.fromCode(states >> DRAIN_BITS),
        (phaseAndFlag & TAKEOVER_FLAG) == 0 ? TakeoverState.NONE : TakeoverState.read(input));
  }

  @SuppressWarnings("EnumOrdinal") // The order of each enum is part of the format.
  void write(ByteSink output) {
    output.putInt(incarnation).putLong(logId).putInt(revision);
    boolean hasTakeover = !takeover.equals(TakeoverState.NONE);
    output.putByte(phase.ordinal() | (hasTakeover ? TAKEOVER_FLAG : 0));
    output.putByte(restorePhase.getCode() << DRAIN_BITS | drain.ordinal());
    if (hasTakeover) {
      takeover.write(output);
    }
  }

  public boolean isKnown() {
    return logId != 0;
  }

  public boolean isServing() {
    return phase == Phase.SERVING;
  }

  /** Returns true from the command to drain the site until the command to undrain it. */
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
    return phase != Phase.REMOVED && !isDeclaredLost();
  }

  public boolean isDeclaredLost() {
    return phase == Phase.FENCED || phase == Phase.TAKEN_OVER;
  }

  /**
   * Returns true until the site first serves. Until then it has ordered and acknowledged no write.
   */
  public boolean isNew() {
    return incarnation == 0 && (phase == Phase.JOINING || phase == Phase.COPYING);
  }

  /** F8: returns true if all sites accept this log, which has all that the site has ordered. */
  public boolean isAdmitted() {
    return isServing() || phase == Phase.COPYING;
  }

  /** Returns true from the command to rebuild the site until it serves again. */
  public boolean isRecovering() {
    return phase == Phase.EXPORTING || phase == Phase.REBUILDING;
  }

  boolean isSettled() {
    return isServing()
        ? (drain == Drain.NONE || drain == Drain.FINISHED) && takeover.proposedSites().isEmpty()
        : phase == Phase.REMOVED || phase == Phase.TAKEN_OVER;
  }

  public boolean isSameIncarnation(Member other) {
    return incarnation == other.incarnation && logId == other.logId;
  }

  /**
   * Returns true if this entry replaces {@code known}. An entry of another log needs a later
   * incarnation, except that a fence also replaces a rebuild that was started at the same time.
   */
  public boolean supersedes(Member known) {
    if (isSameIncarnation(known)) {
      return revision > known.revision;
    }
    return isKnown()
        && (!known.isKnown()
            || incarnation > known.incarnation
            || (isDeclaredLost() && incarnation == known.incarnation));
  }

  /**
   * F12: returns true if another site knows more of this log than the log has. That site has the
   * entry {@code view} and the mutations up to {@code importedSequence}.
   */
  public boolean isRolledBack(long lastSequence, Member view, long importedSequence) {
    return isSameIncarnation(view)
        && view.isActive()
        && (view.revision > revision || (isServing() && importedSequence > lastSequence));
  }

  /** Returns the sequence that the incarnation starts from. Earlier ones have only lower ones. */
  public long getBaseSequence() {
    return getBaseSequence(incarnation);
  }

  static long getBaseSequence(int incarnation) {
    return (long) incarnation << INCARNATION_SHIFT;
  }

  /** Returns the incarnation of its origin that {@code sequence} belongs to. */
  public static int getIncarnationOf(long sequence) {
    return (int) (sequence >>> INCARNATION_SHIFT);
  }

  /** B11: returns a sequence above all that a removed or taken-over site has used. */
  public long getForcedRecoverySequence() {
    return isDeclaredLost() ? getFinalSequence() + 1 : getBaseSequence(incarnation + 1);
  }

  /** K5: returns the cursor with which the stream of a site that is declared lost ends. */
  public long getFinalSequence() {
    return getBaseSequence() + 1;
  }

  /** Returns the epoch as other sites see it: a new log counts its epochs from 1 again. */
  public long qualifyEpoch(long logEpoch) {
    return getBaseSequence() + logEpoch;
  }

  public Member withLogId(long newLogId) {
    return new Member(incarnation, newLogId, revision + 1, phase, drain, restorePhase, takeover);
  }

  public Member withPhase(Phase newPhase) {
    return new Member(incarnation, logId, revision + 1, newPhase, drain, restorePhase, takeover);
  }

  public Member withDrain(Drain newDrain) {
    return new Member(incarnation, logId, revision + 1, phase, newDrain, restorePhase, takeover);
  }

  public Member withRestorePhase(RestorePhase newRestorePhase) {
    return new Member(incarnation, logId, revision + 1, phase, drain, newRestorePhase, takeover);
  }

  public Member startRebuild(int newIncarnation) {
    Drain newDrain = isDrainOrdered() ? Drain.STARTED : Drain.NONE;
    return new Member(
        newIncarnation,
        logId,
        revision + 1,
        Phase.REBUILDING,
        newDrain,
        restorePhase,
        TakeoverState.NONE);
  }

  public Member withTakeover(TakeoverState newTakeover) {
    return new Member(incarnation, logId, revision + 1, phase, drain, restorePhase, newTakeover);
  }

  /** K2: returns the next incarnation, which has no log. {@code firstVersion} is the cluster's. */
  public Member createFence(long firstVersion) {
    long fencedFirstVersion = isDeclaredLost() ? takeover.fencedFirstVersion() : firstVersion;
    return new Member(
        incarnation + 1,
        FENCE_LOG_ID,
        0,
        Phase.FENCED,
        Drain.NONE,
        restorePhase,
        TakeoverState.ofLostSite(fencedFirstVersion, 0));
  }

  /**
   * Returns the entry that ends the takeover of this site. If the coordinator is lost too, another
   * site finishes the same takeover. The revision is derived from the cluster's {@code
   * firstVersion}, which has risen by then, so that the later result supersedes the earlier.
   */
  public Member finishTakeover(int successorSite, long firstVersion) {
    return new Member(
        incarnation,
        logId,
        (int) (firstVersion / Membership.VERSION_STEP),
        Phase.TAKEN_OVER,
        drain,
        restorePhase,
        TakeoverState.ofLostSite(takeover.fencedFirstVersion(), successorSite));
  }
}
