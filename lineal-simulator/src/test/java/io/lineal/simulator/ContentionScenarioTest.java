package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** M5, M7, M8: five sites write one record. Every round trip is between 70 and 210 ms. */
class ContentionScenarioTest extends ScriptedScenario {
  private static final int SITE_COUNT = 5;

  private final List<Status> statuses = new ArrayList<>();
  private int pendingCount;
  private long maxLatencyNanos;

  ContentionScenarioTest() {
    super(
        new Configuration(
            List.of(1, 1, 1, 1, 1),
            /* importsByValue= */ true,
            /* suspicionTimeout= */ Duration.ofMillis(250),
            /* historyBytes= */ 16 << 20,
            /* memoryBytes= */ 8L << 20,
            /* retentionBytes= */ 100 << 20,
            /* maxLogBytes= */ 1L << 30,
            FaultRates.NONE));
  }

  @BeforeEach
  void insertRecordAtSiteZero() {
    for (int source = 0; source < SITE_COUNT; source++) {
      for (int target = 0; target < SITE_COUNT; target++) {
        cluster.network.addLatency(source, target, source == target ? 0 : 30 * MILLISECOND);
      }
    }
    liveness.checkConvergence();
    awaitVersion(update(0, KEY, "name"));
    liveness.checkConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 400})
  void recordThatAllSitesWriteStaysAtItsMaster(int writesPerSecond) {
    writeFromAllSites(writesPerSecond, 20 * SECOND);

    assertThat(statuses).containsOnly(Status.OK);
    assertThat(environment.getCoverage().getOrDefault(Coverage.MOVE, 0L)).isZero();
    assertThat(maxLatencyNanos).isLessThan(250 * MILLISECOND);
  }

  @Test
  void contendedRecordFollowsTheFourthWriteOfAUser() {
    writeFromAllSites(400, 2 * SECOND);
    awaitVersion(update(0, KEY, "name"));

    for (int index = 0; index < 4; index++) {
      assertThat(cluster.timelines.getMasterSite(KEY)).isZero();
      awaitVersion(update(3, KEY, "name"));
    }

    assertThat(cluster.timelines.getMasterSite(KEY)).isEqualTo(3);
  }

  @Test
  void contendedRecordFollowsTheOverlappingWritesOfItsOnlyWriter() {
    writeFromAllSites(400, 2 * SECOND);

    for (int index = 0; index < 400; index++) {
      submitUpdate(3, KEY, trackRequest());
      environment.loop.runFor(2 * MILLISECOND);
    }

    assertThat(cluster.timelines.getMasterSite(KEY)).isEqualTo(3);
  }

  @Test
  void recordFollowsThreeOverlappingWritesOnceItsContentionHasExpired() {
    writeFromAllSites(400, 2 * SECOND);
    awaitVersion(update(0, KEY, "name"));
    environment.loop.runFor(11 * SECOND);

    for (int index = 0; index < 3; index++) {
      submitUpdate(3, KEY, trackRequest());
    }
    waitUntil(() -> pendingCount == 0);

    assertThat(cluster.timelines.getMasterSite(KEY)).isEqualTo(3);
  }

  @Test
  void requestsReachRecordThatKeepsMoving() {
    moveRecordInCircle(0);

    for (int index = 0; index < 20; index++) {
      long deadlineNanos = environment.loop.getNanos() + TIMEOUT;
      cluster.replyChecker.submitRead(
          cluster.selectLeader(4),
          new ReadRequest(0, KEY, deadlineNanos, ReadLevel.LATEST, 0),
          trackRequest());
      submitUpdate(4, KEY, trackRequest());
      environment.loop.runFor(330 * MILLISECOND);
    }
    waitUntil(() -> pendingCount == 0);

    assertThat(statuses).containsOnly(Status.OK);
    assertThat(maxLatencyNanos).isLessThan(2 * SECOND);
  }

  @Test
  void floodOfOneKeyLeavesCapacityForOtherKeys() {
    Key hotKey = Key.of("hot");
    awaitVersion(write(0, hotKey, Operation.UPDATE, encodeLargeField(20_000), /* masterSite= */ 0));

    for (int index = 0; index < 10; index++) {
      for (int count = 0; count < 1500; count++) {
        submitUpdate(0, hotKey, _ -> {});
      }
      submitUpdate(0, KEY, trackRequest());
      environment.loop.runFor(10 * MILLISECOND);
    }
    waitUntil(() -> pendingCount == 0);

    assertThat(statuses).containsOnly(Status.OK);
    assertThat(maxLatencyNanos).isLessThan(20 * MILLISECOND);
  }

  /** Sites 0 to 3 each pass the record on about 50 ms after it has arrived. */
  private void moveRecordInCircle(int site) {
    int nextSite = (site + 1) % 4;
    Write move = createWrite(KEY, Operation.MOVE, Bytes.EMPTY, nextSite);
    cluster.replyChecker.submitWrite(
        cluster.selectLeader(site), move, _ -> awaitArrival(nextSite, move.version));
  }

  private void awaitArrival(int site, long version) {
    long deadlineNanos = environment.loop.getNanos() + TIMEOUT;
    cluster.replyChecker.submitRead(
        cluster.selectLeader(site),
        new ReadRequest(0, KEY, deadlineNanos, ReadLevel.MONOTONIC, version),
        _ -> environment.loop.schedule(50 * MILLISECOND, () -> moveRecordInCircle(site)));
  }

  private void writeFromAllSites(int writesPerSecond, long durationNanos) {
    for (long index = 0; index < writesPerSecond * durationNanos / SECOND; index++) {
      submitUpdate(environment.random.nextInt(SITE_COUNT), KEY, trackRequest());
      environment.loop.runFor(SECOND / writesPerSecond);
    }
    waitUntil(() -> pendingCount == 0);
  }

  private Consumer<Reply> trackRequest() {
    long startNanos = environment.loop.getNanos();
    pendingCount++;
    return reply -> {
      pendingCount--;
      statuses.add(reply.status());
      maxLatencyNanos = Math.max(maxLatencyNanos, environment.loop.getNanos() - startNanos);
    };
  }
}
