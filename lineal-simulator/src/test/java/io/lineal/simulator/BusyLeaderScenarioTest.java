package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Key;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader whose writer awaits each reply, and so makes it append without a pause. */
class BusyLeaderScenarioTest extends ScriptedScenario {
  BusyLeaderScenarioTest() {
    super(
        new Configuration(
            List.of(2),
            /* importsByValue= */ true,
            /* suspicionTimeout= */ Duration.ofMillis(250),
            /* historyBytes= */ 16 << 20,
            /* memoryBytes= */ 1L << 30,
            /* retentionBytes= */ 100L << 20,
            /* maxLogBytes= */ 1000L << 20,
            FaultRates.NONE));
  }

  /** The delay sets the phase between the ticks of the leader and the statuses of the standby. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10, 20, 30, 40})
  void preferredNodeLeadsAgainAfterItsRestart(int delayMillis) {
    assertPreferredNodeLeadsAgain(delayMillis);
  }

  /** The leader appends over a dozen entries while a push and a status travel. */
  @Test
  void preferredNodeLeadsAgainOverASlowLocalNetwork() {
    cluster.network.addLatency(0, 0, 6 * EventLoop.MILLISECOND);
    assertPreferredNodeLeadsAgain(0);
  }

  private void assertPreferredNodeLeadsAgain(int delayMillis) {
    liveness.checkConvergence();
    Node preferred = cluster.getNodes(0).getFirst();
    Node substitute = cluster.getNodes(0).getLast();
    cluster.getLog(0).setMaxLatency(400 * EventLoop.MICROSECOND);
    preferred.crash();
    waitUntil(substitute::isLeader);
    updateWhileLeading(substitute, KEY);
    environment.loop.runFor(2 * SECOND + delayMillis * EventLoop.MILLISECOND);

    preferred.start();

    assertThat(environment.loop.runUntil(preferred::isLeader, 15 * SECOND)).isTrue();
  }

  private void updateWhileLeading(Node node, Key key) {
    if (node.isLeader()) {
      submitUpdate(
          0,
          key,
          _ ->
              environment.loop.schedule(
                  environment.drawDuration(1, 100 * EventLoop.MICROSECOND),
                  () -> updateWhileLeading(node, key)));
    }
  }
}
