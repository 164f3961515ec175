package io.lineal.check.fault;

import static io.lineal.check.fault.AlteredRecordScenario.checkReports;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.lineal.verify.Difference;
import io.lineal.verify.PartitionReport;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The scenario must fail for each way in which the verifier could be wrong. */
final class AlteredRecordScenarioTest {
  private static final long KEY_COUNT = 1_000_000;
  private static final Map<String, List<String>> ALTERED = Map.of("key", List.of("node-1"));

  @Test
  void acceptsExactlyTheAlteredRecord() {
    assertThatCode(() -> checkReports(createReports(KEY_COUNT, ALTERED, Map.of()), ALTERED))
        .doesNotThrowAnyException();
  }

  @Test
  void failsForAMissedRecord() {
    assertRejected(createReports(KEY_COUNT, Map.of(), Map.of()), ALTERED);
  }

  @Test
  void failsForADifferenceOnAHealthyCluster() {
    assertRejected(createReports(KEY_COUNT, ALTERED, Map.of()), Map.of());
  }

  @Test
  void failsForTheWrongSuspect() {
    assertRejected(createReports(KEY_COUNT, Map.of("key", List.of("node-2")), Map.of()), ALTERED);
  }

  @Test
  void failsForAnIncompleteComparison() {
    assertRejected(createReports(KEY_COUNT - 1, ALTERED, Map.of()), ALTERED);
    assertRejected(createReports(KEY_COUNT, ALTERED, Map.of("node-2", "down")), ALTERED);
  }

  private static void assertRejected(
      List<PartitionReport> reports, Map<String, List<String>> expectedSuspects) {
    assertThatIOException()
        .isThrownBy(() -> checkReports(reports, expectedSuspects))
        .withMessageStartingWith("P19");
  }

  private static List<PartitionReport> createReports(
      long keyCount, Map<String, List<String>> suspects, Map<String, String> unavailable) {
    List<Difference> differences =
        suspects.entrySet().stream()
            .map(entry -> new Difference(entry.getKey(), "", entry.getValue(), List.of()))
            .toList();
    return List.of(
        new PartitionReport(
            0, 4, keyCount, 0, differences.size(), 0, differences, Set.of(), unavailable));
  }
}
