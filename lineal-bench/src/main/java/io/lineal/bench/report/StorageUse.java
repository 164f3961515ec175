package io.lineal.bench.report;

import io.lineal.bench.driver.StorageSample;
import io.lineal.core.StoreStatistics;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The cost of all stores. Counts are per good operation of the measured period, and sizes are those
 * at its end. A ratio is 0 if its divisor is.
 *
 * @param deviceReadsPerOperation null if the servers run on other machines
 * @param storeReadsPerOperation includes the reads of cleaning and scans
 */
public record StorageUse(
    @Nullable Double deviceReadsPerOperation,
    double storeReadsPerOperation,
    double missesPerOperation,
    double indexBytesPerRecord,
    double diskBytesPerLiveByte) {

  static StorageUse compareSamples(StorageSample start, StorageSample end, long operationCount) {
    Double deviceReads =
        end.deviceReadCount().isEmpty()
            ? null
            : computeRatio(
                end.deviceReadCount().orElseThrow() - start.deviceReadCount().orElseThrow(),
                operationCount);
    return new StorageUse(
        deviceReads,
        computeRatio(sumIncreases(start, end, StoreStatistics::diskReadCount), operationCount),
        computeRatio(sumIncreases(start, end, StoreStatistics::missCount), operationCount),
        computeRatio(
            sumValues(end, StoreStatistics::indexBytes),
            sumValues(end, StoreStatistics::recordCount)),
        computeRatio(
            sumValues(end, StoreStatistics::diskBytes),
            sumValues(end, StoreStatistics::liveBytes)));
  }

  /** The counter of a replica that is new or has restarted began at 0. */
  private static long sumIncreases(
      StorageSample start, StorageSample end, ToLongFunction<StoreStatistics> counter) {
    long sum = 0;
    for (Map.Entry<String, StoreStatistics> store : end.stores().entrySet()) {
      StoreStatistics earlier = start.stores().get(store.getKey());
      long startValue = earlier == null ? 0 : counter.applyAsLong(earlier);
      long endValue = counter.applyAsLong(store.getValue());
      sum += endValue < startValue ? endValue : endValue - startValue;
    }
    return sum;
  }

  private static long sumValues(StorageSample sample, ToLongFunction<StoreStatistics> value) {
    return sample.stores().values().stream().mapToLong(value).sum();
  }

  private static double computeRatio(long dividend, long divisor) {
    return divisor == 0 ? 0 : (double) dividend / divisor;
  }
}
