package io.lineal.verify;

import io.lineal.protocol.RecordDigest;
import java.util.List;

/**
 * One replica's copy of one key.
 *
 * @param cursor the replica's cursor, read before {@code digest}
 */
record Copy(Replica replica, List<Long> cursor, RecordDigest digest) {
  /** Returns true if lag cannot explain the difference between the two copies. */
  boolean conflictsWith(Copy other) {
    return digest.version() == other.digest.version()
        ? !digest.equals(other.digest)
        : hasSkipped(other.digest) || other.hasSkipped(digest);
  }

  /** Returns true if the replica had applied the mutation of {@code later}, yet is older. */
  private boolean hasSkipped(RecordDigest later) {
    boolean isValidOrigin = later.origin() >= 0 && later.origin() < cursor.size();
    return digest.version() < later.version()
        && (!isValidOrigin || cursor.get(later.origin()) >= later.sequence());
  }
}
