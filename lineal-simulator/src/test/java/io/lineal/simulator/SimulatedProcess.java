package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MICROSECOND;
import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;

import io.lineal.core.spi.Scheduler;
import io.lineal.protocol.DeadlineClock;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;

/** One run of a storage node's process: its clock and its thread, which can pause or exit. */
final class SimulatedProcess implements Scheduler {
  private static final long EXECUTE_DELAY = 20 * MICROSECOND;
  private static final long MAX_BACKGROUND_DELAY = 5 * MILLISECOND;
  private static final double MAX_DRIFT = 0.01;
  private static final long MIN_SUSPENSION = 2 * DeadlineClock.RESOLUTION_NANOS;

  private final Environment environment;
  private final long clockOrigin;
  private final double clockRate;
  private final long wallOriginMillis;
  private final DeadlineClock deadlineClock;
  private final Queue<Runnable> deferredTimers = new ArrayDeque<>();
  private final Queue<Runnable> deferredInput = new ArrayDeque<>();
  private Runnable onTaskEnd = () -> {};
  private boolean alive = true;
  private boolean paused;
  private int blockCount;

  /** The time that the monotonic clock has missed in earlier suspensions. */
  private long suspendedNanos;

  private boolean delaysBackgroundTasks = true;

  private boolean suspended;
  private long suspensionStartNanos;

  /** The sum of the steps of the wall clock that {@link #deadlineClock} reads. */
  private long wallStepMillis;

  private long expiryClockErrorMillis;
  private long reportedClockErrorMillis;
  private boolean isWallClockAwaitingSync;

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
    // The checkers date commits by getWallMillis, so only the deadline clock sees the steps.
    long originMillis = (clockOrigin + Long.MIN_VALUE) / MILLISECOND;
    this.deadlineClock =
        new DeadlineClock(
            this::getNanos, () -> originMillis + wallStepMillis + getUptimeNanos() / MILLISECOND);
  }

  @Override
  public long getNanos() {
    return clockOrigin + (suspended ? suspensionStartNanos : getUptimeNanos()) - suspendedNanos;
  }

  @Override
  public DeadlineClock getDeadlineClock() {
    return deadlineClock;
  }

  /**
   * Returns what the deadline clock reads at the simulated time {@code nanos}, going by its last
   * reading, as a client would.
   */
  long toLocalNanos(long nanos) {
    return deadlineClock.fromMonotonicNanos(
        clockOrigin + (long) (nanos * clockRate) - suspendedNanos);
  }

  private long getUptimeNanos() {
    return (long) (environment.loop.getNanos() * clockRate);
  }

  void stepWallClock(long millis) {
    if (!suspended) { // Otherwise a backward step could hide the suspension from every clock.
      deadlineClock.getNanos();
      wallStepMillis += millis;
      deadlineClock.getNanos();
    }
  }

  @Override
  public long getWallMillis() {
    return wallOriginMillis + reportedClockErrorMillis + environment.loop.getNanos() / MILLISECOND;
  }

  @Override
  public long getExpiryWallMillis() {
    return environment.getTrueMillis() + expiryClockErrorMillis;
  }

  /** Steps {@link #getWallMillis}. The checks of writes need it to be right. */
  void setReportedClockError(long millis) {
    reportedClockErrorMillis = millis;
  }

  @Override
  public boolean isWallClockAwaitingSync() {
    return isWallClockAwaitingSync;
  }

  void setWallClockAwaitingSync(boolean isAwaiting) {
    isWallClockAwaitingSync = isAwaiting;
  }

  void setExpiryClockError(long millis) {
    expiryClockErrorMillis = millis;
  }

  @Override
  public void execute(Runnable task) {
    deliver(EXECUTE_DELAY, task);
  }

  @Override
  public void executeInBackground(Runnable task) {
    long delay = delaysBackgroundTasks ? environment.random.nextLong(MAX_BACKGROUND_DELAY) : 0;
    deliver(EXECUTE_DELAY + delay, task);
  }

  /** Models a thread that always has spare time. */
  void disableBackgroundDelay() {
    delaysBackgroundTasks = false;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    long delay = (long) (Math.max(delayNanos, 0) / clockRate) + EXECUTE_DELAY;
    long suspendedAtStart = suspendedNanos;
    long dueNanos = getNanos() + delayNanos;
    Runnable timer =
        () -> {
          // Timers follow the monotonic clock, so a suspension postpones them.
          if (suspendedNanos != suspendedAtStart && dueNanos - getNanos() > 0) {
            schedule(dueNanos - getNanos(), task);
          } else {
            task.run();
          }
        };
    environment.loop.schedule(delay, () -> runOrDefer(timer, deferredTimers));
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

  /** Ends the current task only after {@code nanos}, as if it had used that much CPU time. */
  void occupyThread(long nanos) {
    pause();
    environment.loop.schedule(nanos, this::resume);
  }

  void pause() {
    paused = true;
  }

  /** Pauses the process and stops its monotonic clock, as the suspension of a machine does. */
  void suspend() {
    if (!paused) {
      pause();
      suspensionStartNanos = getUptimeNanos();
      suspended = true;
    }
  }

  /** Resumes as under a hypervisor that hides the suspension from the wall clock too. */
  void resumeWithStoppedWallClock() {
    wallStepMillis -= (getUptimeNanos() - suspensionStartNanos) / MILLISECOND;
    resume();
  }

  void resume() {
    paused = false;
    if (suspended && getUptimeNanos() - suspensionStartNanos >= MIN_SUSPENSION) {
      environment.suspendedNanos += getUptimeNanos() - suspensionStartNanos;
      suspendedNanos += getUptimeNanos() - suspensionStartNanos;
    }
    suspended = false;
    deadlineClock.getNanos();
    runDeferredTasks();
  }

  /** Stops the replica's thread for {@code nanos}, while the rest of the process runs. */
  void blockThread(long nanos) {
    blockCount++;
    environment.loop.schedule(
        nanos,
        () -> {
          blockCount--;
          runDeferredTasks();
        });
  }

  /** Blocks the thread again and again, for up to {@code maxNanos}, until the returned action. */
  Runnable startStarvation(long maxNanos) {
    AtomicBoolean ended = new AtomicBoolean();
    starveUntil(ended, maxNanos);
    return () -> ended.set(true);
  }

  private void starveUntil(AtomicBoolean ended, long maxNanos) {
    if (alive && !ended.get()) {
      long blockedNanos = environment.drawDuration(maxNanos / 10, maxNanos);
      blockThread(blockedNanos);
      environment.loop.schedule(
          blockedNanos + environment.drawDuration(MILLISECOND, 30 * MILLISECOND),
          () -> starveUntil(ended, maxNanos));
    }
  }

  private boolean isThreadStopped() {
    return paused || blockCount > 0;
  }

  /** Timers and input each keep their order, but either may go first. */
  private void runDeferredTasks() {
    double timerProbability = environment.drawElement(List.of(0.0, 0.5, 1.0));
    while (!isThreadStopped() && !(deferredTimers.isEmpty() && deferredInput.isEmpty())) {
      boolean isTimerNext =
          deferredInput.isEmpty()
              || (!deferredTimers.isEmpty() && environment.drawBoolean(timerProbability));
      runTask((isTimerNext ? deferredTimers : deferredInput).remove());
    }
  }

  private void runOrDefer(Runnable task, Queue<Runnable> deferredTasks) {
    if (alive && isThreadStopped()) {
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
