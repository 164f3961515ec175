package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Key;
import io.lineal.protocol.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** O4: site 2 returns from a cut, over a link whose one queue also carries its requests. */
class SlowLinkScenarioTest {
  private static final long MEGABIT_BYTES = 125_000;
  private static final int BACKLOG_BYTES = 40_000_000;

  @ParameterizedTest
  @CsvSource({
    "20, 20000, false",
    "20, 20000, true",
    "20, 500000, false",
    "20, 500000, true",
    "60, 20000, false"
  })
  void catchUpUsesTheLinkAndStarvesNoRequest(int megabits, int recordBytes, boolean copies) {
    CatchUp catchUp = new CatchUp(recordBytes, copies);
    long bytesPerSecond = megabits * MEGABIT_BYTES;
    SharedLink link = catchUp.cluster.network.limitBandwidth(2, bytesPerSecond);

    long durationNanos = catchUp.runUntilCurrent();

    assertThat(catchUp.environment.getCoverage().containsKey(Coverage.CHECKPOINT_COPY))
        .isEqualTo(copies);
    assertThat(catchUp.replies).isNotEmpty().containsOnly(Status.OK);
    assertThat(catchUp.maxWriteNanos).isLessThan(1500 * MILLISECOND);
    assertThat(link.getMaxQueueNanos()).isLessThan(SECOND);
    assertThat(durationNanos).isLessThan(BACKLOG_BYTES * SECOND / (bytesPerSecond * 2 / 3));
  }

  @Test
  void fastLinkDeliversTheBacklogWithinAFewRoundTrips() {
    CatchUp catchUp = new CatchUp(20_000, /* copies= */ false);
    catchUp.cluster.network.limitBandwidth(2, 1000 * MEGABIT_BYTES);

    // Without slow start, this takes 2.4 s or more.
    assertThat(catchUp.runUntilCurrent()).isLessThanOrEqualTo(2 * SECOND);
  }

  /** The sources are idle. Otherwise their random waits for spare time would set the rate. */
  @Test
  void fastLinkDeliversACopyWithinAFewRoundTrips() {
    CatchUp catchUp = new CatchUp(20_000, /* copies= */ true);
    catchUp.cluster.network.limitBandwidth(2, 1000 * MEGABIT_BYTES);
    catchUp.cluster.nodes.forEach(node -> node.getProcess().disableBackgroundDelay());
    Node leader = catchUp.cluster.selectLeader(2);
    List<Long> copiedBytes = new ArrayList<>();
    catchUp.environment.loop.schedule(
        1200 * MILLISECOND, () -> copiedBytes.add(leader.getStatus().counters().copiedBytes()));

    // Without slow start, half of the copy takes over 1.2 s.
    assertThat(catchUp.runUntilCurrent()).isLessThanOrEqualTo(2 * SECOND);
    catchUp.waitUntil(() -> !copiedBytes.isEmpty());
    assertThat(copiedBytes.getFirst()).isGreaterThan(BACKLOG_BYTES / 2);
  }

  @Test
  void streamResumesWithoutAStallTimeoutAfterTheHeal() {
    CatchUp catchUp = new CatchUp(20_000, /* copies= */ false);
    long sequenceBeforeHeal = catchUp.getCursor().get(0);

    catchUp.heal.run();
    catchUp.environment.loop.runFor(500 * MILLISECOND);

    assertThat(catchUp.getCursor().get(0)).isGreaterThan(sequenceBeforeHeal);
  }

  @Test
  void longerRouteDoesNotThrottleTheCatchUp() {
    CatchUp catchUp = new CatchUp(20_000, /* copies= */ false);
    catchUp.cluster.network.addLatency(0, 2, 200 * MILLISECOND);
    catchUp.cluster.network.addLatency(1, 2, 200 * MILLISECOND);

    long durationNanos = catchUp.runUntilCurrent();
    assertThat(durationNanos).isLessThan(10 * SECOND);
  }

  /** A cluster in which sites 0 and 1 have each written half of the backlog during the cut. */
  private static final class CatchUp extends ScriptedScenario {
    private static final int PROBE_KEY_COUNT = 100;

    private final List<Status> replies = new ArrayList<>();
    private final Runnable heal;
    private long maxWriteNanos;

    private CatchUp(int recordBytes, boolean copies) {
      super(
          new Configuration(
              List.of(1, 1, 1),
              /* importsByValue= */ true,
              /* suspicionTimeout= */ Duration.ofMillis(250),
              /* historyBytes= */ 1 << 20,
              /* memoryBytes= */ 1L << 30,
              /* retentionBytes= */ copies ? 4 << 20 : 200 << 20,
              /* maxLogBytes= */ 400 << 20,
              FaultRates.NONE,
              /* copyBytesPerSecond= */ 1L << 30));
      liveness.checkConvergence();
      for (int index = 0; index < PROBE_KEY_COUNT; index++) {
        submitUpdate(0, Key.of("probe" + index), _ -> {});
      }
      environment.loop.runFor(2 * SECOND);
      heal = cluster.network.isolateSite(2);
      byte[] fields = encodeLargeField(recordBytes);
      int recordCount = BACKLOG_BYTES / recordBytes;
      for (int index = 0; index < recordCount; index++) {
        submitUpdate(index % 2, Key.of("user" + index), fields, _ -> {});
        environment.loop.runFor(10 * SECOND / recordCount);
      }
      environment.loop.runFor(30 * SECOND);
    }

    /** Heals the cut, and returns the time until site 2 has the backlog. It writes meanwhile. */
    private long runUntilCurrent() {
      List<Long> backlogEnd = cluster.selectLeader(0).getStatus().cursor();
      long startNanos = environment.loop.getNanos();
      heal.run();
      environment.loop.runFor(SECOND);
      for (int index = 0; !hasReached(backlogEnd); index++) {
        assertThat(index).isLessThan(2 * PROBE_KEY_COUNT);
        long sentNanos = environment.loop.getNanos();
        submitUpdate(
            2,
            Key.of("probe" + index % PROBE_KEY_COUNT),
            reply -> {
              replies.add(reply.status());
              maxWriteNanos = Math.max(maxWriteNanos, environment.loop.getNanos() - sentNanos);
            });
        environment.loop.runFor(200 * MILLISECOND);
      }
      long durationNanos = environment.loop.getNanos() - startNanos;
      liveness.checkConvergence();
      return durationNanos;
    }

    private List<Long> getCursor() {
      return cluster.selectLeader(2).getStatus().cursor();
    }

    private boolean hasReached(List<Long> target) {
      List<Long> cursor = getCursor();
      return cursor.get(0) >= target.get(0) && cursor.get(1) >= target.get(1);
    }
  }
}
