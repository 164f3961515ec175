package io.lineal.protocol;

/**
 * Each cluster has a generation, which owns a range of versions. A backup is restored into a later
 * generation, so a version that a client got from the old cluster matches nothing in the new one.
 */
public final class Generations {
  /** Keeps versions below 2^53, which every JSON parser reads exactly. */
  public static final int MAX_GENERATION = 9000;

  public static final long VERSIONS_PER_GENERATION = 1_000_000_000_000L;

  private Generations() {}

  /** Returns the number above which the versions of {@code generation} start. */
  public static long getVersionBase(int generation) {
    return generation * VERSIONS_PER_GENERATION;
  }
}
