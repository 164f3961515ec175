package io.lineal.bench.report;

import io.lineal.bench.verify.Audit;
import io.lineal.bench.verify.Violations.Violation;
import java.util.List;

/**
 * What the checks of a run found, apart from the limits on its latencies and counts.
 *
 * @param violations examples of the {@code violationCount} wrong answers
 * @param failures one sentence for each failed limit
 */
public record Findings(
    long violationCount,
    List<Violation> violations,
    Audit.Summary audit,
    long failoverCount,
    List<String> failures) {}
