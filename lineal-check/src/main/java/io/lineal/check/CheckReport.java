package io.lineal.check;

import io.lineal.check.history.Call;
import io.lineal.check.history.History;
import io.lineal.check.history.Request;
import io.lineal.check.history.Response;
import io.lineal.check.verify.HistoryChecker;
import io.lineal.check.verify.SiteCheck;
import io.lineal.check.verify.Violation;
import io.lineal.check.verify.WriteGaps;
import io.lineal.cluster.fault.Fault;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of a run. Its JSON form is the output of {@code check --json}.
 *
 * @param problems failures other than violations, such as a cluster that did not recover
 * @param violations the first few of each property
 * @param counts the calls by outcome and, for a live run, the cluster's own counters
 * @param evidenceDirectory where a failed run's history and node logs are
 */
public record CheckReport(
    boolean passed,
    int violationCount,
    List<Violation> violations,
    List<String> problems,
    Map<String, Long> counts,
    List<FaultResult> faults,
    @Nullable String evidenceDirectory) {
  private static final int MAX_VIOLATIONS_PER_PROPERTY = 3;

  /**
   * {@code worstWriteGapMillis} is the longest time between acknowledged writes to one probe key.
   */
  public record FaultResult(
      Fault.Kind kind,
      String target,
      double startSeconds,
      double durationSeconds,
      long worstWriteGapMillis) {}

  public static CheckReport create(
      History history,
      List<Violation> runViolations,
      List<String> runProblems,
      Map<String, Long> runCounts) {
    List<Violation> violations = new ArrayList<>(runViolations);
    violations.addAll(HistoryChecker.findViolations(history));
    List<String> problems = new ArrayList<>(runProblems);
    problems.addAll(HistoryChecker.findCoverageProblems(history));
    Map<String, Long> counts = countCalls(history);
    counts.putAll(HistoryChecker.countRequiredCalls(history));
    counts.putAll(SiteCheck.countCalls(history));
    counts.putAll(runCounts);
    return createUnchecked(history, violations, problems, counts);
  }

  /** Takes only the faults and their write gaps from {@code history}. */
  static CheckReport createUnchecked(
      History history,
      List<Violation> violations,
      List<String> problems,
      Map<String, Long> counts) {
    WriteGaps gaps = new WriteGaps(history);
    List<FaultResult> faults =
        history.faults().stream()
            .map(
                fault ->
                    new FaultResult(
                        fault.kind(),
                        fault.target(),
                        fault.startNanos() / 1e9,
                        (fault.endNanos() - fault.startNanos()) / 1e9,
                        gaps.computeWorstGapMillis(fault)))
            .toList();
    Map<String, Integer> countsByProperty = new HashMap<>();
    List<Violation> examples =
        violations.stream()
            .filter(
                violation ->
                    countsByProperty.merge(violation.property(), 1, Integer::sum)
                        <= MAX_VIOLATIONS_PER_PROPERTY)
            .toList();
    return new CheckReport(
        violations.isEmpty() && problems.isEmpty(),
        violations.size(),
        examples,
        problems,
        counts,
        faults,
        null);
  }

  CheckReport withEvidenceDirectory(Path directory) {
    return new CheckReport(
        passed, violationCount, violations, problems, counts, faults, directory.toString());
  }

  public void printText(PrintWriter output) {
    output.printf("%9s %10s %14s  %s%n", "start, s", "length, s", "write gap, ms", "fault");
    for (FaultResult fault : faults) {
      output.printf(
          Locale.ROOT,
          "%9.1f %10.1f %14d  %s %s%n",
          fault.startSeconds,
          fault.durationSeconds,
          fault.worstWriteGapMillis,
          fault.kind,
          fault.target);
    }
    output.println();
    counts.forEach(
        (name, count) -> output.printf(Locale.ROOT, "%,12d  %s%n", count, name.replace('_', ' ')));
    output.println();
    for (Violation violation : violations) {
      output.println("Violation of " + violation.property() + ": " + violation.description());
      violation.calls().forEach(call -> output.println("    " + call));
    }
    problems.forEach(problem -> output.println("Problem: " + problem));
    output.printf(
        Locale.ROOT,
        "%s: %d violations, %d other problems%n",
        passed ? "PASSED" : "FAILED",
        violationCount,
        problems.size());
    if (evidenceDirectory != null) {
      output.println("The evidence is in " + evidenceDirectory);
    }
    output.flush();
  }

  private static Map<String, Long> countCalls(History history) {
    List<Call> calls =
        history.calls().stream()
            .filter(call -> call.request().level() != Request.Level.AUDIT)
            .toList();
    Map<String, Long> counts = new LinkedHashMap<>();
    counts.put("operations", (long) calls.size());
    counts.put("successful_reads", calls.stream().filter(Call::isSuccessfulRead).count());
    counts.put("acknowledged_writes", calls.stream().filter(Call::isAcknowledgedWrite).count());
    counts.put("indeterminate_writes", calls.stream().filter(Call::isIndeterminateWrite).count());
    counts.put("failed_conditions", countOutcome(calls, Response.Outcome.CONDITION_FAILED));
    counts.put("refusals", countOutcome(calls, Response.Outcome.REFUSED));
    counts.put(
        "audited_records",
        history.audits().stream()
            .mapToLong(audit -> audit.keyCount() * audit.replicaCount())
            .sum());
    counts.put("faults", (long) history.faults().size());
    return counts;
  }

  private static long countOutcome(List<Call> calls, Response.Outcome outcome) {
    return calls.stream().filter(call -> call.response().outcome() == outcome).count();
  }
}
