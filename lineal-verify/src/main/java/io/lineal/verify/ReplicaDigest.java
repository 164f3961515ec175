package io.lineal.verify;

import io.lineal.protocol.RecordDigest;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One replica's copy of one key.
 *
 * @param cursor the replica's cursor, read before {@code digest}
 * @param purgeHorizon the replica's purge horizon, read after {@code digest} if the key is absent
 */
record ReplicaDigest(
    ComparedReplica replica, List<Long> cursor, List<Long> purgeHorizon, RecordDigest digest) {
  /** F8: the sequences of a site's incarnation n start at n times this. */
  static final long SEQUENCES_PER_INCARNATION = 1L << 48;

  /** Returns true if lag cannot explain the difference between the two copies. */
  boolean conflictsWith(ReplicaDigest other) {
    if (awaitsRebuildKnownTo(other)
        || other.awaitsRebuildKnownTo(this)
        || mayHavePurged(other)
        || other.mayHavePurged(this)) {
      return false;
    }
    return digest.version() == other.digest.version()
        ? !digest.matches(other.digest)
        : hasSkipped(other) || other.hasSkipped(this);
  }

  /**
   * Returns true if a purge explains that this replica lacks the key: {@code other} is a tombstone
   * below the horizon, or a record whose delete its replica had possibly not applied.
   */
  boolean mayHavePurged(ReplicaDigest other) {
    int origin = other.digest.origin();
    return digest.version() == 0
        && other.digest.version() != 0
        && origin >= 0
        && origin < purgeHorizon.size()
        && other.digest.sequence() <= purgeHorizon.get(origin)
        && (other.digest.tombstone()
            || IntStream.range(0, purgeHorizon.size())
                .anyMatch(site -> other.getSequence(site) < purgeHorizon.get(site)));
  }

  /**
   * F8: returns true if the record's origin has been rebuilt, and only {@code other} has the
   * result. The rebuild may have removed the record, or reissued its version with another sequence.
   */
  private boolean awaitsRebuildKnownTo(ReplicaDigest other) {
    int origin = digest.origin();
    if (digest.version() == 0 || !isValidOrigin(origin)) {
      return false;
    }
    // A reissue can be newer than the cursor, which was read first.
    boolean isReissue =
        other.digest.origin() == origin && other.digest.sequence() % SEQUENCES_PER_INCARNATION == 0;
    long otherSequence =
        Math.max(other.getSequence(origin), isReissue ? other.digest.sequence() : 0);
    return otherSequence / SEQUENCES_PER_INCARNATION
        > getSequence(origin) / SEQUENCES_PER_INCARNATION;
  }

  private boolean isValidOrigin(int origin) {
    return origin >= 0 && origin < cursor.size();
  }

  /** The cursor ends before a site that was added after it was read. */
  private long getSequence(int origin) {
    return origin < cursor.size() ? cursor.get(origin) : 0;
  }

  /** Returns true if the replica had applied the mutation of {@code later}, yet is older. */
  private boolean hasSkipped(ReplicaDigest later) {
    int origin = later.digest.origin();
    return digest.version() < later.digest.version()
        && (!later.isValidOrigin(origin) || getSequence(origin) >= later.digest.sequence());
  }
}
