package io.lineal.store;

import io.lineal.core.spi.RecordReader;
import io.lineal.core.spi.RecordStore;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.function.IntConsumer;

/** Measures one store on Linux. docs/storage.md says how to run it. */
final class StoreBenchmark {
  private static final int OPERATION_COUNT = 2_000_000;
  private static final int PREFETCH_COUNT = 16;
  private static final int MEDIAN_RECORD_BYTES = Integer.getInteger("recordBytes", 2200);
  private static final int CHECKPOINT_COUNT = 8;
  private static final int MAX_PENDING_LOADS = 64;

  private final Random random = new Random(1);
  private final byte[] buffer = new byte[1 << 16];
  private final Path directory;
  private final StoreFixture fixture;
  private final int recordCount;
  private BlockingStore store;
  private int pendingLoadCount;

  private StoreBenchmark(Path directory, StoreFixture fixture, int recordCount) throws IOException {
    this.directory = directory;
    this.fixture = fixture;
    this.recordCount = recordCount;
    store = fixture.open();
  }

  /**
   * Runs a scenario in a new directory. Arguments: cache, checkpoint or miss; the directory; the
   * record count; the cache's MiB; and for checkpoint, the dirty fraction and the seconds per
   * flush.
   */
  static void main(String[] args) throws IOException {
    Path directory = Files.createDirectory(Path.of(args[1]));
    long cacheBytes = Long.parseLong(args[3]) << 20;
    try (StoreFixture fixture = new StoreFixture(directory, cacheBytes)) {
      StoreBenchmark benchmark = new StoreBenchmark(directory, fixture, Integer.parseInt(args[2]));
      benchmark.insertRecords();
      switch (args[0]) {
        case "cache" -> benchmark.measureCache();
        case "miss" -> benchmark.measureMisses();
        case "checkpoint" ->
            benchmark.measureCheckpoints(
                Double.parseDouble(args[4]), Duration.ofSeconds(Long.parseLong(args[5])));
        default -> throw new IllegalArgumentException("unknown scenario " + args[0]);
      }
    }
  }

  private void insertRecords() throws IOException {
    ProcessUsage start = ProcessUsage.read();
    long recordBytes = 0;
    for (int index = 0; index < recordCount; index++) {
      Key key = TestRecords.createKey(index);
      byte[] record = TestRecords.createRecord(key, 1, chooseLength());
      fixture.runUntil(() -> !store.store().isFull());
      store.store().put(key, record, 0, record.length);
      fixture.scheduler.runNextTask(0);
      recordBytes += record.length;
    }
    store.flush();
    start.printDifference("insert and flush", recordCount);
    System.out.printf(
        "records %d MB, off-heap %d MB, disk %d MB%n",
        recordBytes / 1_000_000,
        fixture.engine.getAllocatedBytes() / 1_000_000,
        fixture.getStatistics().diskBytes() / 1_000_000);
  }

  private void measureCache() throws IOException {
    RecordStore records = store.store();
    Key[] keys =
        random
            .ints(OPERATION_COUNT, 0, recordCount)
            .mapToObj(TestRecords::createKey)
            .toArray(Key[]::new);
    Key[] absentKeys =
        random
            .ints(OPERATION_COUNT, -recordCount, 0)
            .mapToObj(TestRecords::createKey)
            .toArray(Key[]::new);
    int[] lengths = random.ints(OPERATION_COUNT).map(_ -> chooseLength()).toArray();
    byte[] source = TestRecords.createRecord(keys[0], 2, buffer.length);
    for (int round = 0; round < 3; round++) {
      measureOperation("find, read", index -> readRecord(keys[index]));
      measureOperation(
          "prefetch, find",
          index -> {
            if (index % PREFETCH_COUNT == 0) {
              records.prefetch(Arrays.asList(keys).subList(index, index + PREFETCH_COUNT));
            }
            records.find(keys[index]);
          });
      measureOperation("find absent", index -> records.find(absentKeys[index]));
      measureOperation(
          "put, new size", index -> records.put(keys[index], source, 0, lengths[index]));
      measureScan("scan, rejecting", (_, _) -> false);
      measureScan("scan, accepting", (_, _) -> true);
    }
    System.out.printf("off-heap %d MB%n", fixture.engine.getAllocatedBytes() / 1_000_000);
    ProcessUsage start = ProcessUsage.read();
    store = fixture.open();
    fixture.waitUntilFullyCached();
    start.printDifference("reopen and warm", recordCount);
  }

  private void measureCheckpoints(double dirtyFraction, Duration duration) throws IOException {
    ProcessUsage start = ProcessUsage.read();
    long dirtyCount = 0;
    try (DiskProbe probe = new DiskProbe(directory)) {
      for (int round = 0; round < CHECKPOINT_COUNT; round++) {
        for (int index = 0; index < recordCount; index++) {
          if (random.nextDouble() < dirtyFraction) {
            Key key = TestRecords.createKey(index);
            store.put(key, TestRecords.createRecord(key, 2 + round, chooseLength()));
            dirtyCount++;
          }
        }
        store.await(onDone -> store.store().flush(duration.toNanos(), onDone));
      }
      start.printDifference("checkpoint", dirtyCount);
      System.out.println(probe.describeSamples());
    }
  }

  private void measureMisses() throws IOException {
    ProcessUsage start = ProcessUsage.read();
    store = fixture.open();
    start.printDifference("reopen", 1);
    for (int round = 0; round < 4; round++) {
      start = ProcessUsage.read();
      long initialMissCount = fixture.getStatistics().missCount();
      for (int index = 0; index < OPERATION_COUNT / 10; index++) {
        startRead(TestRecords.createKey(random.nextInt(recordCount)));
        fixture.runUntil(() -> pendingLoadCount < MAX_PENDING_LOADS);
      }
      start.printDifference("miss", fixture.getStatistics().missCount() - initialMissCount);
    }
  }

  private void startRead(Key key) {
    if (store.store().find(key) == RecordStore.NOT_CACHED) {
      pendingLoadCount++;
      store
          .store()
          .load(
              key,
              () -> {
                pendingLoadCount--;
                readRecord(key);
              });
    }
  }

  private void readRecord(Key key) {
    long handle = store.store().find(key);
    store.store().read(handle, 0, buffer, 0, store.store().getLength(handle));
  }

  private void measureScan(String name, RecordReader.MutationFilter filter) {
    long startNanos = System.nanoTime();
    for (ScanPosition from = ScanPosition.atSlot(0); from != null; ) {
      ScanPage page = store.scanPage(from, 256 << 10, filter);
      from = page.next();
    }
    printMean(name, startNanos, recordCount);
  }

  private static void measureOperation(String name, IntConsumer operation) {
    long startNanos = System.nanoTime();
    for (int index = 0; index < OPERATION_COUNT; index++) {
      operation.accept(index);
    }
    printMean(name, startNanos, OPERATION_COUNT);
  }

  private static void printMean(String name, long startNanos, int count) {
    System.out.printf("%-18s %5d ns%n", name, (System.nanoTime() - startNanos) / count);
  }

  private int chooseLength() {
    long length = Math.round(MEDIAN_RECORD_BYTES * Math.exp(0.3 * random.nextGaussian()));
    return Math.clamp(length, RecordFormat.HEADER_BYTES, buffer.length);
  }
}
