package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Key;
import io.lineal.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A leader whose disk reads are slow gets a burst of writes to uncached records. */
class BurstScenarioTest extends ScriptedScenario {
  private static final int WRITE_COUNT = 2000;

  BurstScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
  }

  @Test
  void noWriteIsRefused() {
    liveness.checkConvergence();
    cluster.selectLeader(0).getStore().setLoadLatency(200 * MILLISECOND);
    awaitVersion(update(0, KEY, "name"));

    List<Status> statuses = new ArrayList<>();
    for (int index = 0; index < WRITE_COUNT; index++) {
      submitUpdate(0, Key.of("user" + index), reply -> statuses.add(reply.status()));
    }

    waitUntil(() -> statuses.size() == WRITE_COUNT);
    assertThat(statuses).containsOnly(Status.OK);
  }
}
