package io.lineal.server.net;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lineal.net.FairScheduler;
import io.lineal.net.PacedLoop;
import io.lineal.protocol.DeadlineClock;
import io.lineal.queue.net.ThreadScheduling;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * One event loop thread. Each pass reads the sockets, runs Netty's tasks, runs the deferred tasks,
 * and then writes each connection that has output, so a batch is whatever arrived during the last
 * pass.
 *
 * <p>A wake-up and a small write cost as much as ten reads each. So a busy shard is {@linkplain
 * PacedLoop paced}, unless its {@link PacingTrial} shows that this slows its clients.
 */
public final class Shard extends SingleThreadIoEventLoop
    implements BackgroundQueue.Loop, FairScheduler.Owner, PacedLoop {
  /** Shorter than the default, so that a shard preempts compilers (journal/cpu-placement.md). */
  private static final Duration TIME_SLICE = Duration.ofNanos(500_000);

  final ChunkPool chunks = new ChunkPool();

  /** Other nodes have a part of each pass to themselves, so no client delays replication. */
  final FairScheduler peerScheduler = new FairScheduler(this::defer);

  private final FairScheduler clientScheduler = new FairScheduler(this::defer);

  private final Deque<Runnable> cycleTasks = new ArrayDeque<>();
  private final Deque<Runnable> lateTasks = new ArrayDeque<>();
  private final Deque<FrameOutput> delayedOutputs = new ArrayDeque<>();
  private final Map<Class<?>, Object> sharedObjects = new HashMap<>();
  private final PacingPolicy policy;
  private final Deque<Runnable> deferredTasks = new ArrayDeque<>();
  private final Deque<FrameOutput> unflushedOutputs = new ArrayDeque<>();
  private final BackgroundQueue backgroundTasks = new BackgroundQueue(this);
  private final CycleLength cycleLength;
  private long nextCycleNanos = System.nanoTime();
  private long pollNanos = nextCycleNanos;
  private long delayedFlushNanos = nextCycleNanos;

  /** The earliest time at which a task of {@link #runExactlyAfter} is due, or a past one. */
  private long exactNanos = nextCycleNanos;

  private boolean paced;
  private boolean startsCycle;
  private boolean replyAwaited;
  private boolean replyArrived;

  /** True from the start of a cycle until its output has been written. */
  private boolean flushDue;

  private boolean inInputBatch;
  private boolean hasInputNanos;
  private long inputNanos;

  /** Creates a shard whose cycles last {@code batchInterval}. If that is 0, it is never paced. */
  public Shard(String threadName, Duration batchInterval) {
    this(threadName, batchInterval, new PacingTrial());
  }

  Shard(String threadName, Duration batchInterval, PacingPolicy policy) {
    super(null, new DefaultThreadFactory(threadName), Sockets.createIoHandlerFactory());
    this.policy = policy;
    this.cycleLength = new CycleLength(batchInterval);
    var _ = terminationFuture().addListener(_ -> chunks.releaseChunks());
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

  /** Returns this thread's instance of {@code type}. Only for this thread. */
  public <T> T getShared(Class<T> type, Supplier<T> factory) {
    return type.cast(sharedObjects.computeIfAbsent(type, _ -> factory.get()));
  }

  @Override
  public FairScheduler getClientScheduler() {
    return clientScheduler;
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

  /**
   * Like {@link #runAfter}, but it interrupts the sleep between two cycles. Only for this thread.
   */
  public void runExactlyAfter(long delayNanos, Runnable task) {
    var _ = schedule(() -> safeExecute(task), delayNanos, NANOSECONDS);
    long nowNanos = System.nanoTime();
    if (exactNanos - nowNanos <= 0 || exactNanos - nowNanos > delayNanos) {
      exactNanos = nowNanos + delayNanos;
    }
  }

  /** Runs {@code task} after {@code delayNanos}, or up to two cycles later. */
  @Override
  public void runAfter(long delayNanos, Runnable task) {
    // A scheduled task's exception would go only to its future.
    var _ = schedule(() -> runAfterReplies(task), delayNanos, NANOSECONDS);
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
    (output.isDelayTolerant() ? delayedOutputs : unflushedOutputs).add(output);
  }

  /**
   * Counts a frame, or a front end's reply, towards the load that is paced. Only for this thread.
   */
  public void countFrame() {
    policy.countFrame();
  }

  @Override
  public boolean isPaced() {
    return paced;
  }

  @Override
  public void runAtCycleStart(Runnable task) {
    cycleTasks.add(task);
  }

  @Override
  public void runAfterReplies(Runnable task) {
    if (paced || !lateTasks.isEmpty()) {
      lateTasks.add(task);
    } else {
      safeExecute(task);
    }
  }

  @Override
  public void setReplyAwaited(boolean awaited) {
    replyArrived |= replyAwaited && !awaited;
    replyAwaited = awaited;
  }

  @Override
  public void recordRoundTrip(long meanNanos) {
    cycleLength.recordRoundTrip(meanNanos, pollNanos);
  }

  private boolean isAwaitingReply() {
    return replyAwaited && cycleLength.shouldAwaitReplies();
  }

  @Override
  protected void run() {
    ThreadScheduling.setTimeSlice(TIME_SLICE);
    super.run();
  }

  @Override
  protected int runIo() {
    paced = !cycleLength.isZero() && policy.startPass(System.currentTimeMillis());
    if (paced) {
      long nowNanos = System.nanoTime();
      if (!isAwaitingReply() && !hasTasks() && nowNanos - nextCycleNanos < 0) {
        boolean hasExactTask = exactNanos - pollNanos > 0 && exactNanos - nextCycleNanos < 0;
        LockSupport.parkNanos((hasExactTask ? exactNanos : nextCycleNanos) - nowNanos);
        nowNanos = System.nanoTime();
      }
      pollNanos = nowNanos;
      if (nowNanos - nextCycleNanos >= 0) {
        startsCycle = true;
        nextCycleNanos = nowNanos + cycleLength.startCycle(nowNanos);
      }
    }
    return super.runIo();
  }

  /** A poll must not block beyond the cycle, whose output may be held. */
  @Override
  protected long delayNanos(long nowNanos) {
    long delayNanos = super.delayNanos(nowNanos);
    return paced ? Math.clamp(nextCycleNanos - nowNanos, 0, delayNanos) : delayNanos;
  }

  @Override
  protected long deadlineNanos() {
    return paced ? ticker().nanoTime() + delayNanos(System.nanoTime()) : super.deadlineNanos();
  }

  @Override
  protected void afterRunningAllTasks() {
    super.afterRunningAllTasks();
    runQueuedTasks(deferredTasks);
    if (paced && (replyArrived || !cycleLength.shouldAwaitReplies())) {
      // A reply reaches its readers in two steps. After a write between them, they would need
      // another.
      runQueuedTasks(deferredTasks);
    }
    replyArrived = false;
    if (!paced || startsCycle) {
      startsCycle = false;
      runQueuedTasks(cycleTasks);
      if (!paced || flushDue) {
        finishCycle();
      }
      flushDue = paced;
    }
    if (!paced || isAwaitingReply()) {
      return;
    }
    if (flushDue) {
      finishCycle();
      flushDue = !deferredTasks.isEmpty();
    } else {
      runQueuedTasks(lateTasks);
    }
  }

  private void finishCycle() {
    flushOutputs(unflushedOutputs);
    runQueuedTasks(lateTasks);
    flushOutputs(unflushedOutputs);
    if (!paced || nextCycleNanos - delayedFlushNanos >= cycleLength.getDelayedFlushNanos()) {
      delayedFlushNanos = nextCycleNanos;
      flushOutputs(delayedOutputs);
    }
  }

  /** Runs those of {@code tasks} that are queued now. */
  private static void runQueuedTasks(Deque<Runnable> tasks) {
    for (int remaining = tasks.size(); remaining > 0; remaining--) {
      safeExecute(tasks.remove());
    }
  }

  private static void flushOutputs(Deque<FrameOutput> outputs) {
    while (!outputs.isEmpty()) {
      outputs.remove().handleEndOfPass();
    }
  }

  @Override
  protected boolean hasTasks() {
    return super.hasTasks()
        || !deferredTasks.isEmpty()
        || (paced
            ? startsCycle
            : !unflushedOutputs.isEmpty()
                || !delayedOutputs.isEmpty()
                || !cycleTasks.isEmpty()
                || !lateTasks.isEmpty());
  }
}
