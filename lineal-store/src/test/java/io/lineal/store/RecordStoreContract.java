package io.lineal.store;

import static io.lineal.store.TestRecords.createExpiringRecord;
import static io.lineal.store.TestRecords.createKey;
import static io.lineal.store.TestRecords.createRecord;
import static io.lineal.store.TestRecords.createTaggedKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.spi.RecordStore;
import io.lineal.protocol.FieldMerger;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** The guarantees of {@link RecordStore}, as tests that every implementation must pass. */
public abstract class RecordStoreContract {
  private static final Key KEY = Key.of("key");

  /**
   * Opens a store for all slots. The first call of a test returns an empty store; each later call
   * crashes the previous one and recovers from its storage.
   */
  protected abstract RecordStore openStore() throws IOException;

  /** Runs the owner's tasks and timers until {@code condition} holds, or fails on a timeout. */
  protected abstract void runUntil(BooleanSupplier condition);

  @Test
  protected void newStoreIsEmpty() throws IOException {
    BlockingStore store = openBlockingStore();

    assertThat(store.get(KEY)).isNull();
    assertThat(store.store().getInitialMetadata()).isNull();
    assertThat(store.scanAll(1000, (_, _) -> true)).isEmpty();
  }

  @Test
  protected void valueGrowsAndShrinksBetweenTheLimits() throws IOException {
    BlockingStore store = openBlockingStore();
    Key key = Key.of("k".repeat(Limits.MAX_KEY_BYTES));

    for (int length : new int[] {24, 2000, 2001, RecordFormat.MAX_BYTES, 70_000, 24}) {
      store.put(key, createRecord(key, length, length));
      assertThat(store.get(key)).isEqualTo(createRecord(key, length, length));
      store.flush();
      store = openBlockingStore();
      assertThat(store.get(key)).isEqualTo(createRecord(key, length, length));
    }
  }

  @Test
  protected void putAndReadHonorOffsets() throws IOException {
    BlockingStore store = openBlockingStore();
    byte[] source = createRecord(KEY, 1, 400);
    byte[] target = new byte[20];

    store.runWhenWritable(
        KEY,
        () -> {
          store.store().put(KEY, source, 100, 200);
          store.store().read(store.store().find(KEY), 30, target, 5, 15);
        });

    assertThat(store.get(KEY)).isEqualTo(Arrays.copyOfRange(source, 100, 300));
    assertThat(Arrays.copyOfRange(target, 5, 20)).isEqualTo(Arrays.copyOfRange(source, 130, 145));
  }

  @Test
  protected void deltasOfFlushedValueAreDurableAfterNextFlush() throws IOException {
    BlockingStore store = openBlockingStore();
    byte[] first = {'a'};
    byte[] second = {'b'};
    byte[] third = {'c'};
    byte[] expected =
        createRecord(1, new FieldsBuilder().set(first, new byte[900]).set(second, new byte[] {1}));
    store.put(KEY, expected);
    store.flush();

    for (FieldsBuilder changes :
        List.of(
            new FieldsBuilder().set(second, new byte[] {2}),
            new FieldsBuilder().set(second, new byte[] {3, 4}),
            new FieldsBuilder(),
            new FieldsBuilder().set(third, new byte[] {5}),
            new FieldsBuilder().remove(second))) {
      byte[] delta = createRecord(RecordFormat.getVersion(expected, 0) + 1, changes);
      expected = FieldMerger.applyDelta(expected, delta, 0);
      store.applyDelta(KEY, delta);
      assertThat(store.get(KEY)).isEqualTo(expected);
      store.flush();

      store = openBlockingStore();
      assertThat(store.get(KEY)).isEqualTo(expected);
    }
  }

  @Test
  protected void cachedValueIsFoundByKeyBytesAndCopiedToBuffer() throws IOException {
    BlockingStore store = openBlockingStore();
    for (int keyLength = 1; keyLength <= 20; keyLength++) {
      Key key = Key.of("k".repeat(keyLength));
      byte[] paddedKey = Arrays.copyOf(key.getBytes(), keyLength + keyLength % 3);
      byte[] record = createRecord(key, 1, keyLength == 20 ? 300_000 : 100);
      ByteBuffer target = ByteBuffer.allocateDirect(record.length + 1).put((byte) 7);
      store.put(key, record);
      store.runWhenWritable(
          key,
          () -> {
            int length = key.getBytes().length;
            store.store().prefetch(new long[] {key.getHash()}, 1);
            store
                .store()
                .copyValue(store.store().findCached(paddedKey, length, key.getHash()), target);
            paddedKey[length - 1]++;
            assertThat(store.store().findCached(paddedKey, length, key.getHash()))
                .isEqualTo(RecordStore.NOT_CACHED);
          });

      assertThat(target.flip().position(1)).isEqualTo(ByteBuffer.wrap(record));
    }
  }

  @Test
  protected void everyWaiterOfLoadFindsTheKey() throws IOException {
    BlockingStore original = openBlockingStore();
    original.put(KEY, createRecord(KEY, 1, 100));
    original.flush();
    BlockingStore store = openBlockingStore();
    Key absentKey = Key.of("absent");
    List<Long> handles = new ArrayList<>();

    for (Key key : List.of(KEY, absentKey, KEY, absentKey)) {
      store.store().load(key, () -> handles.add(Math.min(0, store.store().find(key))));
    }
    runUntil(() -> handles.size() == 4);

    assertThat(handles).containsExactlyInAnyOrder(0L, 0L, RecordStore.ABSENT, RecordStore.ABSENT);
  }

  @Test
  protected void metadataSurvivesCrash() throws IOException {
    BlockingStore store = openBlockingStore();
    store.saveMetadata(new byte[] {1, 2, 3});
    store.saveMetadata(new byte[] {4});

    assertThat(openBlockingStore().store().getInitialMetadata()).containsExactly(4);
  }

  @Test
  protected void expeditedFlushIsDurable() throws IOException {
    BlockingStore store = openBlockingStore();
    NavigableMap<Key, byte[]> expected = fillStore(store, 2000, TestRecords::createKey, 1);

    store.await(
        onDone -> {
          store.store().flush(Duration.ofDays(1).toNanos(), onDone);
          store.store().expediteFlush();
        });

    assertEntries(openBlockingStore().scanAll(100_000, (_, _) -> true), expected);
  }

  @Test
  protected void scanMergesFlushedAndUnflushedRecordsInKeyOrder() throws IOException {
    BlockingStore original = openBlockingStore();
    IntFunction<Key> keys = index -> index % 2 == 0 ? createKey(index) : createTaggedKey(index);
    NavigableMap<Key, byte[]> expected = fillStore(original, 2000, keys, 1);
    original.flush();
    BlockingStore store = openBlockingStore();

    expected.putAll(fillStore(store, 1000, index -> keys.apply(3 * index), 2));

    assertEntries(store.scanAll(20_000, (_, _) -> true), expected);
  }

  @Test
  protected void scanFiltersByCurrentValue() throws IOException {
    BlockingStore original = openBlockingStore();
    NavigableMap<Key, byte[]> expected = fillStore(original, 2000, TestRecords::createKey, 1);
    original.flush();
    BlockingStore store = openBlockingStore();

    expected.keySet().removeAll(fillStore(store, 500, TestRecords::createKey, 2).keySet());

    assertEntries(
        store.scanAll(50_000, (origin, sequence) -> origin == 1 && sequence == 1), expected);
  }

  @Test
  protected void scanResumesAfterKeyAndBoundsThePage() throws IOException {
    BlockingStore store = openBlockingStore();
    NavigableMap<Key, byte[]> records = fillStore(store, 1000, TestRecords::createTaggedKey, 1);
    Key afterKey = createTaggedKey(500);

    ScanPage page = store.scanPage(ScanPosition.after(afterKey), 10_000, (_, _) -> true);

    assertThat(page.entries().getFirst().key()).isEqualTo(records.higherKey(afterKey));
    assertThat(page.entries().stream().mapToInt(entry -> entry.record().length).sum())
        .isLessThan(20_000);
  }

  @Test
  protected void searchFindsTheExpiredKeysOfASiteBeforeAndAfterACrash() throws IOException {
    BlockingStore store = openBlockingStore();
    Set<Key> expected = new HashSet<>();
    for (int index = 0; index < 300; index++) {
      store.put(createKey(index), createExpiringRecord(index % 2, 1000 + index));
      if (index % 2 == 1 && index < 100) {
        expected.add(createKey(index));
      }
    }
    store.flush();
    assertThat(findExpiredKeys(store)).containsExactlyInAnyOrderElementsOf(expected);

    store.put(createKey(1), createExpiringRecord(1, 5000));
    store.put(createKey(3), createExpiringRecord(1, RecordFormat.NO_EXPIRY));
    store.put(createKey(5), createExpiringRecord(0, 1));
    store.put(createKey(7), RecordFormat.createHeader(2, 1));
    store.put(createKey(298), createExpiringRecord(1, 1));
    store.flush();
    List.of(1, 3, 5, 7).forEach(index -> expected.remove(createKey(index)));
    expected.add(createKey(298));

    assertThat(findExpiredKeys(store)).containsExactlyInAnyOrderElementsOf(expected);
    BlockingStore reopened = openBlockingStore();
    assertThat(findExpiredKeys(reopened)).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(reopened.store().findOutline(createKey(298), 0)).isNull();
  }

  @Test
  protected void headerScanTellsTombstonesFromPlaceholdersBeforeAndAfterACrash()
      throws IOException {
    BlockingStore store = openBlockingStore();
    byte[] record = createExpiringRecord(1, RecordFormat.NO_EXPIRY);
    store.put(createKey(0), record);
    store.put(createKey(1), RecordFormat.createHeader(7, 2));
    store.put(createKey(2), RecordFormat.createDamaged(8, 1, 5));
    store.put(createKey(3), RecordFormat.createHeader(9, Byte.MAX_VALUE));
    store.put(createKey(4), RecordFormat.createHeader(10, 0));
    store.store().remove(createKey(4));
    Map<Key, String> expected =
        Map.of(
            createKey(0), "present " + RecordFormat.getVersion(record, 0) + " at 1",
            createKey(1), "deleted 7 at 2",
            createKey(2), "damaged 8 at 0",
            createKey(3), "deleted 9 at 127");

    assertThat(describeHeaders(store)).isEqualTo(expected);
    store.flush();
    assertThat(describeHeaders(store)).isEqualTo(expected);
    assertThat(describeHeaders(openBlockingStore())).isEqualTo(expected);
  }

  private static Map<Key, String> describeHeaders(BlockingStore store) {
    Map<Key, String> descriptions = new TreeMap<>();
    for (ScanPosition position = ScanPosition.atSlot(0); position != null; ) {
      ScanPage page = store.store().scanHeaders(position, /* maxKeyCount= */ 3);
      page.entries()
          .forEach(entry -> descriptions.put(entry.key(), describeHeader(entry.record())));
      position = page.next();
    }
    return descriptions;
  }

  private static String describeHeader(byte[] header) {
    String state = RecordFormat.isPresent(header, 0) ? "present" : "deleted";
    return (RecordFormat.isDamaged(header, 0) ? "damaged" : state)
        + " "
        + RecordFormat.getVersion(header, 0)
        + " at "
        + RecordFormat.getMasterSite(header, 0);
  }

  private static List<Key> findExpiredKeys(BlockingStore store) {
    return store
        .store()
        .findExpiredKeys(/* nowMillis= */ 1099, site -> site == 1, /* maxCount= */ 1000);
  }

  private BlockingStore openBlockingStore() throws IOException {
    return new BlockingStore(openStore(), this::runUntil);
  }

  private static NavigableMap<Key, byte[]> fillStore(
      BlockingStore store, int count, IntFunction<Key> keys, long version) {
    NavigableMap<Key, byte[]> records = new TreeMap<>();
    for (int index = 0; index < count; index++) {
      Key key = keys.apply(index);
      byte[] record = createRecord(key, version, 1000 + index);
      store.put(key, record);
      records.put(key, record);
    }
    return records;
  }

  private static void assertEntries(List<ScanPage.Entry> actual, Map<Key, byte[]> expected) {
    assertThat(actual.stream().map(ScanPage.Entry::key).toList())
        .isEqualTo(List.copyOf(expected.keySet()));
    actual.forEach(entry -> assertThat(entry.record()).isEqualTo(expected.get(entry.key())));
  }
}
