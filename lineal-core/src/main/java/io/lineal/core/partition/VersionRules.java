package io.lineal.core.partition;

import io.lineal.core.format.Change;
import io.lineal.core.format.LostRange;
import io.lineal.core.format.Membership;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.Sweep;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** X5, S2: decides from the versions what a committed change does to its record. */
final class VersionRules {
  private static final Logger LOGGER = LoggerFactory.getLogger(VersionRules.class);

  private final ReplicaRuntime runtime;
  private final Records records;
  private final PartitionState state;
  private final SequenceVector cursor;

  enum Decision {
    APPLY,
    /** The record is ahead of the change (C4, S2, S6), or must be kept in spite of it. */
    SKIP,
    /** The change is a delta whose base this replica lacks, so the record needs a repair. */
    MARK_DAMAGED
  }

  /** {@code cursor} is that of {@code state}, which advances within an entry. */
  VersionRules(
      ReplicaRuntime runtime, Records records, PartitionState state, SequenceVector cursor) {
    this.runtime = runtime;
    this.records = records;
    this.state = state;
    this.cursor = cursor;
  }

  /**
   * Decides on a change of the log, before the cursor passes it.
   *
   * @param isInSequence true for the next mutation of its origin
   */
  Decision decideLogged(Change change, Key key, long handle, boolean isInSequence) {
    long currentVersion = records.getVersion(handle);
    if (change.getVersion() == currentVersion + 1
        || followsAlteredVersion(change, key, handle, currentVersion)) {
      return Decision.APPLY;
    }
    if (isInSequence && hasVersionGap(change, currentVersion)) {
      return decideGap(change, key, handle, currentVersion);
    }
    return change.getVersion() > currentVersion || isReissue(change, handle)
        ? Decision.APPLY
        : Decision.SKIP;
  }

  private Decision decideGap(Change mutation, Key key, long handle, long currentVersion) {
    if (isSuperseded(mutation, handle)) {
      return Decision.SKIP;
    }
    boolean isKept = contradictsMaster(mutation, handle);
    reportContradiction(mutation, key, currentVersion, isKept);
    if (isKept) {
      return Decision.SKIP;
    }
    return mutation.getKind() == Change.Kind.DELTA ? Decision.MARK_DAMAGED : Decision.APPLY;
  }

  /** B7, C4: decides on a change ahead of the progress. A delta with no base is skipped. */
  Decision decideAhead(Change change, Key key, long handle) {
    long currentVersion = records.getVersion(handle);
    if (followsAlteredVersion(change, key, handle, currentVersion)) {
      return Decision.APPLY;
    }
    long gain = change.getVersion() - currentVersion;
    return (gain < 1 && !isReissue(change, handle))
            || isPurgedCopy(change, handle)
            || (gain > 1 && change.getKind() == Change.Kind.DELTA)
        ? Decision.SKIP
        : Decision.APPLY;
  }

  /**
   * X3: returns true if the record is the one on which the master ordered {@code change}, although
   * the two versions do not fit. Bad memory has then altered one of them. The change applies,
   * because a refusal would stop a healthy replica, or drop an acknowledged write.
   */
  private boolean followsAlteredVersion(Change change, Key key, long handle, long currentVersion) {
    if (change.getVersion() == currentVersion + 1
        || !change.isMutation()
        || Records.isAbsent(handle)
        || change.getAfterSequence() == 0
        || LostRange.mayBeReissue(change.getAfterSequence())
        || (change.getVersion() > currentVersion && !hasVersionGap(change, currentVersion))) {
      return false;
    }
    byte[] header = records.peekHeader(handle);
    if (Sweep.isMarker(header)
        || RecordFormat.getOrigin(header, 0) != change.getAfterOrigin()
        || RecordFormat.getSequence(header, 0) != change.getAfterSequence()) {
      return false;
    }
    LOGGER.error(
        "Partition {}: site {} wrote version {} after a record in slot {} that has version {} here."
            + " One of the two replicas has altered it; run 'lineal verify'",
        runtime.settings().partition(),
        change.getOrigin(),
        change.getVersion(),
        key.getSlot(),
        currentVersion);
    return true;
  }

  /** G5: returns true for a delayed copy of a record whose tombstone this replica has removed. */
  boolean isPurgedCopy(Change change, long handle) {
    return Records.isAbsent(handle)
        && !state.getPurge().needsSweep(cursor)
        && state.getPurge().completed().horizon().covers(change.getOrigin(), change.getSequence());
  }

  /** F8: returns true if {@code change} is the stored version with a later sequence. */
  private boolean isReissue(Change change, long handle) {
    byte[] header = records.peekHeader(handle);
    return change.getVersion() == RecordFormat.getVersion(header, 0)
        && change.getSequence() > RecordFormat.getSequence(header, 0);
  }

  private boolean hasVersionGap(Change mutation, long currentVersion) {
    return mutation.getVersion() > currentVersion + 1 && !maySkipVersions(mutation, currentVersion);
  }

  /**
   * Returns true if the record below a version gap has a later mutation of the same site. A replay
   * finds that after {@link #followsAlteredVersion} has lowered the record's version.
   */
  private boolean isSuperseded(Change mutation, long handle) {
    byte[] header = records.peekHeader(handle);
    long sequence = RecordFormat.getSequence(header, 0);
    return !Records.isAbsent(handle)
        && !Sweep.isMarker(header)
        && RecordFormat.getOrigin(header, 0) == mutation.getOrigin()
        && !LostRange.mayBeReissue(sequence)
        && sequence > mutation.getSequence();
  }

  /**
   * X5: returns true if {@code mutation} is another site's, although this site masters the record.
   * No other site may have its last writes, so it must be kept.
   */
  private boolean contradictsMaster(Change mutation, long handle) {
    byte[] header = records.peekHeader(handle);
    return mutation.getOrigin() != runtime.getSite()
        && !Records.isAbsent(handle)
        && !RecordFormat.isDamaged(header, 0)
        && state.mastersSite(RecordFormat.getMasterSite(header, 0));
  }

  private void reportContradiction(Change mutation, Key key, long currentVersion, boolean isKept) {
    runtime.metrics().versionGaps++;
    LOGGER.error(
        "Partition {}: mutation {} of site {} has version {}, but its record in slot {} has version"
            + " {}. This replica {}; run 'lineal verify'",
        runtime.settings().partition(),
        mutation.getSequence(),
        mutation.getOrigin(),
        mutation.getVersion(),
        key.getSlot(),
        currentVersion,
        isKept ? "keeps the record, which its site masters" : "takes the mutation's version");
  }

  /**
   * G1, K7: an insert has any version, and an inherited record skips whole steps. A successor's
   * incomplete replica may also lack the version that it has inherited.
   */
  private boolean maySkipVersions(Change mutation, long currentVersion) {
    return mutation.getKind() == Change.Kind.IMAGE
        && (mutation.getAfterSequence() == 0
            || (mutation.getVersion() - currentVersion) % Membership.VERSION_STEP == 1
            || (!state.getMembership().lostRanges().isEmpty()
                && !cursor.covers(mutation.getAfterOrigin(), mutation.getAfterSequence())));
  }
}
