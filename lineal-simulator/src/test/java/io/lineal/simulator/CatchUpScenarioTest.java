package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.spi.Transport;
import io.lineal.protocol.Operation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * X7: site 2 returns from a cut with a backlog of its own writes, and the standby of site 0 stops
 * acknowledging pushes.
 */
class CatchUpScenarioTest extends ScriptedScenario {
  private static final int BACKLOG_COUNT = 20_000;
  private static final int BACKLOG_WRITES_PER_MILLISECOND = 10;

  private long pausedSequence;

  CatchUpScenarioTest() {
    super(/* importsByValue= */ false, /* retentionBytes= */ 100 << 20);
  }

  @BeforeEach
  void healCutWithStalledStandby() {
    liveness.checkConvergence();
    awaitVersion(write(1, KEY, Operation.UPDATE, encodeField("name"), /* masterSite= */ 1));
    awaitVersion(write(2, OTHER_KEY, Operation.UPDATE, encodeField("name"), /* masterSite= */ 2));
    liveness.checkConvergence();
    Runnable heal = cluster.network.isolateSite(2);
    for (int index = 1; index <= BACKLOG_COUNT; index++) {
      update(2, OTHER_KEY, "isolated");
      environment.loop.runFor(MILLISECOND / BACKLOG_WRITES_PER_MILLISECOND);
    }
    environment.loop.runFor(SECOND);

    Node leader = cluster.selectLeader(0);
    cluster.network.stallLane(
        leader, cluster.getNodes(0).getLast(), Transport.Lane.STREAM, 30 * SECOND);
    heal.run();
    environment.loop.runFor(2 * SECOND);
    pausedSequence = getImportedSequence();
  }

  @Test
  void replayPausesWhileLiveImportsContinue() {
    long version = awaitVersion(update(1, KEY, "live"));
    environment.loop.runFor(SECOND);

    assertThat(cluster.selectLeader(0).getStatus().cursor().get(1)).isEqualTo(version - 1);
    assertThat(getImportedSequence()).isEqualTo(pausedSequence).isLessThan(BACKLOG_COUNT);
  }

  @Test
  void pausedReplayAdvancesByAsManyMutationsAsItsOriginCommits() {
    for (int index = 0; index < 10; index++) {
      awaitVersion(update(2, OTHER_KEY, "live"));
    }
    environment.loop.runFor(SECOND);

    assertThat(getImportedSequence()).isEqualTo(pausedSequence + 10);
  }

  @Test
  void replayEndsIfTheStandbyMakesNoProgress() {
    waitUntil(() -> getImportedSequence() == BACKLOG_COUNT);
  }

  private long getImportedSequence() {
    return cluster.selectLeader(0).getStatus().cursor().get(2);
  }
}
