package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** S6, O3: site 0 replays a backlog of site 1, while its slow standby throttles its leader. */
class ThrottledCatchUpScenarioTest extends ScriptedScenario {
  private static final int BACKLOG_COUNT = 30_000;
  private static final int BACKLOG_KEY_COUNT = 200;
  private static final int REQUEST_COUNT = 12;

  private final Node leader = cluster.getNodes(0).getFirst();

  ThrottledCatchUpScenarioTest() {
    super(
        new Configuration(
            List.of(2, 1),
            /* importsByValue= */ true,
            /* suspicionTimeout= */ Duration.ofSeconds(1),
            /* historyBytes= */ 4 << 20,
            /* memoryBytes= */ 400 << 10,
            /* retentionBytes= */ 100 << 20,
            /* maxLogBytes= */ 200 << 20,
            FaultRates.NONE));
  }

  @BeforeEach
  void healCutWithSlowStandby() {
    liveness.checkConvergence();
    liveness.checkPreferredLeaders();
    insertAtSiteOne(KEY);
    for (int index = 0; index < BACKLOG_KEY_COUNT; index++) {
      insertAtSiteOne(createKey(index));
    }
    liveness.checkConvergence();
    Runnable heal = cluster.network.isolateSite(0);
    for (int index = 0; index < BACKLOG_COUNT; index++) {
      submitUpdate(1, createKey(index), _ -> {});
      environment.loop.runFor(MILLISECOND / 4);
    }
    cluster.getNodes(0).getLast().setApplyTime(MILLISECOND);
    heal.run();
    environment.loop.runFor(3 * SECOND);
  }

  @Test
  void readOfANewerVersionIsForwardedOnce() {
    long previousForwardCount = countForwards();
    for (int index = 0; index < REQUEST_COUNT; index++) {
      long version = awaitVersion(update(1, KEY, "name"));
      long deadlineNanos = environment.loop.getNanos() + TIMEOUT;
      ReadRequest read = new ReadRequest(0, KEY, deadlineNanos, ReadLevel.MONOTONIC, version);
      List<Reply> replies = new ArrayList<>();
      cluster.replyChecker.submitRead(leader, read, replies::add);
      waitUntil(() -> !replies.isEmpty());
      assertThat(replies.getFirst().getVersion()).isEqualTo(version);
    }

    assertThat(leader.getStatus().cursor().get(1)).isLessThan(BACKLOG_COUNT);
    assertThat(countForwards() - previousForwardCount).isEqualTo(REQUEST_COUNT);
  }

  private void insertAtSiteOne(Key key) {
    awaitVersion(write(1, key, Operation.UPDATE, encodeField("name"), /* masterSite= */ 1));
  }

  private long countForwards() {
    return leader.getStatus().counters().forwards();
  }

  private static Key createKey(int index) {
    return Key.of("backlog" + index % BACKLOG_KEY_COUNT);
  }
}
