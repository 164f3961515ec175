package io.lineal.store.disk;

import io.lineal.core.spi.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs one store's tasks and the callbacks of its reads on the owner thread. After a failure or
 * {@link #stop}, none runs.
 */
public final class StoreTasks {
  /** A disk operation that takes longer than this counts as stalled. */
  static final long STALL_NANOS = Duration.ofSeconds(1).toNanos();

  private final Scheduler owner;
  private final DiskReader reader;
  private final DiskCongestion congestion;
  private final Consumer<Throwable> onFailure;
  private final Deque<Read> unfinishedReads = new ArrayDeque<>();
  private volatile boolean stopped;
  private long readCount;

  public StoreTasks(
      Scheduler owner,
      DiskReader reader,
      DiskCongestion congestion,
      Consumer<Throwable> onFailure) {
    this.congestion = congestion;
    this.owner = owner;
    this.reader = reader;
    this.onFailure = onFailure;
  }

  public long getNanos() {
    return owner.getNanos();
  }

  /** See {@link Scheduler#getShared}. */
  public <T> T getShared(Class<T> type, Supplier<T> factory) {
    return owner.getShared(type, factory);
  }

  public long getWallMillis() {
    return owner.getWallMillis();
  }

  /** Runs {@code task} on the owner thread. Any thread may call this. */
  public void execute(Runnable task) {
    try {
      owner.execute(() -> runUnlessStopped(task));
    } catch (RejectedExecutionException _) {
      stopped = true; // The owner thread has shut down.
    }
  }

  public void schedule(long delayNanos, Runnable task) {
    owner.schedule(delayNanos, () -> runUnlessStopped(task));
  }

  /** See {@link DiskReader#read}. */
  public void read(StoreFile file, long offset, int length, DiskReader.Callback callback) {
    Read read = new Read(callback);
    unfinishedReads.add(read);
    readCount++;
    reader.read(file, offset, length, read);
  }

  public long getReadCount() {
    return readCount;
  }

  public boolean isInReadBurst() {
    return reader.isInBurst();
  }

  /** Returns how much longer writes that can wait should leave the disk to commits, or 0. */
  public long getWritePauseNanos() {
    return congestion.getPauseNanos(getNanos());
  }

  void recordWrite(long startNanos, int byteCount) {
    long nowNanos = getNanos();
    congestion.countWrittenBytes(byteCount, nowNanos);
    congestion.recordWrite(nowNanos - startNanos, nowNanos);
  }

  /** See {@link DiskCongestion#isWriting}. */
  public boolean isDiskWriting() {
    return congestion.isWriting(getNanos());
  }

  public boolean isReadStalled() {
    return !unfinishedReads.isEmpty()
        && getNanos() - unfinishedReads.getFirst().startNanos > STALL_NANOS;
  }

  public void runUnlessStopped(Runnable task) {
    if (!stopped) {
      task.run();
    }
  }

  /** Stops the store and reports {@code cause}, unless it has stopped already. */
  public void fail(Throwable cause) {
    if (!stopped) {
      stopped = true;
      onFailure.accept(cause);
    }
  }

  public void stop() {
    stopped = true;
  }

  private final class Read implements DiskReader.Callback {
    private final long startNanos = getNanos();
    private final DiskReader.Callback callback;
    private boolean finished;

    private Read(DiskReader.Callback callback) {
      this.callback = callback;
    }

    @Override
    public void handleResult(byte[] bytes, int length) {
      finished = true;
      while (!unfinishedReads.isEmpty() && unfinishedReads.getFirst().finished) {
        unfinishedReads.removeFirst();
      }
      try {
        if (!stopped) {
          callback.handleResult(bytes, length);
        }
      } catch (RuntimeException | Error e) {
        fail(e); // The reader serves other stores too.
      }
    }
  }
}
