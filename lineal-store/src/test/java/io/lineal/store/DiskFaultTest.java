package io.lineal.store;

import static io.lineal.store.SimulatedMachine.SEGMENT_BYTES;
import static io.lineal.store.TestRecords.createKey;
import static io.lineal.store.TestRecords.createRecord;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.spi.RecordStore;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.FieldMerger;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import io.lineal.store.disk.CorruptStoreException;
import io.lineal.store.log.PlaintextFiles;
import io.lineal.store.memory.PagePool;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a checkpointed store does about damaged files, a full disk, and dead records. */
@ParameterizedClass
@EnumSource(TestKeys.Mode.class)
final class DiskFaultTest {
  private static final int RECORD_COUNT = 1000;
  private static final int RECORD_BYTES = 2000;
  private static final long CACHE_BYTES = 200 << 10;
  private static final byte[] METADATA = {1, 2, 3};

  private final PagePool pool = new PagePool();
  private final Random random = new Random(1);
  private final SimulatedDirectory directory = new SimulatedDirectory();
  private SimulatedMachine machine;
  private final long initialDeltaBytes;

  DiskFaultTest(TestKeys.Mode mode) throws IOException {
    TestKeys keys = new TestKeys();
    directory.setKeyring(keys.getKeyring());
    if (mode != TestKeys.Mode.PLAINTEXT) {
      keys.activateNewKey();
    }
    machine = new SimulatedMachine(directory, pool, CACHE_BYTES, random);
    initialDeltaBytes = machine.store.getStatistics().deltaBytes();
    putRecords(0, RECORD_COUNT, 1);
    machine.blocking.flush();
    machine.blocking.saveMetadata(METADATA);
    if (mode == TestKeys.Mode.ROTATING) {
      keys.activateNewKey();
    }
  }

  @AfterEach
  void closePool() {
    pool.close();
  }

  @Test
  void flippedByteAnywhereCostsAtMostOneRecord() throws IOException {
    int damagedCount = 0;
    for (String name : directory.listFiles()) {
      for (int trial = 0; trial < 12; trial++) {
        SimulatedDirectory image = directory.createCrashImage(random);
        byte[] bytes = image.getBytes(name);
        int tailLength = trial < 4 ? Math.min(bytes.length, 8192) : bytes.length;
        bytes[trial == 0 ? 9 : bytes.length - 1 - random.nextInt(tailLength)] ^= 1;
        try (SimulatedMachine opened = new SimulatedMachine(image, pool, 0, random)) {
          assertThat(opened.store.getInitialMetadata()).isEqualTo(METADATA);
          List<Key> damaged = verifyRecords(opened);
          assertThat(damaged).hasSizeLessThan(2);
          damagedCount += damaged.size();
        }
      }
    }
    assertThat(damagedCount).isPositive();
  }

  @Test
  void damagedRecordKeepsItsSegmentUntilItIsRepaired() throws IOException {
    directory.getBytes("0.segment")[100] ^= 1;
    restartMachine();
    machine.stepWallClock(Duration.ofDays(2));
    machine.runFor(Duration.ofMinutes(3));
    Key key = machine.damagedKeys.getFirst();
    directory.getBytes("0.segment")[100] ^= 1;
    machine.runFor(Duration.ofSeconds(6));
    assertThat(machine.blocking.get(key)).isEqualTo(createRecord(key, 1, RECORD_BYTES));
  }

  @Test
  void laterWaiterFindsTheKeyAfterAnEarlierOneAddsADeltaToItsPlaceholder() throws IOException {
    directory.getBytes("0.segment")[100] ^= 1;
    restartMachine();
    Key key = verifyRecords(machine).getFirst();
    byte[] delta = createRecordWithField(2, "value");
    List<Long> handles = new ArrayList<>();

    machine.store.load(key, () -> machine.store.putDelta(key, delta, 0, delta.length));
    machine.store.load(key, () -> handles.add(machine.store.find(key)));
    machine.runUntil(() -> !handles.isEmpty());

    assertThat(handles).singleElement().isNotEqualTo(RecordStore.NOT_CACHED);
  }

  /** The core treats a placeholder as not cached, and would order a write from a stale outline. */
  @Test
  void changedPlaceholderHasNoOutline() throws IOException {
    directory.getBytes("0.segment")[100] ^= 1;
    restartMachine();
    Key key = verifyRecords(machine).getFirst();

    machine.blocking.put(key, RecordFormat.createDamaged(2, 1, 2));

    assertThat(machine.store.findOutline(key, 0)).isNull();
  }

  /** The core takes a placeholder for a tombstone unless its listener has reported damage. */
  @Test
  void listenerThatIsSetAfterWarmingIsToldOfPlaceholder() throws IOException {
    Key key = createKey(0);
    machine.blocking.put(key, RecordFormat.createDamaged(2, 1, 2));
    machine.blocking.flush();
    restartMachine();
    machine.runFor(Duration.ofSeconds(5));
    List<Key> reportedKeys = new ArrayList<>();

    machine.store.setDamageListener(reportedKeys::add);

    assertThat(machine.blocking.get(key)).isEqualTo(RecordFormat.createDamaged(2, 1, 2));
    assertThat(reportedKeys).contains(key);
  }

  @Test
  void cleanerDoesNotReplaceUnreadableRecordByItsCachedPlaceholder() throws IOException {
    directory.getBytes("0.segment")[100] ^= 1;
    restartMachine();
    Key key = verifyRecords(machine).getFirst();
    machine.damagedKeys.clear();
    machine.stepWallClock(Duration.ofDays(2));
    machine.runFor(Duration.ofSeconds(3));
    assertThat(machine.damagedKeys).containsExactly(key);

    directory.getBytes("0.segment")[100] ^= 1;
    machine.runFor(Duration.ofSeconds(6));

    assertThat(machine.blocking.get(key)).isEqualTo(createRecord(key, 1, RECORD_BYTES));
  }

  @Test
  void unreadableSectorKeepsOnlyItsOwnRecordsFromBeingCleaned() {
    directory.setUnreadableSector("0.segment", 20_000);
    machine.stepWallClock(Duration.ofDays(2));
    machine.runFor(Duration.ofMinutes(3));
    List<Key> unreadableKeys = machine.damagedKeys.stream().distinct().toList();
    assertThat(unreadableKeys).hasSizeBetween(1, 2);

    unreadableKeys.forEach(key -> machine.blocking.put(key, createRecord(key, 1, RECORD_BYTES)));
    machine.blocking.flush();
    machine.runFor(Duration.ofMinutes(3));

    assertThat(directory.listFiles()).doesNotContain("0.segment");
    assertThat(verifyRecords(machine)).isEmpty();
  }

  @Test
  void unreadableSectorCostsOnlyItsOwnDeltas() throws IOException {
    int deltaCount = 100;
    putDeltas(deltaCount);
    findInFiles("changed value 50.").forEach(directory::setUnreadableSector);

    restartMachine();

    long placeholderCount =
        IntStream.range(0, deltaCount)
            .mapToObj(index -> machine.blocking.get(createKey(index)))
            .filter(record -> Arrays.equals(record, RecordFormat.createDamaged(2, 1, 2)))
            .count();
    assertThat(placeholderCount).isBetween(1L, 10L);
  }

  @Test
  void damagedDeltaIsReportedWithoutARead() throws IOException {
    restartWithDamagedDelta();

    machine.runFor(Duration.ofSeconds(1));

    assertThat(machine.damagedKeys).containsOnly(createKey(0));
  }

  @Test
  void cleanerReportsADamagedDelta() throws IOException {
    restartWithDamagedDelta();
    machine.runFor(Duration.ofSeconds(1));
    machine.damagedKeys.clear();

    machine.stepWallClock(Duration.ofDays(2));
    machine.runFor(Duration.ofMinutes(3));

    assertThat(machine.damagedKeys).containsOnly(createKey(0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deltaThatWasUnreadableAtTheStartSurvivesTheCleaner(boolean restarts) throws IOException {
    Key key = createKey(0);
    putDeltas(1);
    findInFiles("changed value").forEach(directory::setUnreadableSector);
    restartMachine();
    assertThat(machine.blocking.get(key)).isEqualTo(RecordFormat.createDamaged(2, 1, 2));
    machine.stepWallClock(Duration.ofDays(2));
    machine.runFor(Duration.ofMinutes(3));

    directory.clearUnreadableSectors();
    if (restarts) {
      restartMachine();
    } else {
      machine.runFor(Duration.ofSeconds(11));
    }

    assertThat(machine.blocking.get(key)).isEqualTo(createRecordWithField(2, "changed value 0."));
    machine.runFor(Duration.ofMinutes(3));
    assertThat(machine.blocking.get(key)).isEqualTo(createRecordWithField(2, "changed value 0."));
  }

  /** The core delays an update of such a record, instead of storing a placeholder for it. */
  @Test
  void recordWithADamagedDeltaCountsAsUnreadable() throws IOException {
    Key key = createKey(0);
    restartWithDamagedDelta();

    assertThat(machine.blocking.get(key)).isEqualTo(RecordFormat.createDamaged(2, 1, 2));

    assertThat(machine.store.isUnreadable(key)).isTrue();
    assertThat(machine.store.hasDeltaCapacity(key, 100)).isFalse();
  }

  @Test
  void damagedDeltaGivesPlaceholderOfItsVersion() throws IOException {
    Key key = createKey(0);
    byte[] delta = createRecordWithField(2, "changed value");

    restartWithDamagedDelta();

    assertThat(machine.store.findOutline(key, 0)).isNull();
    assertThat(machine.store.peekUncached(key, delta.length, new byte[delta.length])).isFalse();
    assertThat(machine.blocking.get(key)).isEqualTo(RecordFormat.createDamaged(2, 1, 2));
    assertThat(machine.damagedKeys).containsOnly(key);
  }

  /** The timeout of a placeholder must not drop the only copy of a later delta's fields. */
  @Test
  void repairedRecordKeepsItsDeltaAfterThePlaceholderTimeout() throws IOException {
    directory.getBytes("0.segment")[100] ^= 1;
    restartMachine();
    Key key = verifyRecords(machine).getFirst();

    byte[] expected = putRecordWithCachedDelta(key);
    machine.runFor(Duration.ofSeconds(6));

    assertThat(machine.blocking.get(key)).isEqualTo(expected);
  }

  @Test
  void damagedDeltaOfACachedRecordGivesPlaceholderOfItsVersion() throws IOException {
    Key key = createKey(0);
    putRecordWithCachedDelta(key);
    findInFiles("changed value").forEach((name, offset) -> directory.getBytes(name)[offset] ^= 1);

    restartMachine();

    assertThat(machine.blocking.get(key)).isEqualTo(RecordFormat.createDamaged(2, 1, 2));
    assertThat(machine.damagedKeys).containsOnly(key);
  }

  @ParameterizedTest
  @ValueSource(strings = {"earlier value", "changed value"})
  void cleanerRewritesDamagedEntryOfACachedRecord(String damagedText) throws IOException {
    Key key = createKey(0);
    byte[] expected = putRecordWithCachedDelta(key);
    findInFiles(damagedText).forEach((name, offset) -> directory.getBytes(name)[offset] ^= 1);

    machine.stepWallClock(Duration.ofDays(2));
    machine.runFor(Duration.ofMinutes(3));
    restartMachine();

    assertThat(machine.blocking.get(key)).isEqualTo(expected);
  }

  @Test
  void valueThatADeltaHasOverwrittenLeavesTheFilesAtTheFileAge() {
    putRecordWithCachedDelta(createKey(0));
    assertThat(findInFiles("earlier value")).isNotEmpty();

    machine.stepWallClock(Duration.ofHours(25));
    machine.runFor(Duration.ofMinutes(3));

    assertThat(findInFiles("earlier value")).isEmpty();
  }

  @Test
  void truncatedFileLosesNoRecordUnnoticed() throws IOException {
    for (String name : List.of("manifest.0", "manifest.1", "0.segment")) {
      SimulatedDirectory image = directory.createCrashImage(random);
      image.openFile(name).truncate(3);
      if (name.endsWith(".segment")) {
        assertThatThrownBy(() -> new SimulatedMachine(image, pool, 0, random))
            .isInstanceOf(CorruptStoreException.class);
        continue;
      }
      try (SimulatedMachine opened = new SimulatedMachine(image, pool, 0, random)) {
        assertThat(opened.store.getInitialMetadata()).isEqualTo(METADATA);
        assertThat(verifyRecords(opened)).isEmpty();
      }
    }
  }

  @Test
  void damagedSummaryIsRewritten() throws IOException {
    byte[] bytes = directory.getBytes("0.segment");
    byte[] firstBytes = Arrays.copyOf(bytes, 100);
    Arrays.fill(bytes, bytes.length - 4096, bytes.length, (byte) 0);
    restartMachine();

    machine.runFor(Duration.ofMinutes(2));

    // A rotation gives the file's name to a new segment.
    assertThat(directory.listFiles())
        .noneMatch(name -> Arrays.equals(Arrays.copyOf(directory.getBytes(name), 100), firstBytes));
    assertThat(verifyRecords(machine)).isEmpty();
  }

  /** The restarted store's warmer reads the last segment's summary, and then its records. */
  @Test
  void readErrorThatMovesFromSummaryToRecordsStopsTheStoreWithoutLoss() throws IOException {
    restartMachine();
    List<String> names =
        directory.listFiles().stream().filter(name -> name.endsWith(".segment")).toList();
    names.forEach(
        name -> directory.setUnreadableSector(name, directory.getBytes(name).length - 4096));
    machine.runUntil(
        () -> names.stream().anyMatch(name -> directory.getFailedSectorCount(name) > 0));
    names.forEach(name -> directory.setUnreadableSector(name, 0));
    machine.runFor(Duration.ofSeconds(1));
    assertThat(machine.getFailure()).hasMessageEndingWith(".segment is unreadable");

    restartMachine();
    directory.clearUnreadableSectors();

    assertThat(verifyRecords(machine)).isEmpty();
  }

  @Test
  void lostKeysAreReportedAsCorruption() {
    SimulatedDirectory missingSegment = directory.createCrashImage(random);
    missingSegment.deleteFile("1.segment");
    SimulatedDirectory erasedSegment = directory.createCrashImage(random);
    Arrays.fill(erasedSegment.getBytes("1.segment"), (byte) 0);
    SimulatedDirectory swappedSegment = directory.createCrashImage(random);
    byte[] other = swappedSegment.getBytes("2.segment");
    byte[] swapped = swappedSegment.getBytes("1.segment");
    System.arraycopy(other, 0, swapped, 0, Math.min(other.length, swapped.length));
    SimulatedDirectory noManifest = directory.createCrashImage(random);
    noManifest.deleteFile("manifest.0");
    noManifest.getBytes("manifest.1")[30] ^= 1;

    for (var image : List.of(missingSegment, erasedSegment, swappedSegment, noManifest)) {
      assertThatThrownBy(() -> new SimulatedMachine(image, pool, 0, random))
          .isInstanceOf(CorruptStoreException.class);
    }
  }

  @Test
  void laterFormatVersionIsRefusedButIsNotCorruption() {
    byte[] manifest = directory.getBytes("manifest.1");
    Bytes.putInt(manifest, 8, 4);
    CRC32C checksum = new CRC32C();
    checksum.update(manifest, 4, Bytes.getInt(manifest, 4) - 4);
    Bytes.putInt(manifest, 0, (int) checksum.getValue());

    assertThatThrownBy(this::restartMachine)
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("format version 4; expected 2 or 3");
  }

  @Test
  void fullDiskStallsWritesButNotReadsAndThenRecovers() throws IOException {
    directory.setFull(true);
    int count = RECORD_COUNT;
    for (; !machine.store.isFull(); count++) {
      putRecords(count, count + 1, 1);
      machine.runFor(Duration.ofMillis(2));
    }
    AtomicBoolean flushed = new AtomicBoolean();
    machine.store.flush(0, () -> flushed.set(true));
    machine.runFor(Duration.ofSeconds(5));
    assertThat(machine.store.isDiskStalled()).isTrue();
    assertThat(flushed).isFalse();
    assertThat(verifyRecords(machine)).isEmpty();

    directory.setFull(false);
    machine.runUntil(flushed::get);

    assertThat(machine.store.isDiskStalled()).isFalse();
    restartMachine();
    assertThat(verifyRecords(machine)).isEmpty();
    assertThat(machine.store.getStatistics().recordCount()).isEqualTo(count);
  }

  @Test
  void failedSyncStopsTheStoreAtItsLastCheckpoint() throws IOException {
    putRecords(0, 10, 2);
    directory.setFailingSyncs(true);
    machine.store.flush(0, () -> machine.store.saveMetadata(new byte[] {9}, () -> {}));
    machine.runFor(Duration.ofSeconds(5));
    assertThat(machine.getFailure()).isInstanceOf(IOException.class);

    directory.setFailingSyncs(false);
    restartMachine();

    assertThat(machine.store.getInitialMetadata()).isEqualTo(METADATA);
    assertThat(verifyRecords(machine)).isEmpty();
  }

  @Test
  void cleaningBoundsTheSpaceOfOverwrittenRecords() {
    for (int count = 0; count < 20 * RECORD_COUNT; count++) {
      int index = random.nextInt(RECORD_COUNT);
      putRecords(index, index + 1, 1);
      machine.runFor(Duration.ofMillis(1));
    }
    machine.blocking.flush();
    machine.runFor(Duration.ofMinutes(2));

    long liveBytes = machine.store.getStatistics().liveBytes();
    assertThat(directory.getTotalBytes()).isLessThan(liveBytes * 16 / 10 + 2 * SEGMENT_BYTES);
    assertThat(verifyRecords(machine)).isEmpty();
  }

  @Test
  void checkpointsOfFewWritesLeaveFewFiles() {
    for (int index = 0; index < 200; index++) {
      putRecords(RECORD_COUNT + index, RECORD_COUNT + index + 1, 1);
      machine.blocking.flush();
      machine.runFor(Duration.ofMinutes(2));
    }

    assertThat(directory.listFiles()).hasSizeLessThan(60);
  }

  @Test
  void removedKeyLeavesTheFilesWithinTwoDays() throws IOException {
    Key key = Key.of("erased@example.com");
    machine.blocking.put(key, createRecord(key, 1, RECORD_BYTES));
    machine.blocking.flush();
    machine.store.remove(key);
    machine.blocking.flush();
    assertThat(isInFiles(key)).isTrue();

    for (int day = 0; day < 2; day++) {
      machine.stepWallClock(Duration.ofHours(25));
      machine.runFor(Duration.ofMinutes(3));
    }

    assertThat(isInFiles(key)).isFalse();
    restartMachine();
    assertThat(verifyRecords(machine)).isEmpty();
  }

  @Test
  void boundedSearchesFindEveryExpiredKeyAfterCleaningAndARestart() throws IOException {
    List<Key> keys = IntStream.range(0, 5000).mapToObj(TestRecords::createTaggedKey).toList();
    keys.forEach(key -> machine.blocking.put(key, TestRecords.createExpiringRecord(0, 1000)));
    machine.blocking.flush();
    machine.stepWallClock(Duration.ofHours(25));
    machine.runFor(Duration.ofMinutes(3));
    restartMachine();

    Set<Key> foundKeys = new HashSet<>();
    for (int searchCount = 0; searchCount < 40; searchCount++) {
      foundKeys.addAll(machine.store.findExpiredKeys(1000, _ -> true, /* maxCount= */ 200));
    }

    assertThat(foundKeys).isEqualTo(Set.copyOf(keys));
  }

  private static byte[] createRecordWithField(long version, String value) {
    return createRecord(
        version, new FieldsBuilder().set(new byte[] {'f'}, value.getBytes(ISO_8859_1)));
  }

  /** Checkpoints a cached record, then a small change of it. Returns the changed record. */
  private byte[] putRecordWithCachedDelta(Key key) {
    FieldsBuilder fields = new FieldsBuilder().set(new byte[] {'a'}, new byte[RECORD_BYTES]);
    byte[] record =
        createRecord(1, fields.set(new byte[] {'f'}, "earlier value".getBytes(ISO_8859_1)));
    byte[] delta = createRecordWithField(2, "changed value");
    machine.blocking.put(key, record);
    machine.blocking.flush();
    machine.blocking.applyDelta(key, delta);
    machine.blocking.flush();
    assertThat(machine.store.getStatistics().deltaBytes()).isGreaterThan(initialDeltaBytes);
    return FieldMerger.applyDelta(record, delta, 0);
  }

  /** Gives each of the first {@code count} keys a durable delta. */
  private void putDeltas(int count) {
    for (int index = 0; index < count; index++) {
      machine.blocking.put(createKey(index), createRecordWithField(1, "a".repeat(RECORD_BYTES)));
    }
    putRecords(count, RECORD_COUNT, 1);
    for (int index = 0; index < count; index++) {
      Key key = createKey(index);
      byte[] delta = createRecordWithField(2, "changed value " + index + ".");
      assertThat(machine.store.find(key)).isEqualTo(RecordStore.NOT_CACHED);
      assertThat(machine.store.peekUncached(key, delta.length, new byte[delta.length])).isTrue();
      machine.store.putDelta(key, delta, 0, delta.length);
    }
    machine.blocking.flush();
  }

  private void restartWithDamagedDelta() throws IOException {
    putDeltas(1);
    findInFiles("changed value").forEach((name, offset) -> directory.getBytes(name)[offset] ^= 1);
    restartMachine();
  }

  private boolean isInFiles(Key key) {
    return !findInFiles(key.toString()).isEmpty();
  }

  /** Returns the first offset of {@code text} in each file that has it. */
  private Map<String, Integer> findInFiles(String text) {
    Map<String, Integer> offsets = new HashMap<>();
    for (String name : directory.listFiles()) {
      byte[] bytes =
          PlaintextFiles.decryptFile(
              directory, directory.getKeyring(), name, directory.getBytes(name));
      int offset = new String(bytes, ISO_8859_1).indexOf(text);
      if (offset >= 0) {
        offsets.put(name, offset);
      }
    }
    return offsets;
  }

  private void restartMachine() throws IOException {
    machine.close();
    machine = new SimulatedMachine(directory, pool, CACHE_BYTES, random);
  }

  private void putRecords(int firstIndex, int endIndex, long version) {
    for (int index = firstIndex; index < endIndex; index++) {
      machine.blocking.put(createKey(index), createRecord(createKey(index), version, RECORD_BYTES));
    }
  }

  /**
   * Checks that each record is its first version or a placeholder for it, and returns those keys.
   */
  private static List<Key> verifyRecords(SimulatedMachine opened) {
    List<ScanPage.Entry> entries = opened.blocking.scanAll(1 << 20, (_, _) -> true);
    assertThat(entries.size()).isGreaterThanOrEqualTo(RECORD_COUNT);
    List<ScanPage.Entry> different =
        entries.stream()
            .filter(
                entry -> !Arrays.equals(entry.record(), createRecord(entry.key(), 1, RECORD_BYTES)))
            .toList();
    for (ScanPage.Entry entry : different) {
      assertThat(entry.record()).isEqualTo(RecordFormat.createDamaged(1, 1, 1));
      assertThat(opened.blocking.get(entry.key())).isEqualTo(entry.record());
      assertThat(opened.damagedKeys).contains(entry.key());
    }
    return different.stream().map(ScanPage.Entry::key).toList();
  }
}
