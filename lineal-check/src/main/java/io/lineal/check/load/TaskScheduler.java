package io.lineal.check.load;

import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Starts tasks at fixed rates on virtual threads, so that a blocked call delays no other. */
final class TaskScheduler {
  interface Task {
    void run(RandomGenerator random) throws InterruptedException;
  }

  private static final double MAX_BACKLOG_SECONDS = 0.05;

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final AtomicReference<@Nullable Exception> firstFailure = new AtomicReference<>();
  private final SplittableRandom seeds;

  TaskScheduler(long seed) {
    seeds = new SplittableRandom(seed);
  }

  /** Skips a start while {@code maxConcurrency} runs of {@code task} are unfinished. */
  void scheduleTask(double startsPerSecond, int maxConcurrency, Task task) {
    addSchedule(startsPerSecond, maxConcurrency, maxConcurrency, task);
  }

  /**
   * Also skips a start while this process is so short of CPU that earlier runs have not begun.
   * Otherwise all calls would time out in the checker's own queue (journal/fault-check.md).
   */
  void scheduleLowPriorityTask(double startsPerSecond, int maxConcurrency, Task task) {
    int maxBacklog = (int) Math.ceil(startsPerSecond * MAX_BACKLOG_SECONDS);
    addSchedule(startsPerSecond, maxConcurrency, maxBacklog, task);
  }

  private void addSchedule(double startsPerSecond, int maxConcurrency, int maxBacklog, Task task) {
    Semaphore runPermits = new Semaphore(maxConcurrency);
    Semaphore backlogPermits = new Semaphore(maxBacklog);
    SplittableRandom taskSeeds = seeds.split();
    Runnable starter =
        () -> {
          RandomGenerator random = taskSeeds.split();
          if (backlogPermits.tryAcquire()) {
            executor.execute(
                () -> {
                  backlogPermits.release();
                  if (runPermits.tryAcquire()) {
                    runTask(task, random, runPermits);
                  }
                });
          }
        };
    var _ =
        timer.scheduleAtFixedRate(starter, 0, (long) (1e9 / startsPerSecond), TimeUnit.NANOSECONDS);
  }

  boolean isStopped() {
    return timer.isShutdown();
  }

  /** Waits for the started tasks, and returns the first exception that any task threw. */
  Optional<Exception> stopTasks() {
    timer.close();
    executor.close();
    return Optional.ofNullable(firstFailure.get());
  }

  private void runTask(Task task, RandomGenerator random, Semaphore permits) {
    try {
      task.run(random);
    } catch (InterruptedException | RuntimeException e) {
      firstFailure.compareAndSet(null, e);
    } finally {
      permits.release();
    }
  }
}
