package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Key;
import io.lineal.protocol.Status;
import java.util.EnumMap;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** O7: site 1 forwards more writes in one burst than site 0 can take within their timeout. */
class WriteBurstScenarioTest extends ScriptedScenario {
  private static final int CAPACITY_PER_SECOND = 50;
  private static final int WRITE_COUNT = 600;

  WriteBurstScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
  }

  @BeforeEach
  void limitMaster() {
    insertKeyThrough(1);
    cluster.network.limitForwardRate(CAPACITY_PER_SECOND);
  }

  @Test
  void writesBeyondTheCapacityAreRefused() {
    Map<Status, Integer> countsByStatus = new EnumMap<>(Status.class);

    for (int index = 0; index < WRITE_COUNT; index++) {
      submitUpdate(
          1,
          Key.of("user" + index),
          reply -> countsByStatus.merge(reply.status(), 1, Integer::sum));
      environment.loop.runFor(SECOND / (30 * CAPACITY_PER_SECOND));
    }
    environment.loop.runFor(2 * TIMEOUT);

    assertThat(countsByStatus).doesNotContainKey(Status.UNKNOWN);
  }

  /** Bug 95: the master takes 100 writes within their timeout. */
  @Test
  void writesBeyondTheCapacityAreRefusedWithinTheDefaultTimeout() {
    Map<Status, Integer> countsByStatus = submitBurstWithDefaultTimeout();

    assertThat(countsByStatus).doesNotContainKey(Status.UNKNOWN);
  }

  @Test
  void writesBeyondTheCapacityAreRefusedAfterAStallOfTheLink() {
    Runnable heal =
        cluster.network.cutLinks(
            (from, to) -> from.site + to.site == 1, /* buffersMessages= */ true);
    for (int index = 0; index < 10; index++) {
      submitUpdate(1, Key.of("stalled" + index), _ -> {});
    }
    environment.loop.runFor(SECOND);
    heal.run();
    environment.loop.runFor(SECOND / 2);

    assertThat(submitBurstWithDefaultTimeout()).containsOnlyKeys(Status.OK, Status.OVERLOADED);
  }

  private Map<Status, Integer> submitBurstWithDefaultTimeout() {
    Map<Status, Integer> countsByStatus = new EnumMap<>(Status.class);
    for (int index = 0; index < WRITE_COUNT; index++) {
      cluster.replyChecker.submitWrite(
          cluster.selectLeader(1),
          createDefaultUpdate(Key.of("user" + index)),
          reply -> countsByStatus.merge(reply.status(), 1, Integer::sum));
      environment.loop.runFor(SECOND / (30 * CAPACITY_PER_SECOND));
    }
    environment.loop.runFor(TIMEOUT);
    assertThat(countsByStatus).containsKey(Status.OK);
    return countsByStatus;
  }
}
