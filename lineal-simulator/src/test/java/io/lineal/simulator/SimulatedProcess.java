package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MICROSECOND;
import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;

import io.lineal.core.spi.Scheduler;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** One run of a storage node's process: its clock and its thread, which can pause or exit. */
final class SimulatedProcess implements Scheduler {
  private static final long EXECUTE_DELAY = 20 * MICROSECOND;
  private static final long MAX_BACKGROUND_DELAY = 5 * MILLISECOND;
  private static final double MAX_DRIFT = 0.01;

  private final Environment environment;
  private final long clockOrigin;
  private final double clockRate;
  private final long wallOriginMillis;
  private final Queue<Runnable> deferredTimers = new ArrayDeque<>();
  private final Queue<Runnable> deferredInput = new ArrayDeque<>();
  private Runnable onTaskEnd = () -> {};
  private boolean alive = true;
  private boolean paused;

  SimulatedProcess(Environment environment, long wallOriginMillis) {
    this.environment = environment;
    // The last two origins make the clock cross zero and overflow during the run.
    long offset = environment.random.nextLong(10 * SECOND);
    this.clockOrigin =
        environment.drawElement(
            List.of(offset, environment.random.nextLong(), -offset, Long.MAX_VALUE - offset));
    this.clockRate =
        1 + MAX_DRIFT * environment.drawElement(List.of(0.0, 1.0, environment.random.nextDouble()));
    this.wallOriginMillis = wallOriginMillis;
  }

  @Override
  public long getNanos() {
    return toLocalNanos(environment.loop.getNanos());
  }

  /** Returns what this process's clock reads at the simulated time {@code nanos}. */
  long toLocalNanos(long nanos) {
    return clockOrigin + (long) (nanos * clockRate);
  }

  @Override
  public long getWallMillis() {
    return wallOriginMillis + environment.loop.getNanos() / MILLISECOND;
  }

  @Override
  public void execute(Runnable task) {
    deliver(EXECUTE_DELAY, task);
  }

  @Override
  public void executeInBackground(Runnable task) {
    deliver(EXECUTE_DELAY + environment.random.nextLong(MAX_BACKGROUND_DELAY), task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    long delay = (long) (Math.max(delayNanos, 0) / clockRate) + EXECUTE_DELAY;
    environment.loop.schedule(delay, () -> runOrDefer(task, deferredTimers));
  }

  /** Runs {@code input} after {@code delayNanos} of simulated time, unless the process exits. */
  void deliver(long delayNanos, Runnable input) {
    environment.loop.schedule(delayNanos, () -> deliverNow(input));
  }

  /** Must not be called from a task of this process. */
  void deliverNow(Runnable input) {
    runOrDefer(input, deferredInput);
  }

  void setOnTaskEnd(Runnable onTaskEnd) {
    this.onTaskEnd = onTaskEnd;
  }

  boolean isAlive() {
    return alive;
  }

  boolean isPaused() {
    return paused;
  }

  void exit() {
    alive = false;
  }

  void pause() {
    paused = true;
  }

  /** Runs the deferred tasks. Timers and input each keep their order, but either may go first. */
  void resume() {
    paused = false;
    double timerProbability = environment.drawElement(List.of(0.0, 0.5, 1.0));
    while (!paused && !(deferredTimers.isEmpty() && deferredInput.isEmpty())) {
      boolean isTimerNext =
          deferredInput.isEmpty()
              || (!deferredTimers.isEmpty() && environment.drawBoolean(timerProbability));
      runTask((isTimerNext ? deferredTimers : deferredInput).remove());
    }
  }

  private void runOrDefer(Runnable task, Queue<Runnable> deferredTasks) {
    if (alive && paused) {
      deferredTasks.add(task);
    } else {
      runTask(task);
    }
  }

  private void runTask(Runnable task) {
    if (alive) {
      task.run();
      onTaskEnd.run();
    }
  }
}
