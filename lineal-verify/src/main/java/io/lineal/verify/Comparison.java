package io.lineal.verify;

import io.lineal.protocol.Key;
import java.util.List;

/** The copies of one key at all replicas that answered. */
record Comparison(Key key, List<ReplicaDigest> copies) {
  boolean isEqual() {
    return copies.stream().allMatch(copy -> copy.digest().matches(copies.getFirst().digest()));
  }

  boolean hasConflict() {
    return copies.stream().anyMatch(copy -> copies.stream().anyMatch(copy::conflictsWith));
  }

  /**
   * Returns true if reading the key again could tell more: which replica is wrong or, without a
   * conflict, whether a version that only one replica had is right, or a missing record was purged.
   */
  boolean isInconclusive() {
    if (hasConflict()) {
      return findSuspects().isEmpty();
    }
    return copies.stream()
        .filter(copy -> copy.digest().version() != 0)
        .anyMatch(
            copy ->
                copies.stream().anyMatch(other -> other.mayHavePurged(copy))
                    ? !copy.digest().tombstone()
                    : countEqualCopies(copy) == 1);
  }

  /** Returns the replicas that conflict with a majority of equal copies, if there is one. */
  List<String> findSuspects() {
    return copies.stream()
        .filter(copy -> 2 * countEqualCopies(copy) > copies.size())
        .limit(1)
        .flatMap(majority -> copies.stream().filter(majority::conflictsWith))
        .map(copy -> copy.replica().getName())
        .toList();
  }

  private long countEqualCopies(ReplicaDigest copy) {
    return copies.stream().filter(other -> other.digest().matches(copy.digest())).count();
  }
}
