package io.lineal.store;

import io.lineal.core.format.SlotRange;
import io.lineal.encryption.Keyring;
import io.lineal.protocol.Key;
import io.lineal.protocol.Slots;
import io.lineal.store.disk.DiskCongestion;
import io.lineal.store.disk.DiskReader;
import io.lineal.store.disk.StoreDirectory;
import io.lineal.store.disk.StoreFile;
import io.lineal.store.disk.StoreTasks;
import io.lineal.store.disk.ThreadedReader;
import io.lineal.store.log.RecordLog;
import io.lineal.store.memory.PagePool;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Runs one store on a {@link SimulatedDirectory}, on one thread and a simulated clock. */
final class SimulatedMachine implements SystemScheduler, AutoCloseable {
  static final int SEGMENT_BYTES = 128 << 10;
  static final Duration MAX_SEGMENT_AGE = Duration.ofHours(24);

  private static final SlotRange SLOTS = new SlotRange(0, Slots.COUNT);
  private static final long TIMEOUT_NANOS = Duration.ofMinutes(10).toNanos();

  final List<Key> damagedKeys = new ArrayList<>();
  final CachedStore store;
  final BlockingStore blocking;
  boolean inReadBurst;

  private final Queue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::index));
  private @Nullable Throwable failure;
  private long eventCount;
  private long nanos;
  private long wallOffsetMillis;

  private record Event(long nanos, long index, Runnable task) {}

  SimulatedMachine(SimulatedDirectory directory, PagePool pool, long cacheBytes, Random random)
      throws IOException {
    this(directory, pool, cacheBytes, SEGMENT_BYTES, () -> drawDiskNanos(random));
  }

  SimulatedMachine(
      StoreDirectory directory,
      PagePool pool,
      long cacheBytes,
      int segmentBytes,
      LongSupplier diskNanos)
      throws IOException {
    Executor disk = task -> schedule(diskNanos.getAsLong(), task);
    StoreTasks tasks =
        new StoreTasks(
            this, createReader(disk), new DiskCongestion(nanos), cause -> failure = cause);
    Keyring keyring =
        directory instanceof SimulatedDirectory simulated
            ? simulated.getKeyring()
            : Keyring.createEmpty();
    RecordLog log = RecordLog.open(directory, SLOTS, segmentBytes, pool, tasks, disk, keyring);
    store =
        new CachedStore(
            SLOTS,
            pool,
            log,
            tasks,
            cacheBytes,
            /* minCacheBytes= */ 0,
            new MemoryLoan(new AtomicLong()),
            MAX_SEGMENT_AGE,
            () -> {});
    store.setDamageListener(damagedKeys::add);
    store.start();
    blocking = new BlockingStore(store, this::runUntil);
  }

  private DiskReader createReader(Executor disk) {
    DiskReader reader = new ThreadedReader(disk, disk);
    return new DiskReader() {
      @Override
      public void read(StoreFile file, long offset, int length, Callback callback) {
        reader.read(file, offset, length, callback);
      }

      @Override
      public boolean isInBurst() {
        return inReadBurst;
      }
    };
  }

  @Override
  public long getNanos() {
    return nanos;
  }

  @Override
  public long getWallMillis() {
    return Duration.ofNanos(nanos).toMillis() + wallOffsetMillis;
  }

  @Override
  public void execute(Runnable task) {
    schedule(1000, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    events.add(new Event(nanos + delayNanos, eventCount++, task));
  }

  void stepWallClock(Duration step) {
    wallOffsetMillis += step.toMillis();
  }

  @Nullable Throwable getFailure() {
    return failure;
  }

  void runFor(Duration duration) {
    long endNanos = nanos + duration.toNanos();
    schedule(duration.toNanos(), () -> {});
    runUntil(() -> nanos >= endNanos || failure != null);
  }

  void runUntil(BooleanSupplier condition) {
    long deadlineNanos = nanos + TIMEOUT_NANOS;
    while (!condition.getAsBoolean()) {
      if (failure != null || nanos > deadlineNanos) {
        throw new AssertionError(
            failure == null ? "the condition stayed false" : "the store failed: " + failure,
            failure);
      }
      Event event = events.remove();
      nanos = event.nanos();
      event.task().run();
    }
  }

  /** Ends the process. A disk operation that has not run yet never does. */
  @Override
  public void close() {
    store.close();
    events.clear();
  }

  /** A few operations are slow enough for a segment to be cleaned and reused meanwhile. */
  private static long drawDiskNanos(Random random) {
    return random.nextLong(random.nextInt(100) == 0 ? 300_000_000 : 500_000);
  }
}
