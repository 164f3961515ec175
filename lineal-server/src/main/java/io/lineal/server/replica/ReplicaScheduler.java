package io.lineal.server.replica;

import io.lineal.server.net.Shard;
import io.lineal.store.SystemScheduler;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The scheduler of one run of a replica. It reports a task that throws (X5), and drops every task
 * once the run has ended. {@link #execute} may be called on any thread.
 */
final class ReplicaScheduler implements SystemScheduler {
  private final Shard shard;
  private final ClockSynchronization clockSynchronization;
  private final Consumer<Throwable> onFailure;
  private boolean stopped;

  /** Not a lambda, which costs a call into the VM (journal/capturing-lambdas.md). */
  private record GuardedTask(ReplicaScheduler scheduler, Runnable task) implements Runnable {
    @Override
    public void run() {
      scheduler.runInline(task);
    }
  }

  ReplicaScheduler(
      Shard shard, ClockSynchronization clockSynchronization, Consumer<Throwable> onFailure) {
    this.shard = shard;
    this.clockSynchronization = clockSynchronization;
    this.onFailure = onFailure;
  }

  @Override
  public long getInputNanos() {
    return shard.getInputNanos();
  }

  @Override
  public boolean isWallClockAwaitingSync() {
    return clockSynchronization.isAwaitingSync();
  }

  @Override
  public <T> T getShared(Class<T> type, Supplier<T> factory) {
    return shard.getShared(type, factory);
  }

  @Override
  public void execute(Runnable task) {
    shard.deferFromAnyThread(guardTask(task));
  }

  @Override
  public void executeInBackground(Runnable task) {
    shard.deferToBackground(guardTask(task));
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    Runnable guarded = guardTask(task);
    if (delayNanos >= CoarseTimers.MIN_DELAY_NANOS && shard.inEventLoop()) {
      getShared(CoarseTimers.class, () -> new CoarseTimers(shard)).addTimer(delayNanos, guarded);
    } else {
      shard.runAfter(delayNanos, guarded);
    }
  }

  @Override
  public void scheduleExactly(long delayNanos, Runnable task) {
    shard.runExactlyAfter(delayNanos, guardTask(task));
  }

  @Override
  public void runInline(Runnable task) {
    if (stopped) {
      return;
    }
    try {
      task.run();
    } catch (Throwable failure) {
      onFailure.accept(failure);
    }
  }

  /** Returns a task that passes {@code task} to {@link #runInline}. */
  Runnable guardTask(Runnable task) {
    return new GuardedTask(this, task);
  }

  boolean isStopped() {
    return stopped;
  }

  void stop() {
    stopped = true;
  }
}
