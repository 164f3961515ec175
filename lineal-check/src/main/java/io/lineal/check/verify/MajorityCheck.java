package io.lineal.check.verify;

import io.lineal.check.history.History;
import io.lineal.check.history.KeyClass;
import io.lineal.cluster.fault.Fault;
import java.util.function.Consumer;

/** P1: a site commits nothing while a majority of its queue nodes is dead. */
final class MajorityCheck {
  private final History history;
  private final Consumer<Violation> violations;

  MajorityCheck(History history, Consumer<Violation> violations) {
    this.history = history;
    this.violations = violations;
  }

  void checkWrites() {
    for (Fault outage : history.findFaults(Fault.Kind.NO_QUEUE_MAJORITY)) {
      history.calls().stream()
          .filter(call -> call.isAcknowledgedWrite() && call.isDuring(outage))
          .filter(write -> write.site() == outage.site() && KeyClass.isProbeKey(write.getKey()))
          .findFirst()
          .map(
              write -> Violation.of("P1", "a minority of the queue nodes committed a write", write))
          .ifPresent(violations);
    }
  }
}
