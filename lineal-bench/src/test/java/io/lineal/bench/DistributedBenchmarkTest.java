package io.lineal.bench;

import static io.lineal.bench.BenchmarkTest.ALL_OPERATIONS;
import static io.lineal.bench.BenchmarkTest.RATE;
import static io.lineal.bench.BenchmarkTest.RECORD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.bench.FakeStore.Bug;
import io.lineal.bench.distributed.ShareMerger;
import io.lineal.bench.distributed.ShareResult;
import io.lineal.bench.distributed.ShareRun;
import io.lineal.bench.distributed.Timeline;
import io.lineal.bench.generator.Counter;
import io.lineal.bench.report.Report;
import io.lineal.bench.verify.Violations.Kind;
import io.lineal.bench.verify.Violations.Violation;
import io.lineal.bench.workload.OperationType;
import io.lineal.bench.workload.Share;
import io.lineal.bench.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DistributedBenchmarkTest {
  private static final int SHARE_COUNT = 3;

  /** Has no relocations: two sites can both send, or both skip, a request that races with one. */
  private static final Workload READS =
      BenchmarkTest.createWorkload(Map.of(OperationType.READ_ANY, 1.0), 0);

  @TempDir Path directory;

  @Test
  void sharesLoadAndAuditEachKeyOnceAlsoInSecondRun() throws Exception {
    FakeStore store = new FakeStore(Bug.NONE);
    Workload workload = BenchmarkTest.createWorkload(ALL_OPERATIONS);
    for (String runName : List.of("first", "second")) {
      Report report = ShareMerger.mergeResults(runShares(store, workload, runName));

      assertThat(report.violations()).isEmpty();
      assertThat(report.getCount(Counter.NEW_KEYS)).isPositive();
      assertThat(report.audit().keyCount())
          .isEqualTo(RECORD_COUNT + report.getCount(Counter.NEW_KEYS));
    }
  }

  @Test
  void sharesTogetherSendTheWholeSchedule() throws Exception {
    FakeStore store = new FakeStore(Bug.NONE);

    Report report = ShareMerger.mergeResults(runShares(store, READS, "reads"));

    assertThat(store.getLoadCount()).isEqualTo(RECORD_COUNT);
    assertThat(report.getCount(Counter.GOOD_OPERATIONS) + report.getCount(Counter.ERRORS))
        .isBetween(RATE - 1L, RATE + 1L);
    assertThat(report.latencyMs().get("send_delay"))
        .extracting(Report.Latency::count)
        .isEqualTo(report.getCount(Counter.GOOD_OPERATIONS) + report.getCount(Counter.ERRORS));
  }

  @Test
  void violationsOfSharesFailTheMergedRun() throws Exception {
    Workload workload = BenchmarkTest.createWorkload(Map.of(OperationType.UPDATE, 1.0));
    List<ShareResult> results = runShares(new FakeStore(Bug.STALE_REPLICA), workload, "stale");

    Report report = ShareMerger.mergeResults(results);

    assertThat(report.passed()).isFalse();
    assertThat(report.violations()).extracting(Violation::kind).contains(Kind.LOST_WRITE);
    assertThat(report.violationCount())
        .isEqualTo(results.stream().mapToLong(result -> result.findings().violationCount()).sum());
  }

  @Test
  void refusesIncompleteOrMixedResultsAndReusedRunName() throws Exception {
    FakeStore store = new FakeStore(Bug.NONE);
    List<ShareResult> first = runShares(store, READS, "first");
    List<ShareResult> second = runShares(store, READS, "second");

    assertThatThrownBy(() -> ShareMerger.mergeResults(first.subList(0, 2)))
        .hasMessage("the results are of shares [1, 2]; expected each of 1 to 3 once");
    assertThatThrownBy(
            () -> ShareMerger.mergeResults(List.of(first.get(0), first.get(0), first.get(2))))
        .hasMessageContaining("shares [1, 1, 3]");
    assertThatThrownBy(
            () -> ShareMerger.mergeResults(List.of(first.get(0), first.get(1), second.get(2))))
        .hasMessage("the run name of share 3/3 is second; expected first");
    assertThatThrownBy(() -> runShare(store, READS, "first", 1))
        .hasMessageContaining("choose another run name");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "{}", "{\"format\": 2}", "[1]", "{\"format\": 1}"})
  void refusesFileThatIsNoResult(String contents) throws IOException {
    Path file = Files.writeString(directory.resolve("other.json"), contents);

    assertThatThrownBy(() -> ShareResult.read(file))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("other.json is not a result file");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0/3", "4/3", "3", "1/0", "-1/3", "a/b"})
  void refusesInvalidShare(String text) {
    assertThatThrownBy(() -> Share.parse(text)).isInstanceOf(IllegalArgumentException.class);
  }

  /** Runs all shares concurrently, and returns their results as read from their files. */
  private List<ShareResult> runShares(FakeStore store, Workload workload, String runName)
      throws Exception {
    List<ShareResult> results = new ArrayList<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(SHARE_COUNT)) {
      List<Future<ShareResult>> runs =
          IntStream.rangeClosed(1, SHARE_COUNT)
              .mapToObj(number -> executor.submit(() -> runShare(store, workload, runName, number)))
              .toList();
      for (Future<ShareResult> run : runs) {
        Path file = directory.resolve("result.json");
        run.get().write(file);
        results.add(ShareResult.read(file));
      }
    }
    return results;
  }

  private static ShareResult runShare(
      FakeStore store, Workload workload, String runName, int number) throws Exception {
    FakeDriver driver = new FakeDriver(store, new Share(number, SHARE_COUNT));
    PrintWriter output = new PrintWriter(Writer.nullWriter());
    return ShareRun.runShare(
        runName, new Benchmark(driver, workload, 0, output), RATE, new Timeline(output));
  }
}
