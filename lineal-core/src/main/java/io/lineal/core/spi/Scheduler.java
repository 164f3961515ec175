package io.lineal.core.spi;

import java.util.concurrent.Executor;

/** The clock and the task queue of the thread that owns a partition replica. */
public interface Scheduler extends Executor {
  /** Returns the monotonic clock. Its origin is arbitrary, so only differences have meaning. */
  long getNanos();

  /** Returns the wall clock, which is reported to operators and plays no part in safety. */
  long getWallMillis();

  /** Runs {@code task} after the input that has already arrived, which lets work form batches. */
  @Override
  void execute(Runnable task);

  /**
   * X7: runs one short turn of catch-up work when the thread has spare time, and after a few
   * milliseconds even if it has none. Only for the owner thread.
   */
  default void executeInBackground(Runnable task) {
    execute(task);
  }

  void schedule(long delayNanos, Runnable task);
}
