package io.lineal.admin;

import io.lineal.core.TakeoverCondition;
import io.lineal.core.TakeoverCondition.Step;
import java.util.List;
import java.util.function.IntFunction;

/**
 * The takeover of one partition of the lost {@code site}. The writes that it committed after both
 * {@code lastSequence} and {@code lastCommitMillis} may be lost. Those two and {@code successor}
 * are valid after the step {@code FENCED}.
 *
 * @param incarnation that of the fence, which replaces all earlier ones of {@code site}
 * @param lastCommitMillis on the lost site's wall clock; 0 if no such time is known
 */
public record TakeoverReport(
    int partition,
    String site,
    int incarnation,
    String successor,
    long lastSequence,
    long lastCommitMillis,
    Step step) {
  static List<TakeoverReport> createReports(
      TakeoverCondition condition, int partition, IntFunction<String> siteNames) {
    return condition.lostSites().stream()
        .map(
            lost ->
                new TakeoverReport(
                    partition,
                    siteNames.apply(lost.site()),
                    lost.incarnation(),
                    siteNames.apply(lost.successorSite()),
                    lost.lastSequence(),
                    lost.lastCommitMillis(),
                    lost.step()))
        .toList();
  }
}
