package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Status;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** M6: one of two sites is drained and switched off, and the other writes more than its log. */
class DrainedPeerScenarioTest extends ScriptedScenario {
  private static final int MAX_LOG_BYTES = 400_000;
  private static final int FIELD_BYTES = 10_000;

  DrainedPeerScenarioTest() {
    super(
        new Configuration(
            List.of(2, 2),
            /* importsByValue= */ true,
            /* suspicionTimeout= */ Duration.ofMillis(250),
            /* historyBytes= */ 4000,
            /* memoryBytes= */ 1L << 30,
            /* retentionBytes= */ MAX_LOG_BYTES / 8,
            MAX_LOG_BYTES,
            FaultRates.NONE));
  }

  @BeforeEach
  void drainSiteOne() {
    insertKeyThrough(1);
    var _ = cluster.operator.drain(1);
    waitUntil(() -> cluster.operator.isDrained(1));
  }

  @Test
  void noWriteFailsWhileTheDrainedSiteRuns() {
    assertThat(writeTwiceTheLogSize()).containsOnly(Status.OK);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 92: the log of one of two sites fills while the other is drained and off",
      withExceptions = AssertionError.class)
  void noWriteFailsWhileTheDrainedSiteIsOff() {
    cluster.getNodes(1).forEach(Node::crash);

    assertThat(writeTwiceTheLogSize()).containsOnly(Status.OK);
  }

  private Set<Status> writeTwiceTheLogSize() {
    Set<Status> statuses = EnumSet.noneOf(Status.class);
    for (int count = 0; count < 2 * MAX_LOG_BYTES / FIELD_BYTES; count++) {
      submitUpdate(0, KEY, encodeLargeField(FIELD_BYTES), reply -> statuses.add(reply.status()));
      environment.loop.runFor(2 * SECOND);
    }
    return statuses;
  }
}
