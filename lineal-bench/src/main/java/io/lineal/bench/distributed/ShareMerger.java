package io.lineal.bench.distributed;

import io.lineal.bench.generator.Tally;
import io.lineal.bench.report.Findings;
import io.lineal.bench.report.Report;
import io.lineal.bench.report.Report.GeneratorUse;
import io.lineal.bench.report.RunRecord;
import io.lineal.bench.verify.Audit;
import io.lineal.bench.verify.Violations;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** Adds the results of all shares second by second, and judges them as one run. */
public final class ShareMerger {
  private ShareMerger() {}

  /**
   * Returns the report of the whole run.
   *
   * @throws IllegalArgumentException unless {@code results} has each share of one run once
   */
  public static Report mergeResults(List<ShareResult> results) {
    ShareResult first = results.getFirst();
    results.forEach(result -> requireSameRun(first, result));
    requireEachShareOnce(results);
    RunRecord record = new RunRecord(first.workload(), first.rate());
    for (int second = 0; second < first.workload().durationSeconds(); second++) {
      Tally tally = new Tally();
      for (ShareResult result : results) {
        tally.addSnapshot(result.seconds().get(second));
      }
      record.addSecond(tally);
    }
    return record.createReport(
        mergeGeneratorUse(results.stream().map(ShareResult::generator).toList()),
        mergeFindings(results));
  }

  private static void requireSameRun(ShareResult expected, ShareResult actual) {
    requireEqual("run name", expected.runName(), actual.runName(), actual);
    requireEqual("share count", expected.share().count(), actual.share().count(), actual);
    requireEqual("rate", expected.rate(), actual.rate(), actual);
    requireEqual("workload", expected.workload(), actual.workload(), actual);
    requireEqual(
        "second count", expected.workload().durationSeconds(), actual.seconds().size(), actual);
  }

  private static void requireEqual(
      String name, Object expected, Object actual, ShareResult result) {
    if (!expected.equals(actual)) {
      throw new IllegalArgumentException(
          "the %s of share %s is %s; expected %s"
              .formatted(name, result.share(), actual, expected));
    }
  }

  private static void requireEachShareOnce(List<ShareResult> results) {
    int count = results.getFirst().share().count();
    List<Integer> numbers =
        results.stream().map(result -> result.share().number()).sorted().toList();
    if (!numbers.equals(IntStream.rangeClosed(1, count).boxed().toList())) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "the results are of shares %s; expected each of 1 to %d once",
              numbers,
              count));
    }
  }

  private static GeneratorUse mergeGeneratorUse(List<GeneratorUse> uses) {
    return new GeneratorUse(
        uses.stream().mapToDouble(GeneratorUse::cores).sum(),
        uses.stream().mapToInt(GeneratorUse::threadCount).sum(),
        uses.stream().mapToInt(GeneratorUse::exclusiveConnectionCount).sum());
  }

  private static Findings mergeFindings(List<ShareResult> results) {
    List<Findings> parts = results.stream().map(ShareResult::findings).toList();
    return new Findings(
        parts.stream().mapToLong(Findings::violationCount).sum(),
        parts.stream()
            .flatMap(part -> part.violations().stream())
            .limit(Violations.MAX_EXAMPLE_COUNT)
            .toList(),
        mergeAudits(parts.stream().map(Findings::audit).toList()),
        parts.stream().mapToLong(Findings::failoverCount).sum(),
        results.stream()
            .flatMap(
                result ->
                    result.findings().failures().stream()
                        .map(failure -> "share " + result.share() + ": " + failure))
            .toList());
  }

  private static Audit.Summary mergeAudits(List<Audit.Summary> audits) {
    return new Audit.Summary(
        audits.stream().mapToInt(Audit.Summary::replicaCount).min().orElseThrow(),
        audits.stream().mapToInt(Audit.Summary::keyCount).sum(),
        audits.stream().mapToLong(Audit.Summary::storedCopyCount).sum(),
        audits.stream().mapToInt(Audit.Summary::scannedSlotCount).sum(),
        audits.getFirst().historyInterval(),
        audits.stream().mapToInt(Audit.Summary::historyKeyCount).sum(),
        audits.stream().mapToLong(Audit.Summary::historyVersionCount).sum());
  }
}
