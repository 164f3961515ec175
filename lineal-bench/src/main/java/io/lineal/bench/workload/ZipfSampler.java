package io.lineal.bench.workload;

import java.util.ArrayList;
import java.util.List;

/**
 * Samples ranks with probability proportional to {@code (rank + 1)^-exponent}, in constant time and
 * for any exponent from 0 up.
 *
 * <p>Consecutive ranks share a bucket, within which they are equally likely. The first 256 ranks
 * have a bucket each; the probability of a later rank is within {@code exponent / 256} of exact.
 * The tables therefore stay in the CPU cache at any record count.
 */
final class ZipfSampler {
  private static final int RANKS_PER_BUCKET_WIDTH = 128;

  private final int[] firstRanks;
  private final AliasTable buckets;
  private final double topProbability;

  ZipfSampler(int rankCount, double exponent) {
    List<Integer> boundaries = new ArrayList<>(List.of(0));
    List<Double> weights = new ArrayList<>();
    int first = 0;
    while (first < rankCount) {
      int width = Math.clamp(first / RANKS_PER_BUCKET_WIDTH, 1, rankCount - first);
      weights.add(width * Math.pow(first + (width + 1) / 2.0, -exponent));
      first += width;
      boundaries.add(first);
    }
    firstRanks = boundaries.stream().mapToInt(Integer::intValue).toArray();
    buckets = new AliasTable(weights);
    topProbability = 1 / weights.stream().mapToDouble(Double::doubleValue).sum();
  }

  int drawRank(long random) {
    int bucket = buckets.drawIndex(random);
    int first = firstRanks[bucket];
    return first + Hashes.scaleToBound(random, firstRanks[bucket + 1] - first);
  }

  /** Returns the probability of rank 0. */
  double getTopProbability() {
    return topProbability;
  }
}
