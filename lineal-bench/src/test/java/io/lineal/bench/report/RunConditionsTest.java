package io.lineal.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.admin.Json;
import io.lineal.bench.driver.NodeMemory;
import io.lineal.bench.driver.StorageSample;
import io.lineal.bench.generator.LatencyClass;
import io.lineal.bench.generator.Tally;
import io.lineal.bench.verify.Audit;
import io.lineal.bench.workload.WorkloadFile;
import io.lineal.core.StoreStatistics;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** The report's stolen CPU time, store counters, memory cap and settings. */
class RunConditionsTest {
  private static final int OPERATION_COUNT = 100;
  private static final long MIB = 1 << 20;

  @Test
  void totalCpuTimeExcludesGuestColumns() {
    assertThat(CpuTicks.parseLine("cpu  1 2 3 4 5 6 7 8 100 200")).isEqualTo(new CpuTicks(36, 8));
  }

  @Test
  void runIsDisturbedAboveOnePercentAndStillPasses() throws IOException {
    assertThat(createReport(createRecord(10, OptionalLong.empty())).disturbed()).isFalse();

    Report report = createReport(createRecord(11, OptionalLong.empty()));

    assertThat(report.passed()).isTrue();
    assertThat(TextReport.format(report)).contains("1.10% of CPU time stolen: DISTURBED");
    assertThat(Json.format(report)).containsPattern("\"disturbed\" ?: ?true");
  }

  @Test
  void textReportStatesSettingsBelowTheRate() throws IOException {
    assertThat(TextReport.format(createReport(createRecord(0, OptionalLong.empty()))))
        .contains("good operations/s\nUnlike production: no TLS, pinned threads\n");
  }

  @Test
  void storeReadsCountRestartedReplicaFromZero() throws IOException {
    RunRecord record = createRecord(0, OptionalLong.empty());
    record.addStorageSample(createSample(1000, 500, 7000));
    record.addStorageSample(createSample(1030, 20, 7060));

    Report report = createReport(record);

    assertThat(report.storage()).isEqualTo(new StorageUse(0.6, 1.0, 0.5, 35, 1.5));
    assertThat(TextReport.format(report)).contains("0.600 at the block device", "35.0 index bytes");
  }

  @Test
  void capFailsOnlyTheNodeWhosePeakWithPageCacheExceedsIt() throws IOException {
    RunRecord record = createRecord(0, OptionalLong.of(100 * MIB));
    record.addNodeMemory(Map.of("a", new NodeMemory(90 * MIB, 11 * MIB)));
    record.addNodeMemory(
        Map.of("a", new NodeMemory(90 * MIB, 0), "b", new NodeMemory(100 * MIB, 0)));

    Report report = createReport(record);

    assertThat(report.passed()).isFalse();
    assertThat(report.failedLimits())
        .containsExactly("memory of a: 105,906,176 bytes > 104,857,600 bytes");
    assertThat(TextReport.format(report)).contains("a: 101 MiB, of which page cache 11; cap 100");
  }

  @Test
  void capFailsWithoutMeasuredNode() throws IOException {
    assertThat(createReport(createRecord(0, OptionalLong.of(MIB))).passed()).isFalse();
  }

  private static StorageSample createSample(long firstMisses, long secondMisses, long readCount) {
    return new StorageSample(
        Map.of("first", createCounters(firstMisses), "second", createCounters(secondMisses)),
        OptionalLong.of(readCount));
  }

  private static StoreStatistics createCounters(long missCount) {
    return new StoreStatistics(
        10, 0, 350, 0, 0, 0, missCount, 2 * missCount, 3000, 2000, false, Map.of());
  }

  /** Returns one measured second, which has 1,000 CPU ticks. */
  private static RunRecord createRecord(long stolenTicks, OptionalLong capBytes)
      throws IOException {
    RunRecord record =
        new RunRecord(
            WorkloadFile.readPeak().withDurationSeconds(1),
            OPERATION_COUNT,
            List.of("no TLS", "pinned threads"),
            capBytes);
    record.addObservation(new Observation(0, 0, new CpuTicks(5000, 400), Optional.empty()));
    record.addObservation(
        new Observation(1_000_000_000, 0, new CpuTicks(6000, 400 + stolenTicks), Optional.empty()));
    Tally tally = new Tally();
    for (int index = 0; index < OPERATION_COUNT; index++) {
      tally.recordGoodOperation(LatencyClass.LOCAL_READ, 1000);
    }
    record.addSecond(tally);
    return record;
  }

  private static Report createReport(RunRecord record) {
    Audit.Summary audit = new Audit.Summary(2, 1, 2, 0, 1, 1, 1);
    return record.createReport(
        new Report.GeneratorUse(0, 1, 0), new Findings(0, List.of(), audit, 0, List.of()));
  }
}
