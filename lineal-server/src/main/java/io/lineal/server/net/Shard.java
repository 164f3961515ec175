package io.lineal.server.net;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lineal.protocol.DeadlineClock;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.LockSupport;

/**
 * One event loop thread. Each pass reads the sockets, runs Netty's tasks, runs the deferred tasks,
 * and then writes each connection that has output, so a batch is whatever arrived during the last
 * pass.
 */
public final class Shard extends SingleThreadIoEventLoop implements BackgroundQueue.Loop {
  private final Deque<Runnable> deferredTasks = new ArrayDeque<>();
  private final Deque<FrameOutput> unflushedOutputs = new ArrayDeque<>();
  private final BackgroundQueue backgroundTasks = new BackgroundQueue(this);
  private final long batchIntervalNanos;
  private long pollNanos = System.nanoTime();
  private boolean inInputBatch;
  private boolean hasInputNanos;
  private long inputNanos;

  /**
   * Creates a shard that, when it has no task, lets input accumulate for {@code batchInterval} per
   * pass.
   */
  public Shard(String threadName, Duration batchInterval) {
    super(null, new DefaultThreadFactory(threadName), Sockets.createIoHandlerFactory());
    this.batchIntervalNanos = batchInterval.toNanos();
  }

  /**
   * Runs {@code task} at the end of this pass, or of the next if a deferred task is the caller.
   * Unlike with {@link #execute}, a task that resubmits itself cannot starve the sockets. Only for
   * this thread.
   */
  @Override
  public void defer(Runnable task) {
    deferredTasks.add(task);
  }

  /** Like {@link #defer} on this thread, and like {@link #executeUnlessShutDown} on another. */
  public void deferFromAnyThread(Runnable task) {
    if (inEventLoop()) {
      defer(task);
    } else {
      executeUnlessShutDown(task);
    }
  }

  /** Runs {@code task} when this thread has spare time. Only for this thread. */
  public void deferToBackground(Runnable task) {
    backgroundTasks.add(task);
  }

  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  @Override
  public long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  /** Runs {@code task} on this thread: inside this call if possible. */
  public void dispatch(Runnable task) {
    if (inEventLoop()) {
      task.run();
    } else {
      execute(task);
    }
  }

  /** Submits {@code task} from a thread that may outlive this one. */
  public void executeUnlessShutDown(Runnable task) {
    try {
      execute(task);
    } catch (RejectedExecutionException _) {
      // The node has stopped, so the task has nothing to act on.
    }
  }

  @Override
  public void runAfter(long delayNanos, Runnable task) {
    // A scheduled task's exception would go only to its future.
    var _ = schedule(() -> safeExecute(task), delayNanos, NANOSECONDS);
  }

  /** Runs {@code task} until shutdown. Runs that were missed during a pause are not made up. */
  public void runPeriodically(Duration period, Runnable task) {
    var _ =
        scheduleWithFixedDelay(
            () -> safeExecute(task), period.toNanos(), period.toNanos(), NANOSECONDS);
  }

  /**
   * Reads the deadline clock, but only once for the frames of one socket read. One reading per pass
   * would be too old for input that arrived during a pause within that pass. Only for this thread.
   */
  public long getInputNanos() {
    if (!hasInputNanos) {
      inputNanos = DeadlineClock.SYSTEM.getNanos();
      hasInputNanos = inInputBatch;
    }
    return inputNanos;
  }

  void setInInputBatch(boolean inInputBatch) {
    this.inInputBatch = inInputBatch;
    hasInputNanos = false;
  }

  void requestFlush(FrameOutput output) {
    unflushedOutputs.add(output);
  }

  @Override
  protected int runIo() {
    if (batchIntervalNanos > 0) {
      if (!hasTasks()) {
        LockSupport.parkNanos(pollNanos + batchIntervalNanos - System.nanoTime());
      }
      pollNanos = System.nanoTime();
    }
    return super.runIo();
  }

  @Override
  protected void afterRunningAllTasks() {
    super.afterRunningAllTasks();
    for (int remaining = deferredTasks.size(); remaining > 0; remaining--) {
      safeExecute(deferredTasks.remove());
    }
    while (!unflushedOutputs.isEmpty()) {
      unflushedOutputs.remove().handleEndOfPass();
    }
  }

  @Override
  protected boolean hasTasks() {
    return super.hasTasks() || !deferredTasks.isEmpty() || !unflushedOutputs.isEmpty();
  }
}
