package io.lineal.core.spi;

import io.lineal.protocol.DeadlineClock;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** The clock and the task queue of the thread that owns a partition replica. */
public interface Scheduler extends Executor {
  /**
   * Returns the monotonic clock, which can stop during a pause. Its origin is arbitrary, so only
   * differences have meaning.
   */
  long getNanos();

  /**
   * Returns the clock of request deadlines (T2) and of the last commit (K2), which counts every
   * pause.
   */
  DeadlineClock getDeadlineClock();

  /**
   * Returns a reading of the deadline clock that is no older than any request received so far. The
   * requests of one socket read can share it.
   */
  default long getInputNanos() {
    return getDeadlineClock().getNanos();
  }

  /** Returns the wall clock, which is reported to operators and plays no part in safety. */
  long getWallMillis();

  /** Returns the wall clock for the expiry of records (E4). The simulator steps it separately. */
  default long getExpiryWallMillis() {
    return getWallMillis();
  }

  /**
   * E4: returns true while a time daemon is expected to set the wall clock, and has not since this
   * process started.
   */
  default boolean isWallClockAwaitingSync() {
    return false;
  }

  /**
   * Returns a clock on which a site's machines agree to about a millisecond, so that their leaders
   * can append together. An error costs only throughput.
   */
  default long getPhaseNanos() {
    return getNanos();
  }

  /**
   * Returns the instance of {@code type} that all replicas of this thread share, which {@code
   * factory} creates for the first. Only for the owner thread.
   */
  default <T> T getShared(Class<T> type, Supplier<T> factory) {
    return factory.get();
  }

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

  /**
   * Runs {@code task} inside this call, as a task of this scheduler: not if the replica has
   * stopped, and an exception stops only this replica. Only for the owner thread.
   */
  default void runInline(Runnable task) {
    task.run();
  }

  void schedule(long delayNanos, Runnable task);

  /** Like {@link #schedule}, for a task that must coincide with those of other replicas. */
  default void scheduleExactly(long delayNanos, Runnable task) {
    schedule(delayNanos, task);
  }
}
