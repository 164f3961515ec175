package io.lineal.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.bench.FakeStore.Bug;
import io.lineal.bench.report.Report;
import io.lineal.bench.verify.Violations.Kind;
import io.lineal.bench.verify.Violations.Violation;
import io.lineal.bench.workload.KeySpace;
import io.lineal.bench.workload.OperationType;
import io.lineal.bench.workload.RecordCodec;
import io.lineal.bench.workload.Workload;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DigestAuditTest {
  private static final int ALTERED_USER = 123;
  private static final Workload WRITES =
      BenchmarkTest.createWorkload(Map.of(OperationType.UPDATE, 0.9, OperationType.INSERT, 0.1));

  @TempDir Path directory;

  enum Alteration {
    FLIPPED_BIT,
    OTHER_WRITE,
    OLDER_VERSION
  }

  @ParameterizedTest
  @CsvSource({"NONE", "FAILING_WRITES"})
  void consecutiveRunsOnACorrectStoreScanNoRecord(Bug variant) throws Exception {
    FakeDriver driver = new FakeDriver(new FakeStore(variant));

    for (int seed = 1; seed <= 2; seed++) {
      Report report = createBenchmark(driver, WRITES.withSeed(seed)).run(BenchmarkTest.RATE);

      assertThat(report.violations()).isEmpty();
      assertThat(report.audit().scannedSlotCount()).isZero();
    }
    assertThat(driver.getScannedRecordCount()).isZero();
  }

  @Test
  void outdatedStateFileCostsOnlyAScan() throws Exception {
    FakeDriver driver = new FakeDriver(new FakeStore(Bug.NONE));
    createBenchmark(driver, WRITES).run(BenchmarkTest.RATE);
    new Benchmark(driver, WRITES, 0, new PrintWriter(Writer.nullWriter())).run(BenchmarkTest.RATE);

    Report report = createBenchmark(driver, WRITES).run(BenchmarkTest.RATE);

    assertThat(report.violations()).isEmpty();
    assertThat(report.audit().scannedSlotCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "FLIPPED_BIT, false, true, CORRUPT_FIELD",
    "FLIPPED_BIT, true, true, CORRUPT_FIELD",
    "OTHER_WRITE, true, true, WRONG_CONTENTS",
    "OLDER_VERSION, true, true, LOST_WRITE",
    "OTHER_WRITE, true, false, WRONG_CONTENTS"
  })
  void findsOneAlteredRecord(
      Alteration alteration, boolean atAllReplicas, boolean hasDigests, Kind expectedKind)
      throws Exception {
    FakeStore store = new FakeStore(Bug.NONE);
    FakeDriver driver = new FakeDriver(store);
    driver.setSupportsDigests(hasDigests);
    Key alteredKey = new KeySpace(WRITES.record()).createKey(ALTERED_USER);
    TrafficListener listener =
        new TrafficListener() {
          @Override
          public void onEnd() {
            store.alterRecords(
                atAllReplicas,
                (key, record) -> key.equals(alteredKey) ? alterRecord(record, alteration) : record);
          }
        };

    Report report = createBenchmark(driver, WRITES).run(BenchmarkTest.RATE, listener);

    assertThat(report.violations()).extracting(Violation::key).containsOnly(alteredKey.toString());
    assertThat(report.violations()).extracting(Violation::kind).contains(expectedKind);
    assertThat(report.audit().scannedSlotCount() == 1).isEqualTo(hasDigests);
  }

  @Test
  void scansTheSlotsForWhichOneReplicaHasNoDigest() throws Exception {
    FakeStore store = new FakeStore(Bug.NONE);
    FakeDriver driver = new FakeDriver(store);
    Key alteredKey = new KeySpace(WRITES.record()).createKey(ALTERED_USER);
    TrafficListener listener =
        new TrafficListener() {
          @Override
          public void onEnd() {
            driver.omitDigests();
            store.alterRecords(
                /* atAllReplicas= */ false,
                (key, record) ->
                    key.equals(alteredKey) ? alterRecord(record, Alteration.FLIPPED_BIT) : record);
          }
        };

    Report report = createBenchmark(driver, WRITES).run(BenchmarkTest.RATE, listener);

    assertThat(report.violations()).extracting(Violation::kind).contains(Kind.CORRUPT_FIELD);
  }

  @Test
  void auditThatCannotReadAReplicaFailsTheRunAndKeepsItsMeasurements() throws Exception {
    FakeStore store = new FakeStore(Bug.NONE);
    TrafficListener listener =
        new TrafficListener() {
          @Override
          public void onEnd() {
            store.alterRecords(
                false,
                (_, _) -> {
                  throw new IllegalStateException("the node is down");
                });
          }
        };

    Report report =
        createBenchmark(new FakeDriver(store), WRITES).run(BenchmarkTest.RATE, listener);

    assertThat(report.passed()).isFalse();
    assertThat(report.failedLimits()).anyMatch(limit -> limit.contains("the audit did not finish"));
    assertThat(report.goodOpsPerSecond()).isPositive();
  }

  private static byte[] alterRecord(byte[] record, Alteration alteration) {
    RecordCodec codec = new RecordCodec(WRITES.record());
    int[] writeIds = new int[WRITES.record().fieldCount()];
    var _ = codec.decodeRecord(ALTERED_USER, record, record.length, writeIds);
    // An update writes two fields, so the last write stays visible.
    writeIds[0] += alteration == Alteration.OTHER_WRITE ? 1 : 0;
    long version =
        RecordFormat.getVersion(record, 0) - (alteration == Alteration.OLDER_VERSION ? 1 : 0);
    byte[] altered =
        codec.encodeRecord(ALTERED_USER, version, RecordFormat.getMasterSite(record, 0), writeIds);
    altered[altered.length - 7] ^= (byte) (alteration == Alteration.FLIPPED_BIT ? 1 : 0);
    return altered;
  }

  private Benchmark createBenchmark(FakeDriver driver, Workload workload) throws Exception {
    Benchmark benchmark = new Benchmark(driver, workload, 0, new PrintWriter(Writer.nullWriter()));
    benchmark.setStateDirectory(directory);
    return benchmark;
  }
}
