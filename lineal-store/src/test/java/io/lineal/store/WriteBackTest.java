package io.lineal.store;

import static io.lineal.store.TestRecords.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.FieldMerger;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.store.memory.PagePool;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a checkpoint or an eviction writes of a cached record, and that none of it is lost. */
final class WriteBackTest {
  private static final int RECORD_COUNT = 1000;
  private static final int FIELD_COUNT = 20;
  private static final int VALUE_BYTES = 100;
  private static final int RECORD_BYTES = FIELD_COUNT * VALUE_BYTES;
  private static final int SEGMENT_BYTES = 4 << 20;
  private static final long CACHE_BYTES = 64 << 20;

  private final PagePool pool = new PagePool();
  private final Random random = new Random(1);
  private final CountingDirectory directory = new CountingDirectory();
  private final Map<Key, byte[]> expected = new HashMap<>();
  private SimulatedMachine machine = openMachine();
  private long lastVersion;

  WriteBackTest() throws IOException {}

  @AfterEach
  void closeStore() {
    machine.close();
    pool.close();
  }

  @Test
  void restartReadsDeltasWithoutTheRecordsOfTheSameCheckpoint() throws IOException {
    putRecords(FIELD_COUNT);
    for (int index = 0; index < RECORD_COUNT; index++) {
      changeRecord(createKey(index), createFields(index % 2 == 0 ? 1 : FIELD_COUNT));
    }
    machine.blocking.flush();
    long readBytes = directory.readBytes;

    restartMachine();

    assertThat(directory.readBytes - readBytes).isLessThan(RECORD_COUNT * RECORD_BYTES / 8);
    verifyRecords();
  }

  @ParameterizedTest
  @ValueSource(ints = {FIELD_COUNT, 62, 63, 200})
  void checkpointWritesOnlyOverwrittenResizedAndAddedFields(int fieldCount) throws IOException {
    putRecords(fieldCount);

    long writtenBytes =
        measureCheckpoint(
            () ->
                createFields(1)
                    .set(createName(2 * fieldCount - 2), createValue(random.nextInt(50)))
                    .set(createName(2 * random.nextInt(fieldCount) + 1), createValue(10)));

    assertThat(writtenBytes).isLessThan(fieldCount * VALUE_BYTES / 4);
    restartAndVerify();
  }

  @Test
  void recordIsWrittenWholeOnceMostOfItHasChanged() throws IOException {
    putRecords(FIELD_COUNT);

    assertThat(measureCheckpoint(() -> createFields(6))).isLessThan(RECORD_BYTES / 2);
    assertThat(measureCheckpoint(() -> createFields(15))).isGreaterThan(RECORD_BYTES);
    assertThat(measureCheckpoint(() -> createFields(1))).isLessThan(RECORD_BYTES / 5);
    restartAndVerify();
  }

  /** The segments of a bulk load empty at the same rate, and so become due together. */
  @Test
  void firstCleaningAfterABulkLoadIsNoBurst() throws IOException {
    machine.close();
    machine = new SimulatedMachine(directory, pool, CACHE_BYTES, 256 << 10, () -> 100_000);
    int recordCount = 8 * RECORD_COUNT;
    putRecords(0, recordCount, FIELD_COUNT);

    long[] roundBytes =
        LongStream.generate(() -> measureRandomUpdates(recordCount)).limit(36).toArray();

    double steadyBytes = LongStream.of(roundBytes).skip(12).average().orElseThrow();
    assertThat((double) LongStream.of(roundBytes).max().orElseThrow())
        .isLessThan(1.5 * steadyBytes);
    restartAndVerify();
  }

  @Test
  void removedFieldStaysRemoved() throws IOException {
    putRecords(FIELD_COUNT);

    measureCheckpoint(() -> new FieldsBuilder().remove(createName(4)));
    measureCheckpoint(() -> createFields(1));

    restartAndVerify();
  }

  @Test
  void deltaAfterARestartKeepsTheEarlierChangesButNotTheirMemory() throws IOException {
    putRecords(FIELD_COUNT);
    measureCheckpoint(() -> createFields(5));
    long deltaBytes = machine.store.getStatistics().deltaBytes();
    assertThat(deltaBytes).isLessThan(RECORD_COUNT * 150);

    restartMachine();
    machine.runUntil(machine.store::isFullyCached);
    assertThat(machine.store.getStatistics().deltaBytes()).isEqualTo(deltaBytes);
    measureCheckpoint(() -> createFields(1));

    restartAndVerify();
  }

  @ParameterizedTest
  @ValueSource(ints = {100 << 10, 1 << 20})
  void evictedRecordKeepsItsDelta(int memoryBytes) throws IOException {
    putRecords(FIELD_COUNT);
    measureCheckpoint(() -> createFields(2));

    long maxDeltaBytes = Math.max(memoryBytes, machine.store.getStatistics().deltaBytes());

    machine.store.setMemoryBytes(memoryBytes);
    machine.runUntil(
        () -> {
          assertThat(machine.store.getStatistics().deltaBytes()).isLessThanOrEqualTo(maxDeltaBytes);
          return machine.store.getStatistics().cacheBytes() < memoryBytes + (200 << 10);
        });

    machine.runFor(Duration.ofSeconds(5));
    verifyRecords();
    measureCheckpoint(() -> createFields(1));
    long liveBytes = machine.store.getStatistics().liveBytes();
    restartMachine();
    assertThat(machine.store.getStatistics().liveBytes()).isEqualTo(liveBytes);
  }

  /** Each checkpoint's segment keeps one live delta, whose record is in a segment that is full. */
  @Test
  void cleanerMovesTheDeltasOfCachedRecords() throws IOException {
    putRecords(FIELD_COUNT);
    long loadedBytes = machine.store.getStatistics().diskBytes();
    Key largeKey = Key.of("large");

    for (int index = 0; index < 20; index++) {
      changeRecord(createKey(index), createFields(1));
      machine.blocking.put(largeKey, TestRecords.createRecord(largeKey, index + 1, 900_000));
      machine.blocking.flush();
    }
    machine.runFor(Duration.ofMinutes(3));

    assertThat(machine.store.getStatistics().diskBytes()).isLessThan(2 * loadedBytes + (1 << 20));
    restartAndVerify();
  }

  @Test
  void warmUpCachesTheRecordsThatTheCleanerMovesMeanwhile() throws IOException {
    putRecords(0, 10 * RECORD_COUNT, FIELD_COUNT);
    machine.close();
    machine = new SimulatedMachine(directory, pool, CACHE_BYTES, SEGMENT_BYTES, () -> 20_000_000);

    machine.stepWallClock(Duration.ofDays(2));
    machine.runFor(Duration.ofMinutes(1));

    assertThat(machine.store.isFullyCached()).isTrue();
  }

  @Test
  void flushInProgressCoversTheChangesOfRecordsThatAreEvicted() throws IOException {
    putRecords(FIELD_COUNT);
    changeRecords(() -> createFields(1));
    AtomicBoolean flushed = new AtomicBoolean();
    machine.store.flush(Duration.ofMinutes(1).toNanos(), () -> flushed.set(true));

    machine.store.setMemoryBytes(1 << 20);
    machine.runUntil(flushed::get);

    assertThat(machine.store.isFullyCached()).isFalse();
    restartMachine();
    verifyRecords();
  }

  private void putRecords(int fieldCount) {
    putRecords(0, RECORD_COUNT, fieldCount);
  }

  private void putRecords(int firstIndex, int endIndex, int fieldCount) {
    for (int index = firstIndex; index < endIndex; index++) {
      byte[] record = TestRecords.createRecord(++lastVersion, createFields(fieldCount));
      machine.blocking.put(createKey(index), record);
      expected.put(createKey(index), record);
    }
    machine.blocking.flush();
  }

  /** Changes every record, and returns the bytes that a checkpoint then writes for each. */
  private long measureCheckpoint(Supplier<FieldsBuilder> changes) {
    long writtenBytes = directory.writtenBytes;
    changeRecords(changes);
    machine.blocking.flush();
    return (directory.writtenBytes - writtenBytes) / RECORD_COUNT;
  }

  /**
   * Makes one update per record, to random ones, and returns the bytes written until the store is
   * idle.
   */
  private long measureRandomUpdates(int recordCount) {
    long writtenBytes = directory.writtenBytes;
    for (int count = 0; count < recordCount; count++) {
      changeRecord(
          createKey(random.nextInt(recordCount)),
          new FieldsBuilder()
              .set(createName(2 * random.nextInt(FIELD_COUNT)), createValue(VALUE_BYTES)));
    }
    machine.store.flush(Duration.ofSeconds(20).toNanos(), () -> {});
    machine.runFor(Duration.ofSeconds(25));
    return directory.writtenBytes - writtenBytes;
  }

  private void changeRecords(Supplier<FieldsBuilder> changes) {
    for (int index = 0; index < RECORD_COUNT; index++) {
      changeRecord(createKey(index), changes.get());
    }
  }

  private void changeRecord(Key key, FieldsBuilder changes) {
    byte[] delta = TestRecords.createRecord(++lastVersion, changes);
    machine.blocking.applyDelta(key, delta);
    expected.computeIfPresent(key, (_, record) -> FieldMerger.applyDelta(record, delta, 0));
  }

  private void restartAndVerify() throws IOException {
    verifyRecords();
    restartMachine();
    verifyRecords();
  }

  private void verifyRecords() {
    expected.forEach((key, record) -> assertThat(machine.blocking.get(key)).isEqualTo(record));
  }

  private void restartMachine() throws IOException {
    machine.close();
    machine = openMachine();
  }

  private SimulatedMachine openMachine() throws IOException {
    return new SimulatedMachine(directory, pool, CACHE_BYTES, SEGMENT_BYTES, () -> 100_000);
  }

  /** Returns new values for the first {@code count} fields, whose names are even numbers. */
  private FieldsBuilder createFields(int count) {
    FieldsBuilder fields = new FieldsBuilder();
    for (int index = 0; index < count; index++) {
      fields.set(createName(2 * index), createValue(VALUE_BYTES));
    }
    return fields;
  }

  private static byte[] createName(int number) {
    return new byte[] {(byte) (number >> Byte.SIZE), (byte) number};
  }

  private byte[] createValue(int length) {
    byte[] value = new byte[length];
    random.nextBytes(value);
    return value;
  }
}
