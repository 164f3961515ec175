package io.lineal.store;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Makes the test's thread the owner thread: tasks run only when the test asks for them. */
final class TestScheduler implements SystemScheduler {
  private static final long TIMEOUT_SECONDS = 120;

  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final Queue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos));

  private Runnable poller = () -> {};

  private record Timer(long dueNanos, Runnable task) {}

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    timers.add(new Timer(getNanos() + delayNanos, task));
  }

  /** Sets what runs between tasks, as an event loop polls its descriptors. */
  void setPoller(Runnable newPoller) {
    poller = newPoller;
  }

  void runUntil(BooleanSupplier condition) {
    long deadline = getNanos() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
    while (!condition.getAsBoolean()) {
      if (getNanos() > deadline) {
        throw new AssertionError("the condition is false after " + TIMEOUT_SECONDS + " s");
      }
      runNextTask(20);
    }
  }

  /** Runs one task, if one is ready within {@code timeoutMicros}. */
  void runNextTask(long timeoutMicros) {
    Runnable task = takeNextTask(timeoutMicros);
    if (task != null) {
      task.run();
    }
  }

  /** Removes the next task without running it, so that a test can reorder completions. */
  @Nullable Runnable takeNextTask(long timeoutMicros) {
    poller.run();
    while (!timers.isEmpty() && timers.element().dueNanos() <= getNanos()) {
      tasks.add(timers.remove().task());
    }
    try {
      return tasks.poll(timeoutMicros, TimeUnit.MICROSECONDS);
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
