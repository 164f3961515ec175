package io.lineal.bench.workload;

import java.math.BigInteger;

/** A pseudo-random permutation from popularity ranks to users. Each hot-set shift draws another. */
public final class Ranking {
  private final int userCount;
  private final long multiplier;
  private final long offset;

  public Ranking(Workload workload, long shiftCount) {
    userCount = workload.recordCount();
    long random = Hashes.computeHash(~workload.seed(), shiftCount);
    offset = Hashes.scaleToBound(random, userCount);
    long candidate = Hashes.scaleToBound(random >>> 32, userCount);
    while (!BigInteger.valueOf(candidate)
        .gcd(BigInteger.valueOf(userCount))
        .equals(BigInteger.ONE)) {
      candidate++;
    }
    multiplier = candidate;
  }

  public int getUser(int rank) {
    return (int) ((rank * multiplier + offset) % userCount);
  }
}
