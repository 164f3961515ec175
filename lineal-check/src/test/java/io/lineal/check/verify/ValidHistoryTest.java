package io.lineal.check.verify;

import static io.lineal.check.history.Request.Level.ANY;
import static io.lineal.check.history.Request.Level.AUDIT;
import static io.lineal.check.history.Request.Level.LATEST;
import static io.lineal.check.history.Request.Level.MONOTONIC;
import static io.lineal.check.verify.HistoryBuilder.KEY;
import static io.lineal.check.verify.HistoryBuilder.createUpdate;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.check.history.Request;
import io.lineal.check.history.Response.Outcome;
import io.lineal.cluster.fault.Fault;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Histories that resemble violations, but that the guarantees allow. Call 1 writes version 1. */
final class ValidHistoryTest {
  private final HistoryBuilder history = new HistoryBuilder().addWrite(createUpdate(), 1);

  @Test
  void acceptsStaleReads() {
    history
        .addWrite(createUpdate(), 2)
        .addRead(ANY, 1, 1)
        .useSite(1)
        .addRead(MONOTONIC, 0, Map.of());
    assertValid();
  }

  @Test
  void acceptsIndeterminateWriteThatWasNeverApplied() {
    history
        .addFailure(createUpdate(), Outcome.UNKNOWN)
        .addWrite(createUpdate(), 2)
        .addRead(AUDIT, 2, 3);
    assertValid();
  }

  @Test
  void acceptsIndeterminateWriteThatNoReadIdentifies() {
    history.addFailure(createUpdate("password"), Outcome.UNKNOWN).addWrite(createUpdate(), 3);
    history.addRead(LATEST, 3, Map.of(Request.WRITER_FIELD, 3L, "password", 2L));
    assertValid();
  }

  @Test
  void acceptsIndeterminateMoveAfterIndeterminateUpdate() {
    history
        .addFailure(createUpdate(), Outcome.UNKNOWN)
        .addFailure(Request.createMove(KEY, 1), Outcome.UNKNOWN)
        .addRead(LATEST, 3, 2);
    assertValid();
  }

  @Test
  void acceptsInsertAfterIndeterminateDelete() {
    history
        .addFailure(Request.createDelete(KEY), Outcome.UNKNOWN)
        .addWrite(createUpdate().withCondition(Request.IF_ABSENT), 3);
    assertValid();
  }

  @Test
  void acceptsLateWriteWhoseConnectionFailed() {
    history
        .addFailure(createUpdate(), Outcome.NO_REPLY)
        .addWrite(createUpdate(), 2)
        .addRead(LATEST, 3, 2);
    assertValid();
  }

  @Test
  void acceptsLossOfSingleSiteWriteWithItsSite() {
    history
        .addWrite(createUpdate(), 2)
        .addFault(Fault.Kind.DESTROY_SITE, 0, 0)
        .useSite(1)
        .addRead(AUDIT, 1, 1);
    assertValid();
  }

  private void assertValid() {
    assertThat(HistoryChecker.findViolations(history.build())).isEmpty();
  }
}
