package io.lineal.server.net;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * X7: runs catch-up work in the time that a thread has to spare, one task per pass.
 *
 * <p>It watches the CPU time of the whole thread, not that of its tasks, because most of their cost
 * comes later, when their entries are applied. Each user keeps a bounded number of tasks here.
 */
final class BackgroundQueue {
  /** Above this, requests queue noticeably, and a burst of them finds no headroom. */
  static final double MAX_UTILIZATION = 2.0 / 3;

  /** A catch-up must end even if live traffic alone exceeds {@link #MAX_UTILIZATION}. */
  static final long MAX_DELAY_NANOS = Duration.ofMillis(5).toNanos();

  /** Bounds both a burst after an idle period and the pause after a busy one. */
  static final long MAX_CREDIT_NANOS = Duration.ofMillis(10).toNanos();

  private final Loop loop;
  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private long sampledNanos;
  private long sampledCpuNanos;
  private long creditNanos;
  private long overdueNanos;

  /** The thread that runs the tasks, and its clocks. */
  interface Loop {
    long getNanos();

    long getCpuNanos();

    void defer(Runnable task);

    void runAfter(long delayNanos, Runnable task);
  }

  BackgroundQueue(Loop loop) {
    this.loop = loop;
    this.sampledNanos = loop.getNanos();
    this.overdueNanos = sampledNanos;
  }

  void add(Runnable task) {
    tasks.add(task);
    if (tasks.size() == 1) {
      loop.defer(this::runNextTask);
    }
  }

  private void runNextTask() {
    updateCredit();
    long delayNanos =
        Math.min((long) (-creditNanos / MAX_UTILIZATION), overdueNanos - sampledNanos);
    if (delayNanos > 0) {
      loop.runAfter(delayNanos, this::runNextTask);
      return;
    }
    overdueNanos = sampledNanos + MAX_DELAY_NANOS;
    Runnable task = tasks.remove();
    if (!tasks.isEmpty()) {
      loop.defer(this::runNextTask);
    }
    task.run();
  }

  private void updateCredit() {
    long nowNanos = loop.getNanos();
    long cpuNanos = loop.getCpuNanos();
    long gainNanos =
        (long) ((nowNanos - sampledNanos) * MAX_UTILIZATION) - (cpuNanos - sampledCpuNanos);
    creditNanos = Math.clamp(creditNanos + gainNanos, -MAX_CREDIT_NANOS, MAX_CREDIT_NANOS);
    sampledNanos = nowNanos;
    sampledCpuNanos = cpuNanos;
  }
}
