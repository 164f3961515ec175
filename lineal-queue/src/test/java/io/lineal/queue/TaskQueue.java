package io.lineal.queue;

import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** An owner thread whose tasks run only inside {@link #runUntil}. */
final class TaskQueue implements Executor, LogDriver {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void runUntil(BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    try {
      while (!condition.getAsBoolean()) {
        if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
          throw new AssertionError("the condition is still false after " + TIMEOUT);
        }
        Runnable task = tasks.poll(10, TimeUnit.MILLISECONDS);
        if (task != null) {
          task.run();
        }
      }
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
