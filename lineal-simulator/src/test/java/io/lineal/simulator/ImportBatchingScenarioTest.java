package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Site 1 imports a write of site 0 every 10 ms. */
class ImportBatchingScenarioTest extends ScriptedScenario {
  private static final int WRITE_COUNT = 300;
  private static final long WRITE_INTERVAL = 10 * MILLISECOND;

  ImportBatchingScenarioTest() {
    super(/* importsByValue= */ false, /* retentionBytes= */ 1 << 20);
  }

  @BeforeEach
  void scheduleWrites() {
    liveness.checkConvergence();
    submitUpdate(0, KEY, _ -> {});
    environment.loop.runFor(SECOND);
    for (int index = 0; index < WRITE_COUNT; index++) {
      environment.loop.schedule(index * WRITE_INTERVAL, () -> submitUpdate(0, KEY, _ -> {}));
    }
  }

  @Test
  void importsThatNoRequestAwaitsShareEntries() {
    long startPosition = cluster.getLog(1).getLastPosition();

    environment.loop.runFor(WRITE_COUNT * WRITE_INTERVAL + 200 * MILLISECOND);

    assertThat(cluster.getLog(1).getLastPosition() - startPosition).isLessThan(WRITE_COUNT / 2);
    assertThat(cluster.selectLeader(1).getStatus().cursor())
        .isEqualTo(cluster.selectLeader(0).getStatus().cursor());
  }

  @Test
  void importOfAForwardedWriteIsNotPostponed() {
    LongSummaryStatistics latencies = new LongSummaryStatistics();
    List<Status> statuses = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      long startNanos = environment.loop.getNanos();
      submitUpdate(
          1,
          KEY,
          reply -> {
            statuses.add(reply.status());
            latencies.accept(environment.loop.getNanos() - startNanos);
          });
      environment.loop.runFor(131 * MILLISECOND);
    }
    waitUntil(() -> statuses.size() == 20);

    assertThat(statuses).containsOnly(Status.OK);
    // The round trip is constant, and a postponed import would wait for 0 to 25 ms.
    assertThat(latencies.getMax() - latencies.getMin()).isLessThan(15 * MILLISECOND);
  }
}
