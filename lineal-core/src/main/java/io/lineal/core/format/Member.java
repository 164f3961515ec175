package io.lineal.core.format;

import java.nio.ByteBuffer;

/**
 * One site's entry in a {@link Membership}. Only that site changes it.
 *
 * @param incarnation F8: the number of times that a rebuild of the site was ordered
 * @param logId a random number that identifies the site's log, or 0 if the site is not known yet
 * @param revision raised by each change, so that the newer of two entries is known
 */
public record Member(int incarnation, long logId, int revision, Phase phase, boolean drained) {
  static final Member UNKNOWN = new Member(0, 0, 0, Phase.JOINING, false);

  private static final int INCARNATION_SHIFT = 48;
  private static final Phase[] PHASES = Phase.values();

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
    RETIRED
  }

  static Member read(ByteBuffer input) {
    return new Member(
        input.getInt(), input.getLong(), input.getInt(), PHASES[input.get()], input.get() != 0);
  }

  @SuppressWarnings("EnumOrdinal") // The order of Phase is part of the format.
  void write(ByteSink output) {
    output.putInt(incarnation).putLong(logId).putInt(revision);
    output.putByte(phase.ordinal()).putBoolean(drained);
  }

  public boolean isKnown() {
    return logId != 0;
  }

  public boolean isServing() {
    return phase == Phase.SERVING;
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
    return new Member(incarnation, newLogId, revision + 1, phase, drained);
  }

  public Member withPhase(Phase newPhase) {
    return new Member(incarnation, logId, revision + 1, newPhase, drained);
  }

  public Member withDrained(boolean newDrained) {
    return new Member(incarnation, logId, revision + 1, phase, newDrained);
  }

  public Member startRebuild(int newIncarnation) {
    return new Member(newIncarnation, logId, revision + 1, Phase.REBUILDING, drained);
  }
}
