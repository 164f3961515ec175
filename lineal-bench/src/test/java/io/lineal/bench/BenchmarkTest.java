package io.lineal.bench;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.admin.Json;
import io.lineal.bench.FakeStore.Bug;
import io.lineal.bench.generator.Counter;
import io.lineal.bench.report.Report;
import io.lineal.bench.report.TextReport;
import io.lineal.bench.verify.Violations.Kind;
import io.lineal.bench.verify.Violations.Violation;
import io.lineal.bench.workload.OperationType;
import io.lineal.bench.workload.Workload;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BenchmarkTest {
  static final int RATE = 3000;
  static final int RECORD_COUNT = 300;
  static final Map<OperationType, Double> ALL_OPERATIONS =
      Map.of(
          OperationType.READ_ANY, 0.1,
          OperationType.READ_MONOTONIC, 0.1,
          OperationType.READ_SESSION, 0.1,
          OperationType.READ_LATEST, 0.1,
          OperationType.MULTI_READ, 0.05,
          OperationType.UPDATE, 0.3,
          OperationType.CONDITIONAL_UPDATE, 0.1,
          OperationType.REPLACE, 0.05,
          OperationType.INSERT, 0.07,
          OperationType.DELETE, 0.03);

  @ParameterizedTest
  @CsvSource({"NONE", "RAISED_VERSIONS"})
  void correctStoreHasNoViolation(Bug variant) throws Exception {
    Report report = runWorkload(new FakeStore(variant), createWorkload(ALL_OPERATIONS));

    assertThat(report.violations()).isEmpty();
    assertThat(report.failedLimits()).noneMatch(limit -> limit.startsWith("mastership"));
    assertThat(report.getCount(Counter.MOVES)).isPositive();
    assertThat(report.getCount(Counter.NEW_KEYS)).isPositive();
    assertThat(report.audit().historyVersionCount()).isPositive();
    assertThat(requireNonNull(report.latencyMs().get("lag")).count()).isPositive();
    assertThat(TextReport.format(report)).contains("0 violations", "not judged");
    assertThat(Json.format(report))
        .contains("\"passed\"", "\"violation_count\"", "\"good_ops_per_second\"")
        .contains("\"server_cores\"", "\"latency_ms\"", "\"failed_limits\"");
  }

  @Test
  void measuresExactlyTheScheduleAfterTheWarmup() throws Exception {
    Workload workload = createWorkload(Map.of(OperationType.READ_ANY, 1.0), 0).withWarmupSeconds(1);

    Report report = runWorkload(new FakeStore(Bug.NONE), workload);

    assertThat(report.getCount(Counter.GOOD_OPERATIONS) + report.getCount(Counter.ERRORS))
        .isBetween(RATE - 1L, RATE + 1L);
  }

  @ParameterizedTest
  @CsvSource({
    "STALE_LATEST_READ, STALE_LATEST_READ",
    "STALE_SESSION_READ, STALE_SESSION_READ",
    "STALE_MONOTONIC_READ, STALE_MONOTONIC_READ",
    "UNRAISED_READ, STALE_MONOTONIC_READ",
    "FORKED_VERSION, FORKED_VERSION",
    "CORRUPT_FIELD, CORRUPT_FIELD",
    "FALSE_MISMATCH, WRONG_CONDITION_RESULT",
    "PARTIAL_UPDATE, WRONG_CONTENTS",
    "STALE_REPLICA, LOST_WRITE",
    "DIVERGED_MASTER, DIVERGED_REPLICAS"
  })
  void reportsPlantedBug(Bug bug, Kind expectedKind) throws Exception {
    Report report = runWorkload(new FakeStore(bug), createWorkload(ALL_OPERATIONS));

    assertThat(report.passed()).isFalse();
    assertThat(report.violations()).extracting(Violation::kind).contains(expectedKind);
  }

  @Test
  void reportsLostWriteThatNoRequestReads() throws Exception {
    Workload workload = createWorkload(Map.of(OperationType.INSERT, 1.0));

    Report report = runWorkload(new FakeStore(Bug.LOST_WRITE), workload);

    assertThat(report.passed()).isFalse();
    assertThat(report.violations()).extracting(Violation::kind).containsOnly(Kind.LOST_WRITE);
  }

  @ParameterizedTest
  @CsvSource({"NO_MOVES, did not follow", "EAGER_MOVES, single remote write"})
  void reportsWrongMastershipPolicy(Bug bug, String expectedText) throws Exception {
    Report report = runWorkload(new FakeStore(bug), createWorkload(ALL_OPERATIONS));

    assertThat(report.violations()).isEmpty();
    assertThat(report.failedLimits()).anyMatch(limit -> limit.contains(expectedText));
  }

  @Test
  void failedWritesAreInfinitelySlowButNoViolation() throws Exception {
    Report report = runWorkload(new FakeStore(Bug.FAILING_WRITES), createWorkload(ALL_OPERATIONS));

    assertThat(report.violations()).isEmpty();
    assertThat(report.errorsByCause()).containsKeys("overloaded", "IllegalStateException");
    assertThat(requireNonNull(report.latencyMs().get("at_master")).p99()).isInfinite();
    assertThat(report.failedLimits()).anyMatch(limit -> limit.startsWith("errors"));
  }

  @Test
  void generatorStallCountsAsLatencyAndFailsTheRun() throws Exception {
    FakeDriver driver = new FakeDriver(new FakeStore(Bug.NONE));
    driver.stallNextMultiRead(Duration.ofMillis(500));

    Report report = createBenchmark(driver, createWorkload(ALL_OPERATIONS), 0).run(RATE);

    assertThat(requireNonNull(report.latencyMs().get("local_read")).p99()).isGreaterThan(200);
    assertThat(report.failedLimits()).anyMatch(limit -> limit.contains("generator fell behind"));
  }

  @Test
  void failedScansBeforeAndAfterTheRunAreRepeated() throws Exception {
    FakeDriver driver = new FakeDriver(new FakeStore(Bug.NONE));
    driver.failNextScan();
    TrafficListener listener =
        new TrafficListener() {
          @Override
          public void onEnd() {
            driver.failNextScan();
          }
        };

    Report report = createBenchmark(driver, createWorkload(ALL_OPERATIONS), 0).run(RATE, listener);

    assertThat(report.violations()).isEmpty();
    assertThat(report.audit().replicaCount()).isEqualTo(2);
  }

  @Test
  void secondRunWithAnotherSeedLoadsOnlyAbsentRecords() throws Exception {
    FakeStore store = new FakeStore(Bug.NONE);
    Workload workload =
        createWorkload(Map.of(OperationType.UPDATE, 0.8, OperationType.INSERT, 0.2));
    runWorkload(store, workload);

    Report report = runWorkload(store, workload.withSeed(2).withRecordCount(RECORD_COUNT + 10));

    assertThat(report.violations()).isEmpty();
    assertThat(store.getLoadCount()).isEqualTo(RECORD_COUNT + 10);
  }

  @Test
  void singleAbsentRecordIsLoadedAndCheckedLikeTheOthers() throws Exception {
    FakeStore store = new FakeStore(Bug.NONE);
    Workload workload = createWorkload(Map.of(OperationType.UPDATE, 1.0)).withRecordCount(400);
    runWorkload(store, workload);

    Report report = runWorkload(store, workload.withRecordCount(401));

    assertThat(report.violations()).isEmpty();
    assertThat(report.audit().keyCount()).isEqualTo(401);
    assertThat(store.getLoadCount()).isEqualTo(401);
  }

  @Test
  void secondRunRestoresDeletedRecords() throws Exception {
    FakeStore store = new FakeStore(Bug.NONE);
    runWorkload(store, createWorkload(Map.of(OperationType.DELETE, 1.0)));

    Report report = runWorkload(store, createWorkload(ALL_OPERATIONS));

    assertThat(report.violations()).isEmpty();
    assertThat(store.getLoadCount()).isGreaterThan(RECORD_COUNT);
  }

  @Test
  void exclusiveConnectionsHaveOneRequestInFlight() throws Exception {
    FakeDriver driver = new FakeDriver(new FakeStore(Bug.NONE));

    Report report = createBenchmark(driver, createWorkload(ALL_OPERATIONS), 10).run(RATE);

    assertThat(report.violations()).isEmpty();
    assertThat(report.getCount(Counter.COMMITS)).isPositive();
    assertThat(driver.getMaxInFlightCount()).isEqualTo(1);
  }

  @Test
  void searchBracketsTheRateAndLowersItUntilFullRunPasses() throws Exception {
    Report template = runWorkload(new FakeStore(Bug.NONE), createWorkload(ALL_OPERATIONS));
    RateSearch search =
        new RateSearch(
            600,
            (rate, seconds) -> withOutcome(template, rate, rate <= (seconds < 600 ? 9000 : 8000)),
            trial -> {});

    Report report = search.findMaxRate(1000);

    assertThat(report.passed()).isTrue();
    assertThat(report.offeredOpsPerSecond()).isBetween(7200.0, 8000.0);
    assertThat(search.getTrials().getLast().durationSeconds()).isEqualTo(600);
    RateSearch hopeless =
        new RateSearch(600, (rate, seconds) -> withOutcome(template, rate, false), trial -> {});
    assertThat(hopeless.findMaxRate(1000).passed()).isFalse();
  }

  @Test
  void refusesWeightsThatDoNotMatchTheSites() {
    Workload base = createWorkload(ALL_OPERATIONS);
    Workload.Sites sites = new Workload.Sites(List.of(0.5, 0.5), 0, 0, 0);
    Workload workload =
        new Workload(
            "two",
            1,
            1,
            1,
            0,
            base.burst(),
            base.record(),
            base.keys(),
            sites,
            ALL_OPERATIONS,
            base.sizes());

    assertThatThrownBy(() -> runWorkload(new FakeStore(Bug.NONE), workload))
        .hasMessageContaining("has 2 entries, but the cluster has 5 sites");
  }

  private static Report runWorkload(FakeStore store, Workload workload) throws Exception {
    return createBenchmark(new FakeDriver(store), workload, 0).run(RATE);
  }

  private static Benchmark createBenchmark(
      FakeDriver driver, Workload workload, int connectionCount) {
    return new Benchmark(driver, workload, connectionCount, new PrintWriter(Writer.nullWriter()));
  }

  static Workload createWorkload(Map<OperationType, Double> operations) {
    return createWorkload(operations, 300);
  }

  static Workload createWorkload(
      Map<OperationType, Double> operations, double relocationsPerSecond) {
    return new Workload(
        "test",
        1,
        RECORD_COUNT,
        1,
        0,
        new Workload.Burst(1, 0, 0),
        new Workload.RecordShape(256, 0.3, 4, 0.5),
        new Workload.Keys(0.99, 0.8, 0.02, 0.5),
        new Workload.Sites(List.of(0.3, 0.25, 0.2, 0.15, 0.1), 0.3, 0.1, relocationsPerSecond),
        operations,
        new Workload.Sizes(2, 5));
  }

  private static Report withOutcome(Report report, double rate, boolean passed) {
    return new Report(
        passed,
        0,
        rate,
        null,
        null,
        null,
        false,
        List.of(),
        report.latencyMs(),
        report.p99MsBySite(),
        List.of(),
        rate,
        report.counts(),
        report.errorsByCause(),
        0,
        report.generator(),
        null,
        null,
        report.memory(),
        report.flatness(),
        report.audit(),
        List.of(),
        report.windows(),
        report.workload());
  }
}
