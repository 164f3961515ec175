package io.lineal.protocol;

/**
 * How fresh a read must be, from the lowest level to the highest. A minimum version (R3) can be
 * combined with any level.
 */
public enum ReadLevel {
  /** R1: a committed version, possibly stale, from any replica at the site. */
  ANY,
  /** R2: never older than an earlier {@code MONOTONIC} read or acknowledged write at the site. */
  MONOTONIC,
  /** R4: linearizable, answered by the record's master. */
  LATEST
}
