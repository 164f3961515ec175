package io.lineal.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackgroundQueueTest {
  private static final long RUN_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long LIVE_PERIOD_NANOS = Duration.ofMillis(1).toNanos();
  private static final long TURN_NANOS = LIVE_PERIOD_NANOS / 10;

  private final FakeLoop loop = new FakeLoop();
  private final BackgroundQueue queue = new BackgroundQueue(loop);
  private long turnCount;

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.3, 0.6})
  void backgroundWorkTakesWhatLiveWorkLeaves(double liveUtilization) {
    runLiveWork(liveUtilization);
    queue.add(this::runTurn);

    loop.runUntil(RUN_NANOS);

    assertThat((double) turnCount * TURN_NANOS / RUN_NANOS)
        .isCloseTo(BackgroundQueue.MAX_UTILIZATION - liveUtilization, within(0.01));
  }

  @Test
  void backgroundWorkProgressesUnderHeavyLiveWork() {
    runLiveWork(0.9);
    queue.add(this::runTurn);

    loop.runUntil(RUN_NANOS);

    long delayNanos = BackgroundQueue.MAX_DELAY_NANOS;
    assertThat(turnCount)
        .isBetween(RUN_NANOS / (delayNanos + LIVE_PERIOD_NANOS), RUN_NANOS / delayNanos + 1);
  }

  @Test
  void tasksRunOnceAndInOrder() {
    List<String> names = new ArrayList<>();
    queue.add(
        () -> {
          names.add("first");
          queue.add(() -> names.add("third"));
        });
    queue.add(() -> names.add("second"));

    loop.runUntil(RUN_NANOS);

    assertThat(names).containsExactly("first", "second", "third");
  }

  /** The cost of a turn comes in a later task, as with an import. */
  private void runTurn() {
    turnCount++;
    loop.defer(() -> loop.consumeCpu(TURN_NANOS));
    queue.add(this::runTurn);
  }

  private void runLiveWork(double utilization) {
    long nextNanos = (loop.getNanos() / LIVE_PERIOD_NANOS + 1) * LIVE_PERIOD_NANOS;
    loop.runAfter(nextNanos - loop.getNanos(), () -> runLiveWork(utilization));
    loop.consumeCpu((long) (utilization * LIVE_PERIOD_NANOS));
  }

  /** One thread on a simulated clock. */
  private static final class FakeLoop implements BackgroundQueue.Loop {
    private final Queue<Timer> timers =
        new PriorityQueue<>(
            Comparator.comparingLong(Timer::dueNanos).thenComparingLong(Timer::number));
    private long nowNanos;
    private long cpuNanos;
    private long timerCount;

    private record Timer(long dueNanos, long number, Runnable task) {}

    @Override
    public long getNanos() {
      return nowNanos;
    }

    @Override
    public long getCpuNanos() {
      return cpuNanos;
    }

    @Override
    public void defer(Runnable task) {
      runAfter(0, task);
    }

    @Override
    public void runAfter(long delayNanos, Runnable task) {
      timers.add(new Timer(nowNanos + delayNanos, timerCount++, task));
    }

    void consumeCpu(long nanos) {
      nowNanos += nanos;
      cpuNanos += nanos;
    }

    void runUntil(long endNanos) {
      while (nowNanos < endNanos && !timers.isEmpty()) {
        Timer timer = timers.remove();
        nowNanos = Math.max(nowNanos, timer.dueNanos());
        timer.task().run();
      }
    }
  }
}
