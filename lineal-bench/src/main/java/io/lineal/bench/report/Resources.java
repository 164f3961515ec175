package io.lineal.bench.report;

import io.lineal.bench.driver.ResourceSample;
import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/**
 * What the servers used during the measured period. A figure per record is per stored copy, at the
 * end. A figure per write is per commit, summed over all sites, and is 0 without commits.
 */
public record Resources(
    double storageCores,
    double queueCores,
    double proxyCores,
    long peakResidentBytes,
    long peakDiskBytes,
    long storageDiskBytes,
    long queueDiskBytes,
    long ramBytesPerRecord,
    long diskBytesPerRecord,
    long diskBytesPerWrite,
    long wanBytesPerWrite) {

  static Optional<Resources> summarizeObservations(
      List<Observation> observations, long storedCopyCount, double commitsPerSecond) {
    List<ResourceSample> samples =
        observations.stream().flatMap(observation -> observation.servers().stream()).toList();
    if (samples.isEmpty()) {
      return Optional.empty();
    }
    ResourceSample last = samples.getLast();
    return Optional.of(
        new Resources(
            computeRate(observations, ResourceSample::storageCpuSeconds),
            computeRate(observations, ResourceSample::queueCpuSeconds),
            computeRate(observations, ResourceSample::proxyCpuSeconds),
            samples.stream().mapToLong(ResourceSample::getResidentBytes).max().orElseThrow(),
            samples.stream().mapToLong(ResourceSample::getDiskBytes).max().orElseThrow(),
            last.storageDiskBytes(),
            last.queueDiskBytes(),
            computeQuotient((double) last.storageResidentBytes(), (double) storedCopyCount),
            computeQuotient((double) last.storageDiskBytes(), (double) storedCopyCount),
            computeQuotient(
                computeRate(observations, ResourceSample::diskWrittenBytes), commitsPerSecond),
            computeQuotient(
                computeRate(observations, ResourceSample::wanBytes), commitsPerSecond)));
  }

  private static double computeRate(
      List<Observation> observations, ToDoubleFunction<ResourceSample> total) {
    return observations.getLast().computeRate(observations.getFirst(), total).orElseThrow();
  }

  private static long computeQuotient(double dividend, double divisor) {
    return divisor == 0 ? 0 : Math.round(dividend / divisor);
  }
}
