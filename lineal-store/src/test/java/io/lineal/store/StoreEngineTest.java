package io.lineal.store;

import static io.lineal.store.TestRecords.createKey;
import static io.lineal.store.TestRecords.createRecord;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.format.SlotRange;
import io.lineal.core.spi.RecordStore;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Slots;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StoreEngineTest {
  private static final long CACHE_BYTES = 32 << 20;

  /** This many records fill three quarters of the cache. */
  private static final int RECORD_COUNT = 12_000;

  private static final int RECORD_BYTES = 2000;

  private final StoreFixture fixture;

  StoreEngineTest(@TempDir Path dataDirectory) throws IOException {
    fixture = new StoreFixture(dataDirectory, CACHE_BYTES);
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @Test
  void warmCacheAnswersEveryLookupWithoutDisk() throws IOException {
    BlockingStore original = fixture.open();
    putRecords(original, RECORD_COUNT, RECORD_BYTES);
    original.flush();

    BlockingStore store = fixture.open();
    fixture.waitUntilFullyCached();

    assertThat(store.store().find(Key.of("absent"))).isEqualTo(RecordStore.ABSENT);
    for (int index = 0; index < RECORD_COUNT; index++) {
      Key key = createKey(index);
      assertThat(store.getCached(key)).isEqualTo(createRecord(key, 1, RECORD_BYTES));
    }
    assertThat(fixture.getStatistics().recordCount()).isEqualTo(RECORD_COUNT);
    assertThat(fixture.getStatistics().missCount()).isZero();
  }

  @Test
  void flushIsSpreadOverItsDuration() throws IOException {
    BlockingStore store = fixture.open();
    putRecords(store, RECORD_COUNT, RECORD_BYTES);
    long dirtyBytes = fixture.getStatistics().dirtyBytes();
    long startNanos = System.nanoTime();

    store.store().flush(Duration.ofSeconds(4).toNanos(), () -> {});
    fixture.runUntil(() -> fixture.getStatistics().dirtyBytes() < dirtyBytes / 2);

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofSeconds(1));
  }

  @Test
  void memoryStaysBoundedWhenRecordSizesChange() throws IOException {
    BlockingStore store = fixture.open();

    putRecords(store, 100_000, 400);
    putRecords(store, 60, RecordFormat.MAX_BYTES);
    putRecords(store, 5000, 9000);

    // The pool allocates 16 MiB at a time, and keeps up to two such chunks in reserve.
    assertThat(fixture.engine.getAllocatedBytes()).isLessThanOrEqualTo(CACHE_BYTES + (48 << 20));
    assertThat(store.get(createKey(99_999))).isEqualTo(createRecord(createKey(99_999), 1, 400));
  }

  @Test
  void frequentlyReadRecordIsNotEvicted() throws IOException {
    BlockingStore store = fixture.open();
    Key hotKey = Key.of("hot");
    store.put(hotKey, createRecord(hotKey, 1, RECORD_BYTES));

    for (int index = 0; index < 3 * RECORD_COUNT; index++) {
      store.put(createKey(index), createRecord(hotKey, 1, RECORD_BYTES));
      assertThat(store.store().find(hotKey)).isNotNegative();
    }

    assertThat(fixture.getStatistics().fullyCached()).isFalse();
  }

  @Test
  void cacheIsDividedAmongOpenStores() throws IOException {
    BlockingStore store = fixture.open();
    putRecords(store, RECORD_COUNT, RECORD_BYTES);
    store.flush();

    PartitionStore other = openPartition(1, 0, Slots.COUNT);
    fixture.runUntil(() -> fixture.getStatistics().cacheBytes() < CACHE_BYTES / 2);
    assertThat(fixture.getStatistics().fullyCached()).isFalse();

    other.close();
    fixture.waitUntilFullyCached();
    assertThat(fixture.getStatistics().recordCount()).isEqualTo(RECORD_COUNT);
  }

  @Test
  void openStoreCannotBeOpenedAgainOrDestroyed() throws IOException {
    fixture.open();

    assertThatThrownBy(() -> openPartition(0, 0, Slots.COUNT)).hasMessageContaining("still open");
    assertThatThrownBy(() -> fixture.engine.destroy(0)).hasMessageContaining("still open");
  }

  @Test
  void changedSlotsAreRefused() throws IOException {
    PartitionStore original = openPartition(0, 0, 100);
    new BlockingStore(original, fixture::runUntil).flush();
    original.close();

    assertThatThrownBy(() -> openPartition(0, 0, 50))
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("partition count");
  }

  @Test
  void invalidCallsAreRefused() throws IOException {
    Key key = Key.of("key");
    Key foreignKey = Key.of("other");
    byte[] record = createRecord(key, 1, 100);
    PartitionStore store = openPartition(0, key.getSlot(), key.getSlot() + 1);
    store.put(key, record, 0, 100);

    assertThatThrownBy(() -> store.put(foreignKey, record, 0, 100)).hasMessageContaining("slot");
    assertThatThrownBy(() -> store.put(key, record, 0, 23)).hasMessageContaining("23 bytes");
    assertThatThrownBy(() -> store.applyDelta(key, store.find(key), record, 99, 2))
        .isInstanceOf(IndexOutOfBoundsException.class);
    assertThatThrownBy(() -> store.applyDelta(key, store.find(key), record, 0, 100))
        .hasMessageContaining("present record");
    store.close();
    assertThatThrownBy(() -> store.find(key)).hasMessageContaining("closed");
  }

  /** With pages of 256 KiB, the size classes of these stores would take about 700 MiB. */
  @Test
  void manyPartitionsTakeLittleMemoryBeyondTheirRecords() throws IOException {
    int slotCount = Slots.COUNT / 64;
    for (int partition = 0; partition < 64; partition++) {
      PartitionStore store =
          openPartition(partition, partition * slotCount, (partition + 1) * slotCount);
      int length = 32;
      for (int index = 0; length < 8000; index++) {
        Key key = createKey(index);
        if (key.getSlot() / slotCount == partition) {
          store.put(key, createRecord(key, 1, length), 0, length);
          length += length / 8;
        }
      }
    }

    assertThat(fixture.engine.getAllocatedBytes()).isLessThanOrEqualTo(CACHE_BYTES + (48 << 20));
  }

  private PartitionStore openPartition(int partition, int firstSlot, int endSlot)
      throws IOException {
    return fixture.engine.open(
        partition,
        new SlotRange(firstSlot, endSlot),
        fixture.scheduler,
        fixture.reader,
        Assertions::fail);
  }

  private static void putRecords(BlockingStore store, int count, int length) {
    for (int index = 0; index < count; index++) {
      Key key = createKey(index);
      store.put(key, createRecord(key, 1, length));
    }
  }
}
