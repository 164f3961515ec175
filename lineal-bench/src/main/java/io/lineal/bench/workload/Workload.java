package io.lineal.bench.workload;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The traffic of a benchmark, apart from its rate. docs/benchmark.md describes each key.
 *
 * @param operations the share of every operation type; the shares sum to 1
 */
public record Workload(
    String name,
    long seed,
    int recordCount,
    int durationSeconds,
    int warmupSeconds,
    Burst burst,
    RecordShape record,
    Keys keys,
    Sites sites,
    Map<OperationType, Double> operations,
    Sizes sizes) {

  public static final int MAX_RECORD_COUNT = 1_000_000_000;
  public static final int MAX_SECONDS = 7 * 24 * 3600;

  /** The {@code [burst]} table: a part of the measured period at a multiple of the rate. */
  public record Burst(int factor, int startSeconds, int durationSeconds) {}

  /** The {@code [record]} table. */
  public record RecordShape(
      int sizeBytes, double sizeSigma, int fieldCount, double randomFraction) {}

  /** The {@code [keys]} table. */
  public record Keys(
      double zipfExponent,
      double writeZipfExponent,
      double missingFraction,
      double hotSetShiftSeconds) {}

  /** The {@code [sites]} table. The weights sum to 1. */
  public record Sites(
      List<Double> weights,
      double remoteReadFraction,
      double remoteWriteFraction,
      double relocationsPerSecond) {}

  /** The {@code [sizes]} table. */
  public record Sizes(int updateFieldCount, int multiReadKeyCount) {}

  /** A long run is judged window by window, so it waits until the JVMs have finished compiling. */
  static int computeDefaultWarmupSeconds(int durationSeconds) {
    return Math.clamp(durationSeconds / 8, 20, 75);
  }

  public int getSiteCount() {
    return sites.weights().size();
  }

  public double getShare(OperationType type) {
    return operations.getOrDefault(type, 0.0);
  }

  public double getWriteShare() {
    return operations.keySet().stream()
        .filter(OperationType::isWrite)
        .mapToDouble(this::getShare)
        .sum();
  }

  public Workload withSeed(long value) {
    return copyWith(value, recordCount, durationSeconds, warmupSeconds);
  }

  public Workload withRecordCount(int value) {
    return copyWith(seed, value, durationSeconds, warmupSeconds);
  }

  /** A warm-up of the default length follows the duration. */
  public Workload withDurationSeconds(int value) {
    boolean isDefault = warmupSeconds == computeDefaultWarmupSeconds(durationSeconds);
    return copyWith(
        seed, recordCount, value, isDefault ? computeDefaultWarmupSeconds(value) : warmupSeconds);
  }

  public Workload withWarmupSeconds(int value) {
    return copyWith(seed, recordCount, durationSeconds, value);
  }

  /** Drops the last sites or repeats the last one's weight. The result has a name of its own. */
  public Workload withSiteCount(int siteCount) {
    if (siteCount == getSiteCount()) {
      return this;
    }
    double[] weights =
        IntStream.range(0, siteCount)
            .mapToDouble(site -> sites.weights().get(Math.min(site, getSiteCount() - 1)))
            .toArray();
    double sum = Arrays.stream(weights).sum();
    Sites newSites =
        new Sites(
            Arrays.stream(weights).mapToObj(weight -> weight / sum).toList(),
            sites.remoteReadFraction(),
            sites.remoteWriteFraction(),
            sites.relocationsPerSecond());
    return new Workload(
        name + "-" + siteCount + "-sites",
        seed,
        recordCount,
        durationSeconds,
        warmupSeconds,
        burst,
        record,
        keys,
        newSites,
        operations,
        sizes);
  }

  private Workload copyWith(long newSeed, int newRecordCount, int newDuration, int newWarmup) {
    return new Workload(
        name,
        newSeed,
        newRecordCount,
        newDuration,
        newWarmup,
        burst,
        record,
        keys,
        sites,
        operations,
        sizes);
  }
}
