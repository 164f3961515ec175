package io.lineal.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.spi.RecordStore;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldMerger;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.FieldsFormat;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares a store with a map while random reads, changes, scans, flushes and crashes overlap. The
 * store's own tasks run late and out of order, which provokes the races between them.
 */
final class StoreModelTest {
  private static final int OPERATION_COUNT = 60_000;
  private static final int CRASH_INTERVAL = 15_000;
  private static final int KEY_COUNT = 3000;
  private static final int MAX_PENDING_COUNT = 50;
  private static final int MAX_FIELD_COUNT = 80;

  @ParameterizedTest(name = "seed {0}, cache of {1} MiB, {2}% of keys in one slot")
  @CsvSource({"1, 1, 0", "2, 1, 90", "3, 3, 50", "4, 7, 50", "5, 8, 100", "6, 9, 70", "7, 64, 60"})
  void storeAgreesWithMap(long seed, int cacheMebibytes, int taggedPercent, @TempDir Path directory)
      throws IOException {
    try (StoreFixture fixture = new StoreFixture(directory, (long) cacheMebibytes << 20)) {
      Run run = new Run(fixture, new Random(seed), taggedPercent);
      for (int operation = 1; operation <= OPERATION_COUNT; operation++) {
        run.startOperation();
        run.runSomeTasks();
        if (operation % CRASH_INTERVAL == 0) {
          run.crashAndVerify();
        }
      }
      assertThat(run.flushCount).isPositive();
      assertThat(run.scannedCount).isPositive();
    }
  }

  private static final class Run {
    private final StoreFixture fixture;
    private final Random random;
    private final int taggedPercent;
    private final NavigableMap<Key, Long> currentVersions = new TreeMap<>();
    private final Map<Long, Integer> hashesByVersion = new HashMap<>();
    private final List<Runnable> delayedTasks = new ArrayList<>();
    private Map<Key, Long> durableVersions = Map.of();
    private BlockingStore store;
    private long lastVersion;
    private int pendingCount;
    private boolean flushing;
    private int flushCount;
    private int scannedCount;

    Run(StoreFixture fixture, Random random, int taggedPercent) throws IOException {
      this.fixture = fixture;
      this.random = random;
      this.taggedPercent = taggedPercent;
      store = fixture.open();
    }

    void startOperation() {
      int choice = random.nextInt(1000);
      Key key = chooseKey();
      if (choice < 300) {
        runWhenCached(key, () -> verifyRead(key));
      } else if (choice < 650) {
        runWhenCached(key, () -> putRecord(key));
      } else if (choice < 990) {
        runWhenCached(key, () -> updateRecord(key));
      } else if (choice < 999) {
        startScan(key);
      } else if (flushing) {
        store.store().expediteFlush();
      } else {
        startFlush();
      }
    }

    void runSomeTasks() {
      Runnable task = fixture.scheduler.takeNextTask(0);
      if (task != null) {
        delayedTasks.add(task);
      }
      if (random.nextInt(4) == 0) {
        runDelayedTask();
      }
      fixture.runUntil(
          () -> {
            if (isBlocked()) {
              runDelayedTask();
            }
            return !isBlocked();
          });
    }

    private boolean isBlocked() {
      return pendingCount > MAX_PENDING_COUNT || store.store().isFull();
    }

    private void runDelayedTask() {
      if (!delayedTasks.isEmpty()) {
        delayedTasks.remove(random.nextInt(delayedTasks.size())).run();
      }
    }

    /** Checks the recovered records, and reopens so that the next operations overlap warm-up. */
    void crashAndVerify() throws IOException {
      store = fixture.open();
      delayedTasks.forEach(Runnable::run); // Those of the disk reader outlive the store.
      delayedTasks.clear();
      currentVersions.clear();
      for (ScanPage.Entry entry : store.scanAll(1 << 20, (_, _) -> true)) {
        currentVersions.put(entry.key(), verifyIntact(entry.record()));
      }
      durableVersions.forEach(
          (key, version) -> assertThat(currentVersions.get(key)).isGreaterThanOrEqualTo(version));
      store = fixture.open();
      pendingCount = 0;
      flushing = false;
    }

    private Key chooseKey() {
      // Half of the operations use few keys, so that operations on one key overlap.
      int index = random.nextInt(random.nextBoolean() ? KEY_COUNT : KEY_COUNT / 10);
      return index % 100 < taggedPercent
          ? TestRecords.createTaggedKey(index)
          : TestRecords.createKey(index);
    }

    private void runWhenCached(Key key, Runnable operation) {
      if (store.store().find(key) != RecordStore.NOT_CACHED && random.nextInt(50) > 0) {
        operation.run();
        return;
      }
      pendingCount++;
      store
          .store()
          .load(
              key,
              () -> {
                pendingCount--;
                operation.run();
              });
    }

    private void verifyRead(Key key) {
      byte[] value = store.getCached(key);
      Long version = value == null ? null : verifyIntact(value);
      assertThat(version).isEqualTo(currentVersions.get(key));
    }

    private void putRecord(Key key) {
      verifyRead(key);
      int maxLength = random.nextInt(1000) == 0 ? 400_000 : 4000;
      int length = random.nextInt(RecordFormat.HEADER_BYTES, maxLength);
      byte[] value =
          random.nextInt(4) == 0
              ? TestRecords.createRecord(key, ++lastVersion, length)
              : createRecordWithFields(length);
      store.store().put(key, value, 0, value.length);
      recordVersion(key, value);
    }

    private byte[] createRecordWithFields(int length) {
      FieldsBuilder fields = new FieldsBuilder();
      int fieldCount = random.nextInt(1, MAX_FIELD_COUNT);
      for (int index = 0; index < fieldCount; index++) {
        fields.set(new byte[] {(byte) (2 * index)}, createValue(length / fieldCount));
      }
      return TestRecords.createRecord(++lastVersion, fields);
    }

    /** Mostly overwrites values of the same length, and else resizes, removes or adds fields. */
    private void updateRecord(Key key) {
      verifyRead(key);
      byte[] value = store.getCached(key);
      if (value == null || !RecordFormat.isPresent(value, 0)) {
        return;
      }
      FieldsBuilder changes = new FieldsBuilder();
      int fieldCount = FieldsFormat.getCount(value, RecordFormat.HEADER_BYTES);
      for (FieldCursor field = new FieldCursor(value, RecordFormat.HEADER_BYTES); field.next(); ) {
        int choice = random.nextInt(10 * fieldCount);
        if (choice < 12) {
          changes.set(field.copyName(), createValue(field.getValueLength()));
        } else if (choice < 14) {
          changes.set(field.copyName(), createValue(random.nextInt(200)));
        } else if (choice == 14) {
          changes.remove(field.copyName());
        }
      }
      if (random.nextInt(10) == 0) {
        changes.set(new byte[] {(byte) random.nextInt(2 * MAX_FIELD_COUNT)}, createValue(20));
      }
      byte[] delta = TestRecords.createRecord(++lastVersion, changes);
      store.store().applyDelta(key, store.store().find(key), delta, 0, delta.length);
      recordVersion(key, FieldMerger.applyDelta(value, delta, 0));
    }

    private byte[] createValue(int length) {
      byte[] value = new byte[length];
      random.nextBytes(value);
      Arrays.fill(value, 0, length / 2, (byte) 0);
      return value;
    }

    private void recordVersion(Key key, byte[] value) {
      currentVersions.put(key, lastVersion);
      hashesByVersion.put(lastVersion, Arrays.hashCode(value));
    }

    /** Returns the version of {@code value}, which must be exactly as it was written. */
    private long verifyIntact(byte[] value) {
      long version = RecordFormat.getVersion(value, 0);
      assertThat(hashesByVersion.get(version)).isEqualTo(Arrays.hashCode(value));
      return version;
    }

    private void startFlush() {
      Map<Key, Long> versionsAtStart = new TreeMap<>(currentVersions);
      flushing = true;
      store
          .store()
          .flush(
              random.nextLong(20_000_000),
              () -> {
                durableVersions = versionsAtStart;
                flushing = false;
                flushCount++;
              });
    }

    private void startScan(Key afterKey) {
      NavigableMap<Key, Long> versionsAtStart =
          new TreeMap<>(currentVersions.tailMap(afterKey, false));
      long minSequence = random.nextLong(lastVersion + 1);
      pendingCount++;
      store
          .store()
          .scan(
              ScanPosition.after(afterKey),
              random.nextInt(1, 200_000),
              (_, sequence) -> sequence >= minSequence,
              page -> verifyPage(page, versionsAtStart, minSequence));
    }

    private void verifyPage(ScanPage page, Map<Key, Long> versionsAtStart, long minSequence) {
      pendingCount--;
      Map<Key, Long> scannedVersions = new HashMap<>();
      for (ScanPage.Entry entry : page.entries()) {
        long version = verifyIntact(entry.record());
        assertThat(version)
            .isGreaterThanOrEqualTo(minSequence)
            .isGreaterThanOrEqualTo(versionsAtStart.getOrDefault(entry.key(), 0L))
            .isLessThanOrEqualTo(Objects.requireNonNull(currentVersions.get(entry.key())));
        assertThat(isInPage(entry.key(), page)).isTrue();
        scannedVersions.put(entry.key(), version);
        scannedCount++;
      }
      assertThat(page.entries()).map(ScanPage.Entry::key).isSorted();
      versionsAtStart.forEach(
          (key, version) -> {
            if (version >= minSequence && isInPage(key, page)) {
              assertThat(scannedVersions).containsKey(key);
            }
          });
    }

    private static boolean isInPage(Key key, ScanPage page) {
      ScanPosition next = page.next();
      return next == null
          || key.getSlot() < next.slot()
          || (key.getSlot() == next.slot()
              && Arrays.compareUnsigned(key.getBytes(), next.afterKey()) <= 0);
    }
  }
}
