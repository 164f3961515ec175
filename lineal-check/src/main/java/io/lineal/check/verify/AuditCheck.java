package io.lineal.check.verify;

import io.lineal.check.history.Call;
import io.lineal.check.history.History;
import io.lineal.check.history.Request.Level;
import io.lineal.cluster.fault.Fault;
import io.lineal.verify.PartitionReport;
import java.util.List;
import java.util.function.Consumer;

/** Compares the final state of every replica with the others and with what clients were told. */
final class AuditCheck {
  private final History history;
  private final Consumer<Violation> violations;
  private final List<Fault> destructions;

  AuditCheck(History history, Consumer<Violation> violations) {
    this.history = history;
    this.violations = violations;
    destructions = history.findFaults(Fault.Kind.DESTROY_SITE);
  }

  void checkReplicas() {
    for (PartitionReport audit : history.audits()) {
      if (audit.differingKeyCount() > 0 || audit.laggingKeyCount() > 0) {
        violations.accept(Violation.of("P2", "replicas differ: " + audit));
      }
    }
  }

  void checkKey(Timeline timeline) {
    List<Call> audits =
        timeline.getVersionedCalls().stream()
            .filter(call -> call.isSuccessfulRead(Level.AUDIT))
            .toList();
    if (audits.isEmpty()) {
      return;
    }
    Call oldest = audits.getFirst();
    if (oldest.getVersion() != audits.getLast().getVersion()) {
      violations.accept(
          history.copiedSites().contains(oldest.site())
              ? Violation.of(
                  "P13",
                  "a replica lacks a version after a checkpoint copy",
                  oldest,
                  audits.getLast())
              : Violation.of("P2", "a replica lacks a version", oldest, audits.getLast()));
    }
    List<Call> lostCalls =
        timeline.getVersionedCalls().stream()
            .filter(
                call ->
                    call.getVersion() > oldest.getVersion()
                        && call.endNanos() < oldest.startNanos())
            .filter(call -> call.request().level() != Level.AUDIT && !mayBeLost(call))
            .toList();
    lostCalls.stream()
        .filter(Call::isAcknowledgedWrite)
        .findFirst()
        .ifPresent(
            write ->
                violations.accept(
                    Violation.of(
                        write.request().siteCount() > 1 ? "T5" : "P1",
                        "a replica lacks an acknowledged write",
                        write,
                        oldest)));
    lostCalls.stream()
        .filter(Call::isSuccessfulRead)
        .findFirst()
        .ifPresent(
            read ->
                violations.accept(
                    Violation.of("P11", "a replica lacks a version that was read", read, oldest)));
  }

  /** A destroyed site loses what it had not shipped, though a LATEST read may have returned it. */
  private boolean mayBeLost(Call call) {
    return destructions.stream()
        .anyMatch(
            fault ->
                call.startNanos() < fault.endNanos()
                    && (call.isLatestRead()
                        || (fault.site() == call.site() && call.request().siteCount() < 2)));
  }
}
