package io.lineal.bench.report;

import io.lineal.bench.driver.NodeMemory;
import io.lineal.bench.driver.ResourceSample;
import io.lineal.bench.driver.StorageSample;
import io.lineal.bench.generator.Counter;
import io.lineal.bench.generator.LatencyClass;
import io.lineal.bench.generator.Tally;
import io.lineal.bench.report.Report.GeneratorUse;
import io.lineal.bench.report.Report.Latency;
import io.lineal.bench.report.Report.Window;
import io.lineal.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Accumulates the measured seconds of a run into windows, and builds the report. */
public final class RunRecord {
  public static final int WINDOW_SECONDS = 10;
  private static final double MAX_UNDISTURBED_STOLEN_FRACTION = 0.01;

  private final Workload workload;
  private final double rate;
  private final List<String> settingDifferences;
  private final OptionalLong memoryCapBytes;
  private final Tally total = new Tally();
  private final Map<Integer, Tally> siteTotals = new TreeMap<>();
  private final List<Window> windows = new ArrayList<>();
  private final List<Observation> observations = new ArrayList<>();
  private final List<StorageSample> storageSamples = new ArrayList<>();
  private final Map<String, NodeMemory> peakMemory = new TreeMap<>();
  private Tally windowTally = new Tally();
  private int secondCount;

  public RunRecord(Workload workload, double rate) {
    this(workload, rate, List.of(), OptionalLong.empty());
  }

  public RunRecord(
      Workload workload,
      double rate,
      List<String> settingDifferences,
      OptionalLong memoryCapBytes) {
    this.workload = workload;
    this.rate = rate;
    this.settingDifferences = settingDifferences;
    this.memoryCapBytes = memoryCapBytes;
  }

  /** Adds the observation at the start of the measured period, or at the end of its next second. */
  public void addObservation(Observation observation) {
    observations.add(observation);
  }

  /** Adds the sample at the start of the measured period, and then the one at its end. */
  public void addStorageSample(StorageSample sample) {
    storageSamples.add(sample);
  }

  public void addNodeMemory(Map<String, NodeMemory> nodes) {
    BinaryOperator<NodeMemory> chooseLarger =
        BinaryOperator.maxBy(Comparator.comparingLong(NodeMemory::getTotalBytes));
    nodes.forEach((name, memory) -> peakMemory.merge(name, memory, chooseLarger));
  }

  /** Adds the next measured second, after its observation if the run has observations. */
  public void addSecond(Tally tally) {
    total.addTally(tally);
    windowTally.addTally(tally);
    secondCount++;
    if (secondCount % WINDOW_SECONDS == 0 || secondCount == workload.durationSeconds()) {
      windows.add(createWindow(windows.size() * WINDOW_SECONDS));
      windowTally = new Tally();
    }
  }

  /** Adds the part of a measured second that {@code site} sent. */
  public void addSiteTally(int site, Tally tally) {
    siteTotals.computeIfAbsent(site, _ -> new Tally()).addTally(tally);
  }

  public double computeGeneratorCores() {
    return observations.getLast().computeGeneratorCores(observations.getFirst());
  }

  public Report createReport(GeneratorUse generator, Findings findings) {
    double recordGrowth = (double) total.getCount(Counter.NEW_KEYS) / workload.recordCount();
    Flatness flatness = Flatness.compareWindows(windows, secondCount, recordGrowth);
    List<String> failedLimits = LimitRules.checkRun(total, windows);
    failedLimits.addAll(flatness.findFailedLimits());
    failedLimits.addAll(findings.failures());
    MemoryUse memory =
        new MemoryUse(peakMemory, memoryCapBytes.isPresent() ? memoryCapBytes.orElseThrow() : null);
    failedLimits.addAll(memory.findFailedLimits());
    Double stolenFraction = computeStolenFraction();
    double goodRate = computeRate(Counter.GOOD_OPERATIONS);
    Optional<Double> serverCores = computeServerCores(observations);
    return new Report(
        failedLimits.isEmpty() && findings.violationCount() == 0,
        findings.violationCount(),
        goodRate,
        serverCores.orElse(null),
        serverCores.map(cores -> goodRate / cores).orElse(null),
        stolenFraction,
        stolenFraction != null && stolenFraction > MAX_UNDISTURBED_STOLEN_FRACTION,
        settingDifferences,
        mapClasses(this::summarizeLatency),
        siteTotals.values().stream().map(RunRecord::computeP99s).toList(),
        failedLimits,
        rate,
        getCounts(),
        total.getErrorCountsByCause(),
        findings.failoverCount(),
        generator,
        Resources.summarizeObservations(
                observations, findings.audit().storedCopyCount(), computeRate(Counter.COMMITS))
            .orElse(null),
        summarizeStorage(),
        memory,
        flatness,
        findings.audit(),
        findings.violations(),
        windows,
        workload);
  }

  private @Nullable Double computeStolenFraction() {
    if (observations.isEmpty()) {
      return null;
    }
    CpuTicks start = observations.getFirst().machineTicks();
    return observations.getLast().machineTicks().computeStolenFraction(start);
  }

  private @Nullable StorageUse summarizeStorage() {
    return storageSamples.isEmpty()
        ? null
        : StorageUse.compareSamples(
            storageSamples.getFirst(),
            storageSamples.getLast(),
            total.getCount(Counter.GOOD_OPERATIONS));
  }

  private Window createWindow(int startSecond) {
    List<Observation> period =
        observations.isEmpty() ? List.of() : observations.subList(startSecond, secondCount + 1);
    return new Window(
        startSecond,
        (double) windowTally.getCount(Counter.GOOD_OPERATIONS) / (secondCount - startSecond),
        windowTally.getCount(Counter.ERRORS),
        computeP99s(windowTally),
        computeServerCores(period).orElse(null),
        findPeak(period, ResourceSample::getResidentBytes),
        findPeak(period, ResourceSample::getDiskBytes),
        LimitRules.checkPeriod(windowTally));
  }

  private static Map<String, Double> computeP99s(Tally tally) {
    return mapClasses(latencyClass -> tally.getPercentileMillis(latencyClass, 99));
  }

  private Latency summarizeLatency(LatencyClass latencyClass) {
    return new Latency(
        total.getCount(latencyClass),
        total.getPercentileMillis(latencyClass, 50),
        total.getPercentileMillis(latencyClass, 99),
        total.getPercentileMillis(latencyClass, 99.9),
        total.getPercentileMillis(latencyClass, 100),
        latencyClass.getP99LimitMillis(),
        latencyClass.getAllowance());
  }

  private double computeRate(Counter counter) {
    return (double) total.getCount(counter) / secondCount;
  }

  private Map<String, Long> getCounts() {
    Map<String, Long> counts = new LinkedHashMap<>();
    for (Counter counter : Counter.values()) {
      counts.put(counter.getKey(), total.getCount(counter));
    }
    return counts;
  }

  private static <T> Map<String, T> mapClasses(Function<LatencyClass, T> summary) {
    Map<String, T> summaries = new LinkedHashMap<>();
    for (LatencyClass latencyClass : LatencyClass.values()) {
      summaries.put(latencyClass.getKey(), summary.apply(latencyClass));
    }
    return summaries;
  }

  private static Optional<Double> computeServerCores(List<Observation> period) {
    return period.isEmpty()
        ? Optional.empty()
        : period.getLast().computeServerCores(period.getFirst());
  }

  private static @Nullable Long findPeak(
      List<Observation> period, ToLongFunction<ResourceSample> bytes) {
    return period.stream()
        .flatMap(observation -> observation.servers().stream())
        .map(bytes::applyAsLong)
        .max(Long::compare)
        .orElse(null);
  }
}
