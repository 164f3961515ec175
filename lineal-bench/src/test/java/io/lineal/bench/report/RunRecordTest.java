package io.lineal.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.bench.driver.ResourceSample;
import io.lineal.bench.generator.LatencyClass;
import io.lineal.bench.generator.Tally;
import io.lineal.bench.verify.Audit;
import io.lineal.bench.workload.Workload;
import io.lineal.bench.workload.WorkloadFile;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class RunRecordTest {
  private static final int RATE = 100;

  @Test
  void threeSlowWindowsOfSixtyPassAndFourFail() throws IOException {
    assertThat(createReport(600, second -> second < 30, second -> 1000).passed()).isTrue();
    assertThat(createReport(600, second -> second < 40, second -> 1000).failedLimits())
        .containsExactly("windows: 56 of 60 met every limit < 95%");
  }

  @Test
  void textReportNamesTheLimitThatEachWindowMissed() throws IOException {
    assertThat(TextReport.format(createReport(30, second -> second / 10 == 1, second -> 1000)))
        .contains("2 of 3 met every limit", "at 10 s: local_read p99: 6.0 ms > 5 ms")
        .doesNotContain("at 0 s", "at 20 s");
  }

  @Test
  void growingDiskFailsOnlyLongRun() throws IOException {
    assertThat(createReport(600, second -> false, second -> 1000L + 2L * second).failedLimits())
        .singleElement()
        .asString()
        .startsWith("disk use is not flat");
    Report shortRun = createReport(60, second -> false, second -> 1000L + 20L * second);
    assertThat(shortRun.passed()).isTrue();
    assertThat(shortRun.flatness().judged()).isFalse();
  }

  @Test
  void sawtoothDiskUseIsFlat() throws IOException {
    assertThat(createReport(600, second -> false, second -> 1000L + 10L * (second % 130)).passed())
        .isTrue();
  }

  @Test
  void serverCoresExcludeTheProxy() throws IOException {
    Report report = createReport(15, second -> false, second -> 1000);

    assertThat(report.serverCores()).isEqualTo(4.0);
    assertThat(report.goodOpsPerServerCore()).isEqualTo(RATE / 4.0);
    assertThat(report.windows()).extracting(Report.Window::startSecond).containsExactly(0, 10);
  }

  /** In each slow second, 2% of the reads take 6 ms. */
  private static Report createReport(int seconds, IntPredicate slow, IntToLongFunction diskBytes)
      throws IOException {
    Workload workload = WorkloadFile.readPeak().withRecordCount(1).withDurationSeconds(seconds);
    RunRecord record = new RunRecord(workload, RATE);
    record.addObservation(createObservation(0, diskBytes));
    for (int second = 0; second < seconds; second++) {
      Tally tally = new Tally();
      for (int index = 0; index < RATE; index++) {
        long nanos = index < 2 && slow.test(second) ? 6_000_000 : 1_000_000;
        tally.recordGoodOperation(LatencyClass.LOCAL_READ, nanos);
      }
      record.addObservation(createObservation(second + 1, diskBytes));
      record.addSecond(tally);
    }
    return record.createReport(
        new Report.GeneratorUse(0, 1, 0),
        new Findings(0, List.of(), new Audit.Summary(10, 1, 10, 0, 1, 1, 1), 0, List.of()));
  }

  private static Observation createObservation(int second, IntToLongFunction diskBytes) {
    ResourceSample sample =
        new ResourceSample(
            3.0 * second, second, second, 1000, 1000, diskBytes.applyAsLong(second), 0, 0, 0);
    return new Observation(
        second * 1_000_000_000L, 0, new CpuTicks(second, 0), Optional.of(sample));
  }
}
