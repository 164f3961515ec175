package io.lineal.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lineal.core.StoreStatistics;
import io.lineal.core.spi.RecordStore;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.FieldsFormat;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.store.log.Segment;
import io.lineal.store.memory.PagePool;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Gives one store the records, the mix of writes and the skew of workloads/peak.toml, on a
 * simulated clock and with files in memory. docs/storage.md says how to run it.
 */
final class WriteBackBenchmark {
  private static final int RECORD_COUNT = Integer.getInteger("records", 500_000);
  private static final long CACHE_BYTES = Long.getLong("cacheMebibytes", 1500) << 20;
  private static final int WRITES_PER_SECOND = Integer.getInteger("writes", 17_500);
  private static final int READS_PER_SECOND = Integer.getInteger("reads", 0);
  private static final int CHECKPOINT_SECONDS = Integer.getInteger("checkpointSeconds", 18);
  private static final int ROUND_SECONDS = Integer.getInteger("roundSeconds", 200);
  private static final int ROUND_COUNT = Integer.getInteger("rounds", 4);
  private static final int SEGMENT_BYTES = Integer.getInteger("segmentBytes", Segment.MAX_BYTES);
  private static final int BATCH_SIZE = Integer.getInteger("batchSize", 32);

  /** A low number gives a small store the long slots of a large one. 0 uses all slots. */
  private static final int HASH_TAG_COUNT = Integer.getInteger("hashTags", 0);

  /** As many keys as the applier prefetches together. */
  private static final int GROUP_SIZE = 16;

  private static final int FIELD_COUNT = 16;
  private static final int HOT_SET_SECONDS = 60;
  private static final Duration REPLAYED_BATCH_DURATION = Duration.ofNanos(100_000);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final double FLUSH_INTERVALS = 3.85;

  private final PagePool pool = new PagePool();
  private final CountingDirectory directory = new CountingDirectory();
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<byte[]> names =
      IntStream.range(0, FIELD_COUNT)
          .mapToObj(index -> ("f" + HexFormat.of().toHexDigits(index, 3)).getBytes(US_ASCII))
          .toList();
  private final int[] valueLengths = new int[RECORD_COUNT];
  private final byte[] buffer = new byte[1 << 16];
  private SimulatedMachine machine = openMachine();
  private long sequence = 1L << 26;
  private long hotSetOffset;
  private long secondCount;
  private long applyNanos;
  private long taskNanos;
  private long updateLoadCount;
  private long readMissCount;

  private WriteBackBenchmark() throws IOException {}

  static void main() throws IOException {
    WriteBackBenchmark benchmark = new WriteBackBenchmark();
    benchmark.insertRecords();
    for (int round = 0; round < ROUND_COUNT; round++) {
      benchmark.measureRound();
    }
    if (!Boolean.getBoolean("skipRestart")) {
      benchmark.measureRestart();
    }
  }

  private SimulatedMachine openMachine() throws IOException {
    return new SimulatedMachine(directory, pool, CACHE_BYTES, SEGMENT_BYTES, () -> 200_000);
  }

  private void insertRecords() {
    for (int index = 0; index < RECORD_COUNT; index++) {
      valueLengths[index] = (int) (122.4 * Math.exp(0.3 * random.nextGaussian()));
      machine.blocking.put(createKey(index), createRecord(index, -1));
    }
    machine.blocking.flush();
  }

  private void measureRound() {
    long writtenBytes = directory.writtenBytes;
    long readBytes = directory.readBytes;
    long freedBytes = directory.freedBytes;
    long maxDiskBytes = 0;
    long maxSecondBytes = 0;
    applyNanos = 0;
    taskNanos = 0;
    updateLoadCount = 0;
    readMissCount = 0;
    for (int second = 0; second < ROUND_SECONDS; second++) {
      long startBytes = directory.writtenBytes;
      runSecond();
      maxSecondBytes = Math.max(maxSecondBytes, directory.writtenBytes - startBytes);
      maxDiskBytes = Math.max(maxDiskBytes, machine.store.getStatistics().diskBytes());
    }
    long writeCount = (long) ROUND_SECONDS * WRITES_PER_SECOND;
    StoreStatistics statistics = machine.store.getStatistics();
    System.out.printf(
        "per write: %d B written (%d in the worst second), %d B freed, %d B read, %.3f loads, %d ns applying, %d ns in tasks;"
            + " per record: %d B of files, %d B live, %d B of memory, %d B of deltas;"
            + " %.1f%% of reads miss%n",
        (directory.writtenBytes - writtenBytes) / writeCount,
        maxSecondBytes / WRITES_PER_SECOND,
        (directory.freedBytes - freedBytes) / writeCount,
        (directory.readBytes - readBytes) / writeCount,
        (double) updateLoadCount / writeCount,
        applyNanos / writeCount,
        taskNanos / writeCount,
        maxDiskBytes / RECORD_COUNT,
        statistics.liveBytes() / RECORD_COUNT,
        statistics.cacheBytes() / RECORD_COUNT,
        statistics.deltaBytes() / RECORD_COUNT,
        100.0 * readMissCount / ((long) ROUND_SECONDS * READS_PER_SECOND + 1));
  }

  private void runSecond() {
    if (secondCount % HOT_SET_SECONDS == 0) {
      hotSetOffset = random.nextInt(RECORD_COUNT);
    }
    if (++secondCount % CHECKPOINT_SECONDS == 0) {
      machine.store.flush((long) (CHECKPOINT_SECONDS * FLUSH_INTERVALS * 1e9), () -> {});
    }
    int batchCount = WRITES_PER_SECOND / BATCH_SIZE;
    for (int batch = 0; batch < batchCount; batch++) {
      writeBatch();
      for (int count = 0; count < READS_PER_SECOND / batchCount; count++) {
        readRecord(createKey(getIndexOfRank(Math.pow(RECORD_COUNT, random.nextDouble()) - 1)));
      }
      runTasks(Duration.ofSeconds(1).dividedBy(batchCount));
    }
  }

  private void writeBatch() {
    List<Key> keys = new ArrayList<>();
    List<byte[]> changes = new ArrayList<>();
    for (int count = 0; count < BATCH_SIZE; count++) {
      int index = getIndexOfRank(RECORD_COUNT * Math.pow(random.nextDouble(), 2));
      int first = random.nextInt(FIELD_COUNT);
      int second = (first + random.nextInt(1, FIELD_COUNT)) % FIELD_COUNT;
      keys.add(createKey(index));
      changes.add(createRecord(index, random.nextInt(14) == 0 ? -1 : 1 << first | 1 << second));
    }
    long startNanos = getCpuNanos();
    for (int index = 0; index < BATCH_SIZE; index++) {
      if (index % GROUP_SIZE == 0) {
        machine.store.prefetch(keys.subList(index, Math.min(index + GROUP_SIZE, BATCH_SIZE)));
      }
      applyChange(keys.get(index), changes.get(index));
    }
    applyNanos += getCpuNanos() - startNanos;
  }

  private void applyChange(Key key, byte[] change) {
    RecordStore store = machine.store;
    long handle = store.find(key);
    if (FieldsFormat.getCount(change, RecordFormat.HEADER_BYTES) == FIELD_COUNT) {
      store.put(key, change, 0, change.length);
    } else if (handle >= 0) {
      store.applyDelta(key, handle, change, 0, change.length);
    } else if (store.peekUncached(key, change.length, buffer)) {
      store.putDelta(key, change, 0, change.length);
    } else {
      updateLoadCount++;
      store.load(key, () -> store.applyDelta(key, store.find(key), change, 0, change.length));
    }
  }

  private void readRecord(Key key) {
    if (machine.store.find(key) == RecordStore.NOT_CACHED) {
      readMissCount++;
      machine.store.load(key, () -> {});
    }
  }

  /** Opens the store, replays five checkpoint intervals as it warms, and lets the warm-up end. */
  private void measureRestart() throws IOException {
    machine.close();
    long readCount = directory.readCount;
    long readBytes = directory.readBytes;
    long startNanos = getCpuNanos();
    machine = openMachine();
    long openNanos = getCpuNanos() - startNanos;
    readBytes = directory.readBytes - readBytes;
    readCount = directory.readCount - readCount;
    applyNanos = 0;
    taskNanos = 0;
    for (int count = 0; count < 5 * CHECKPOINT_SECONDS * WRITES_PER_SECOND; count += BATCH_SIZE) {
      writeBatch();
      runTasks(REPLAYED_BATCH_DURATION);
    }
    long replayNanos = applyNanos + taskNanos;
    taskNanos = 0;
    runTasks(Duration.ofSeconds(5));
    System.out.printf(
        "restart, ms of CPU: %d to open, with %d MB in %d reads; %d to replay; %d to end the warm-up%n",
        openNanos / 1_000_000,
        readBytes / 1_000_000,
        readCount,
        replayNanos / 1_000_000,
        taskNanos / 1_000_000);
  }

  private void runTasks(Duration duration) {
    long startNanos = getCpuNanos();
    machine.runFor(duration);
    machine.runUntil(() -> !machine.store.isFull());
    taskNanos += getCpuNanos() - startNanos;
  }

  private int getIndexOfRank(double rank) {
    return (int) ((((long) rank) * 1_000_003 + hotSetOffset) % RECORD_COUNT);
  }

  private static Key createKey(int index) {
    String prefix = HASH_TAG_COUNT == 0 ? "b123456:" : "{" + index % HASH_TAG_COUNT + "}:";
    return Key.of(prefix + HexFormat.of().toHexDigits(index, 10));
  }

  /** Returns the fields in {@code fieldMask}. Half of each value is incompressible. */
  private byte[] createRecord(int index, int fieldMask) {
    FieldsBuilder fields = new FieldsBuilder();
    int writeId = random.nextInt();
    for (int field = 0; field < FIELD_COUNT; field++) {
      if ((fieldMask >> field & 1) == 1) {
        byte[] value = new byte[valueLengths[index]];
        for (int offset = 12; offset < value.length / 2 - 4; offset++) {
          value[offset] = (byte) random.nextInt();
        }
        Bytes.putLong(value, 0, index * 0x9e3779b97f4a7c15L + field);
        Bytes.putInt(value, Long.BYTES, writeId);
        Bytes.putInt(value, value.length - Integer.BYTES, random.nextInt());
        fields.set(names.get(field), value);
      }
    }
    byte[] record = TestRecords.createRecord(++sequence, fields);
    RecordFormat.setState(record, sequence % 100 + 1, 1, true);
    return record;
  }

  private static long getCpuNanos() {
    return THREADS.getCurrentThreadCpuTime();
  }
}
