package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.SiteSet;
import io.lineal.protocol.Key;
import io.lineal.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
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

  /** P26: the first write to an inherited record reads it, and so does the successor's scan. */
  @Test
  void noWriteIsRefusedJustAfterATakeover() {
    liveness.checkConvergence();
    List<Key> keys = IntStream.range(0, 1000).mapToObj(index -> Key.of("user" + index)).toList();
    keys.stream().map(key -> update(0, key, "name")).toList().forEach(this::awaitVersion);
    liveness.checkConvergence();
    for (Node node : cluster.nodes) {
      node.crash();
      node.start();
      node.getStore().setCapacity(10); // Keeps the records out of the cache until the takeover.
    }
    liveness.checkConvergence();
    var _ = cluster.network.isolateSite(0);
    var _ = cluster.takeoverOperator.orderTakeover(1, SiteSet.EMPTY.with(0));
    assertThat(
            environment.loop.runUntil(
                () -> cluster.timelines.takeoverChecker.isTakenOver(0), 30 * SECOND))
        .isTrue();
    for (Node node : cluster.nodes) {
      node.getStore().setCapacity(keys.size());
      node.getStore().setLoadLatency(200 * MILLISECOND);
    }
    environment.loop.runFor(SECOND);
    List<Status> statuses = new ArrayList<>();

    for (int index = 0; index < keys.size(); index++) {
      submitUpdate(1 + index % 2, keys.get(index), reply -> statuses.add(reply.status()));
    }
    assertThat(cluster.takeoverOperator.isIdle()).isFalse();
    waitUntil(() -> statuses.size() == keys.size());

    assertThat(statuses).containsOnly(Status.OK);
  }
}
