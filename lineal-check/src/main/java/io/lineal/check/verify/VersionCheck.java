package io.lineal.check.verify;

import io.lineal.check.history.Call;
import io.lineal.check.verify.Timeline.Candidate;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Checks that versions and writes correspond one to one. */
final class VersionCheck {
  private final Timeline timeline;
  private final Consumer<Violation> violations;

  VersionCheck(Timeline timeline, Consumer<Violation> violations) {
    this.timeline = timeline;
    this.violations = violations;
  }

  void checkKey() {
    for (Call call : timeline.getVersionedCalls()) {
      Call holder = timeline.getWrites().get(call.getVersion());
      if (call.isAcknowledgedWrite() && holder != null && holder.id() != call.id()) {
        violations.accept(Violation.of("P8", "two writes hold one version", holder, call));
      }
    }
    timeline.getResolvedCandidates().forEach(this::checkResolvedWrite);
    matchRemainingVersions();
  }

  private void checkResolvedWrite(long version, Candidate candidate) {
    if (!candidate.canHoldVersion(version)) {
      violations.accept(
          Violation.of(
              version > candidate.maxVersion() ? "T2" : "P10",
              String.format(
                  Locale.ROOT,
                  "a write of unknown outcome holds version %d; its start, deadline and condition allow %d to %d",
                  version,
                  candidate.minVersion(),
                  candidate.maxVersion()),
              candidate.write(),
              findFirstCallFrom(version)));
    }
  }

  /**
   * Matches versions with indeterminate writes. Each write can hold an interval of versions, so
   * choosing the interval that ends first finds a matching if any exists.
   */
  private void matchRemainingVersions() {
    Set<Long> matchedIds = new HashSet<>();
    for (long version = 1; version <= timeline.getMaxVersion(); version++) {
      if (timeline.getWrites().containsKey(version)) {
        continue;
      }
      Optional<Candidate> match =
          timeline.findCandidates(version).stream()
              .filter(candidate -> !matchedIds.contains(candidate.write().id()))
              .min(Comparator.comparingLong(Candidate::maxVersion));
      if (match.isEmpty()) {
        violations.accept(
            Violation.of(
                "P9",
                String.format(
                    Locale.ROOT,
                    "no write can hold version %d: one was applied twice, after its deadline or despite a refusal",
                    version),
                findFirstCallFrom(version - 1),
                findFirstCallFrom(version)));
        return;
      }
      matchedIds.add(match.get().write().id());
    }
  }

  private Call findFirstCallFrom(long version) {
    return timeline.getVersionedCalls().stream()
        .filter(call -> call.getVersion() >= version)
        .findFirst()
        .orElseThrow();
  }
}
