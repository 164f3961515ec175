package io.lineal.check.verify;

import io.lineal.check.history.History;
import io.lineal.cluster.fault.Fault;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;

/** P22: a single node with a failing disk or link interrupts writes for at most 2 s. */
final class OutageCheck {
  private static final long MAX_GAP_MILLIS = 2000;

  private final Set<WriteGaps.Gap> reportedGaps = new HashSet<>();
  private final History history;
  private final Consumer<Violation> violations;

  OutageCheck(History history, Consumer<Violation> violations) {
    this.history = history;
    this.violations = violations;
  }

  /** The limit holds for single faults, so it applies only to a run that has no other kind. */
  void checkGaps() {
    if (!history.faults().stream().allMatch(fault -> fault.kind().hasBoundedOutage())) {
      return;
    }
    WriteGaps gaps = new WriteGaps(history);
    for (Fault fault : history.faults()) {
      if (isSingle(fault)) {
        gaps.findWorstGap(fault).ifPresent(gap -> checkGap(fault, gap));
      }
    }
  }

  private boolean isSingle(Fault fault) {
    return history.faults().stream()
        .allMatch(
            other ->
                other.equals(fault)
                    || !other.overlapsInterval(fault.startNanos(), fault.endNanos()));
  }

  private void checkGap(Fault fault, WriteGaps.Gap gap) {
    if (gap.getMillis() > MAX_GAP_MILLIS && reportedGaps.add(gap)) {
      violations.accept(
          Violation.of(
              "P22",
              String.format(
                  Locale.ROOT,
                  "a partition took no write for %d ms during %s %s; the limit is %d ms",
                  gap.getMillis(),
                  fault.kind(),
                  fault.target(),
                  MAX_GAP_MILLIS),
              gap.first(),
              gap.last()));
    }
  }
}
