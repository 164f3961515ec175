package io.lineal.bench.report;

import io.lineal.bench.generator.Counter;
import io.lineal.bench.verify.Audit;
import io.lineal.bench.verify.Violations.Violation;
import io.lineal.bench.workload.Workload;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of a run. The JSON report has the same names in snake case; docs/benchmark.md
 * describes them. Resource figures are null if the servers run on other machines.
 */
public record Report(
    boolean passed,
    long violationCount,
    double goodOpsPerSecond,
    @Nullable Double serverCores,
    @Nullable Double goodOpsPerServerCore,
    @Nullable Double stolenCpuFraction,
    boolean disturbed,
    List<String> settingDifferences,
    Map<String, Latency> latencyMs,
    List<Map<String, Double>> p99MsBySite,
    List<String> failedLimits,
    double offeredOpsPerSecond,
    Map<String, Long> counts,
    Map<String, Long> errorsByCause,
    long failoverCount,
    GeneratorUse generator,
    @Nullable Resources resources,
    @Nullable StorageUse storage,
    MemoryUse memory,
    Flatness flatness,
    Audit.Summary audit,
    List<Violation> violations,
    List<Window> windows,
    Workload workload) {

  public long getCount(Counter counter) {
    return counts.getOrDefault(counter.getKey(), 0L);
  }

  /**
   * One latency class, in milliseconds.
   *
   * @param excessOver the WAN delay that was subtracted, or an empty string
   */
  public record Latency(
      long count,
      double p50,
      double p99,
      double p999,
      double max,
      double p99Limit,
      String excessOver) {}

  /** The benchmark's own process, the clients included. */
  public record GeneratorUse(double cores, int threadCount, int exclusiveConnectionCount) {}

  /** The figures of ten seconds of the schedule, or of the remainder at its end. */
  public record Window(
      int startSecond,
      double goodOpsPerSecond,
      long errorCount,
      Map<String, Double> p99Ms,
      @Nullable Double serverCores,
      @Nullable Long residentBytes,
      @Nullable Long diskBytes,
      List<String> failedLimits) {}
}
