package io.lineal.net;

import java.util.concurrent.Executor;

/**
 * An event loop that, under load, works in cycles: it polls its sockets, sends its requests, awaits
 * their replies, writes its output once, and sleeps. Only for the loop's thread.
 */
public interface PacedLoop {
  /** Returns true while the loop works in cycles. */
  boolean isPaced();

  /**
   * Runs {@code task} once the first poll of a cycle has been processed. If the loop is not paced,
   * that is at the end of this pass.
   */
  void runAtCycleStart(Runnable task);

  /**
   * Runs {@code task} once this cycle's replies have been written, so that it does not delay them.
   * If the loop is not paced, it runs inside this call. Tasks run in the order of the calls.
   */
  default void runAfterReplies(Runnable task) {
    task.run();
  }

  /**
   * While {@code awaited} is true, the loop wakes for input, and holds its output for one cycle.
   */
  void setReplyAwaited(boolean awaited);

  /** Reports how long recent replies took. The loop does not wait for slow ones. */
  default void recordRoundTrip(long meanNanos) {}

  /** Returns a loop that is never paced, and passes its tasks to {@code executor}. */
  static PacedLoop createUnpaced(Executor executor) {
    return new PacedLoop() {
      @Override
      public boolean isPaced() {
        return false;
      }

      @Override
      public void runAtCycleStart(Runnable task) {
        executor.execute(task);
      }

      @Override
      public void setReplyAwaited(boolean awaited) {}
    };
  }
}
