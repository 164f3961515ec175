package io.lineal.bench.workload;

/** Stateless pseudo-random numbers, so that any thread can compute any element of a sequence. */
public final class Hashes {
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  private Hashes() {}

  /** Returns element {@code index} of the SplitMix64 sequence that starts at {@code seed}. */
  public static long computeHash(long seed, long index) {
    long bits = seed + (index + 1) * GOLDEN_RATIO;
    bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }

  /** Maps the low 32 bits of {@code random} uniformly to the range from 0 to {@code bound - 1}. */
  public static int scaleToBound(long random, int bound) {
    return (int) (((random & 0xffffffffL) * bound) >>> 32);
  }
}
