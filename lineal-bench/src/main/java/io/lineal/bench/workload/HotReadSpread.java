package io.lineal.bench.workload;

import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Divides the reads of the hottest keys among several shares. The hottest key keeps its part of the
 * traffic at any cluster size, so the one connection from its generator would otherwise limit the
 * run (journal/distributed-benchmark.md). Immutable.
 */
final class HotReadSpread {
  /** One key adds at most an eighth of the mean share's traffic to a share. */
  private static final int PARTS_PER_SHARE = 8;

  private final Share share;

  /**
   * By rank, the index of the first part of its reads, followed by the total. Parts are assigned to
   * the shares round-robin.
   */
  private final int[] firstParts;

  HotReadSpread(Workload workload, Share share) {
    this.share = share;
    double exponent = workload.keys().zipfExponent();
    double topProbability = new ZipfSampler(workload.recordCount(), exponent).getTopProbability();
    int[] partCounts =
        IntStream.range(0, workload.recordCount())
            .mapToDouble(rank -> topProbability * Math.pow(rank + 1, -exponent))
            .mapToInt(probability -> (int) Math.ceil(probability * share.count() * PARTS_PER_SHARE))
            .map(partCount -> Math.min(partCount, share.count()))
            .takeWhile(partCount -> partCount > 1)
            .toArray();
    firstParts = new int[partCounts.length + 1];
    for (int rank = 0; rank < partCounts.length; rank++) {
      firstParts[rank + 1] = firstParts[rank] + partCounts[rank];
    }
  }

  /** Returns the users whose reads are spread at some time of the run. */
  IntStream streamUsers(Workload workload) {
    double shiftSeconds = workload.keys().hotSetShiftSeconds();
    double steadySeconds =
        workload.warmupSeconds()
            + workload.durationSeconds()
            + (workload.burst().factor() - 1.0) * workload.burst().durationSeconds();
    int rankCount = firstParts.length - 1;
    return LongStream.rangeClosed(
            0, shiftSeconds == 0 || rankCount == 0 ? 0 : (long) (steadySeconds / shiftSeconds) + 1)
        .mapToObj(shiftCount -> new Ranking(workload, shiftCount))
        .flatMapToInt(ranking -> IntStream.range(0, rankCount).map(ranking::getUser));
  }

  /**
   * Writes and {@code LATEST} reads need the acknowledgements that only the key's own generator has
   * seen.
   */
  boolean isSpread(int rank, OperationType type) {
    return rank < firstParts.length - 1
        && (type == OperationType.READ_ANY
            || type == OperationType.READ_MONOTONIC
            || type == OperationType.READ_SESSION);
  }

  /** Returns true if this share sends the read of {@code rank} that {@code random} identifies. */
  boolean isSentByShare(int rank, long random) {
    int partCount = firstParts[rank + 1] - firstParts[rank];
    int part = firstParts[rank] + Hashes.scaleToBound(random, partCount);
    return part % share.count() == share.number() - 1;
  }
}
