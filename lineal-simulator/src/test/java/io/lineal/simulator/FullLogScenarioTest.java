package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** O5: a site that is cut off cannot trim, and is offered an eighth of its log per second. */
class FullLogScenarioTest extends ScriptedScenario {
  private static final int MAX_LOG_BYTES = 8_000_000;
  private static final int WRITES_PER_SECOND = 200;

  FullLogScenarioTest() {
    super(/* importsByValue= */ true, MAX_LOG_BYTES / 2, MAX_LOG_BYTES, FaultRates.NONE);
  }

  @Test
  void writesSlowDownWhileTheLogIsNearlyFull() {
    liveness.checkConvergence();
    cluster.network.isolateSite(0);

    for (int second = 0; second < 15; second++) {
      assertThat(offerWritesForOneSecond()).contains(Status.OK).doesNotContain(Status.QUEUE_FULL);
    }
    for (int second = 0; second < 20; second++) {
      offerWritesForOneSecond();
    }

    assertThat(offerWritesForOneSecond()).containsOnly(Status.QUEUE_FULL);
  }

  private List<Status> offerWritesForOneSecond() {
    List<Status> replies = new ArrayList<>();
    byte[] fields = encodeLargeField(MAX_LOG_BYTES / 8 / WRITES_PER_SECOND);
    for (int index = 0; index < WRITES_PER_SECOND; index++) {
      submitUpdate(0, KEY, fields, reply -> replies.add(reply.status()));
      environment.loop.runFor(1000 * MILLISECOND / WRITES_PER_SECOND);
    }
    return List.copyOf(replies);
  }
}
