package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Operation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Site 0 is rebuilt while the only other replica that has one of its inserts is stopped. */
class LostInsertScenarioTest extends ScriptedScenario {
  private final Node stoppedNode = cluster.getNodes(1).getLast();

  LostInsertScenarioTest() {
    super(/* importsByValue= */ false, /* retentionBytes= */ 50_000);
  }

  @BeforeEach
  void loseInsert() {
    liveness.checkConvergence();
    Node otherNode = cluster.getNodes(1).getFirst();
    Runnable heal = cluster.network.isolateSite(2);
    otherNode.crash();
    environment.loop.runFor(5 * SECOND);
    awaitVersion(write(0, KEY, Operation.UPDATE, encodeField("name"), /* masterSite= */ 0));
    environment.loop.runFor(300 * SECOND); // A checkpoint makes the record durable.
    stoppedNode.crash();
    assertThat(stoppedNode.getDisk().getKeys()).contains(KEY);

    destroySiteZero();
    otherNode.start();
    heal.run();
    rebuildSiteZero();
    stoppedNode.start();
    liveness.checkConvergence();
    assertThat(awaitVersion(readAny(1, KEY))).isZero();
  }

  @Test
  void lostInsertIsRemovedFromTheDisk() {
    environment.loop.runFor(600 * SECOND);

    assertThat(stoppedNode.getDisk().getKeys()).doesNotContain(KEY);
  }
}
