package io.lineal.store;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.ByteSink;
import io.lineal.core.spi.RecordStore;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldMerger;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import io.lineal.store.memory.PagePool;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random puts, deltas, removals, reads and checkpoints, with full disks and killed processes.
 * After every write and sync it opens what a power loss could leave, and compares that with a
 * model. {@code -DpowerLoss.seedCount=N} runs more seeds.
 */
final class PowerLossTest {
  private static final int KEY_COUNT = 150;
  private static final int OPERATION_COUNT = 4000;
  private static final int SITE_COUNT = 5;
  private static final long REMOVED = 0;

  private final PagePool pool = new PagePool();
  private final List<Key> keys =
      IntStream.range(0, KEY_COUNT).mapToObj(TestRecords::createKey).toList();

  /** For each key, the changes that a crash may leave. The last one is current. */
  private final Map<Key, List<Change>> changes = new HashMap<>();

  private final Map<Long, byte[]> records = new HashMap<>();
  private final SimulatedDirectory directory = new SimulatedDirectory();
  private final Random random = new Random();
  private long changeCount;
  private long durablePosition;
  private int maxCheckpointCount = 1;
  private int checkpointCount;
  private int imageCount;
  private int deltaCount;
  private Shape shape = Shape.NARROW;
  private boolean hasReadErrors;
  private int placeholderCount;
  private final TestKeys masterKeys = new TestKeys();
  private boolean rotatesKeys;
  private int mixedImageCount;

  /** The kinds of records. Each reaches other paths of an update and of its write-back. */
  enum Shape {
    /** Up to 8 fields, whose lengths change with each write. */
    NARROW(8, 1200),

    /** A field keeps its length, so an update overwrites the cached value in place. */
    FIXED_LENGTHS(16, 300),

    /** More fields than {@link ChangedFields} has bits, and than the index has names. */
    WIDE(200, 60),

    /** A third of the records have an expiry time, and a tenth are tombstones. */
    EXPIRING(8, 1200);

    private final int nameCount;
    private final int maxValueLength;

    Shape(int nameCount, int maxValueLength) {
      this.nameCount = nameCount;
      this.maxValueLength = maxValueLength;
    }
  }

  private record Change(long position, long version) {}

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("powerLoss.seedCount", 20));
  }

  /** Three consecutive seeds have the three cache sizes. */
  static Stream<Arguments> listShapesAndSeeds() {
    return Stream.of(Shape.FIXED_LENGTHS, Shape.WIDE, Shape.EXPIRING)
        .flatMap(
            shape ->
                LongStream.range(0, Long.getLong("powerLoss.seedCount", 3))
                    .mapToObj(seed -> Arguments.of(shape, seed)));
  }

  @AfterEach
  void closePool() {
    pool.close();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyCrashLeavesTheLastCheckpointOrLaterValues(long seed) throws IOException {
    runOperations(seed);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void eachOfOverlappingFlushesCoversAllChangesBeforeIt(long seed) throws IOException {
    maxCheckpointCount = 5;
    runOperations(seed);
  }

  @ParameterizedTest
  @MethodSource("listShapesAndSeeds")
  void everyShapeOfRecordSurvivesEveryCrash(Shape recordShape, long seed) throws IOException {
    shape = recordShape;
    maxCheckpointCount = 3;
    runOperations(seed);
  }

  /** A crash image is readable, so it shows a record that a placeholder has overwritten. */
  @ParameterizedTest
  @MethodSource("listShapesAndSeeds")
  void transientReadErrorsLoseNoRecord(Shape recordShape, long seed) throws IOException {
    shape = recordShape;
    hasReadErrors = true;
    runOperations(seed);

    assertThat(placeholderCount).isPositive();
  }

  @ParameterizedTest
  @MethodSource("listShapesAndSeeds")
  void encryptedStoreSurvivesEveryCrash(Shape recordShape, long seed) throws IOException {
    shape = recordShape;
    maxCheckpointCount = 3;
    masterKeys.activateNewKey();
    runOperations(seed);
  }

  /** Encryption is also turned on and off. */
  @ParameterizedTest
  @MethodSource("listShapesAndSeeds")
  void rotationInProgressSurvivesEveryCrash(Shape recordShape, long seed) throws IOException {
    shape = recordShape;
    hasReadErrors = recordShape == Shape.EXPIRING;
    rotatesKeys = true;
    runOperations(seed);

    assertThat(mixedImageCount).isGreaterThan(100);
  }

  private void runOperations(long seed) throws IOException {
    random.setSeed(seed);
    directory.setKeyring(masterKeys.getKeyring());
    keys.forEach(key -> changes.put(key, new ArrayList<>(List.of(new Change(0, REMOVED)))));
    directory.setChangeListener(this::verifyCrashImage);
    long cacheBytes = List.of(160 << 10, 250 << 10, 4 << 20).get((int) (seed % 3));
    SimulatedMachine machine = new SimulatedMachine(directory, pool, cacheBytes, random);
    int minDeltaCount = cacheBytes < 1 << 20 ? 20 : 0;
    // About 3% of the seeds evict too little for minDeltaCount within OPERATION_COUNT.
    for (int operation = 0;
        operation < (deltaCount < minDeltaCount ? 3 : 1) * OPERATION_COUNT;
        operation++) {
      if (hasReadErrors && operation % 50 == 0) {
        moveUnreadableSectors();
      }
      if (rotatesKeys && operation % 1200 == 0) {
        masterKeys.disableEncryption();
      } else if (rotatesKeys && operation % 400 == 0) {
        masterKeys.activateNewKey();
      }
      runOperation(machine);
      if (verifyFailure(machine.getFailure()) || random.nextInt(500) == 0) {
        machine = restartProcess(machine, cacheBytes);
      }
    }
    machine.close();

    assertThat(durablePosition).isPositive();
    assertThat(imageCount).isGreaterThan(100);
    assertThat(deltaCount).isGreaterThanOrEqualTo(minDeltaCount);
  }

  /**
   * Returns true if the store has stopped. It may do so only for a segment whose summary and
   * records both failed a read, as when the unreadable sector moves between those two reads.
   */
  private boolean verifyFailure(@Nullable Throwable failure) {
    if (failure == null) {
      return false;
    }
    assertThat(failure).hasMessageMatching("[0-9]+\\.segment is unreadable");
    String message = requireNonNull(failure.getMessage());
    assertThat(directory.getFailedSectorCount(message.substring(0, message.indexOf(' '))))
        .as(message)
        .isGreaterThan(1);
    return true;
  }

  /** Spares most summaries, because a store stops if one fails together with a record. */
  private void moveUnreadableSectors() {
    directory.clearUnreadableSectors();
    for (String name : directory.listFiles()) {
      int length = directory.getBytes(name).length;
      if (name.endsWith(".segment") && length > 16 << 10) {
        directory.setUnreadableSector(name, random.nextInt(length / 2));
      }
    }
  }

  private void runOperation(SimulatedMachine machine) {
    Key key = keys.get(random.nextInt(KEY_COUNT));
    int choice = random.nextInt(1000);
    machine.runFor(Duration.ofNanos(random.nextInt(4_000_000)));
    if (machine.getFailure() != null) {
      return;
    }
    if (choice < 300) {
      machine.store.load(key, () -> verifyCached(machine, key));
    } else if (choice < 500) {
      putRecord(machine, key);
    } else if (choice < 620) {
      machine.store.load(key, () -> updateCached(machine, key));
    } else if (choice < 900) {
      putDelta(machine, key);
    } else if (choice < 975) {
      machine.store.remove(key);
      getChanges(key).add(new Change(++changeCount, REMOVED));
    } else if (choice < 994) {
      startCheckpoint(machine);
    } else if (choice < 996) {
      machine.stepWallClock(Duration.ofDays(2));
      machine.runFor(Duration.ofSeconds(random.nextInt(15)));
    } else {
      directory.setFull(true);
      machine.schedule(random.nextLong(2_000_000_000), () -> directory.setFull(false));
    }
  }

  private void putRecord(SimulatedMachine machine, Key key) {
    machine.runUntil(() -> !machine.store.isFull() || machine.getFailure() != null);
    if (machine.getFailure() != null) {
      return;
    }
    byte[] record = createRecord(random.nextInt(1, shape.nameCount + 1), /* removalPercent= */ 0);
    int choice = shape == Shape.EXPIRING ? random.nextInt(30) : Integer.MAX_VALUE;
    if (choice < 10) {
      record = RecordFormat.withExpiry(record, changeCount);
    } else if (choice < 13) {
      record = RecordFormat.withOnlyFields(record, Bytes.EMPTY);
      RecordFormat.setState(record, changeCount, RecordFormat.getMasterSite(record, 0), false);
    }
    machine.store.put(key, record, 0, record.length);
    addVersion(key, record);
  }

  private void putDelta(SimulatedMachine machine, Key key) {
    byte[] delta = createRecord(random.nextInt(1, 3), /* removalPercent= */ 20);
    byte[] header = new byte[RecordFormat.HEADER_BYTES];
    if (machine.store.find(key) == RecordStore.NOT_CACHED
        && acceptsDeltaWithoutLoad(getRecord(getChanges(key).getLast().version()))
        && machine.store.peekUncached(key, delta.length, header)) {
      long version = getChanges(key).getLast().version();
      assertThat(RecordFormat.getVersion(header, 0)).isEqualTo(version);
      assertThat(RecordFormat.getSequence(header, 0)).isEqualTo(version);
      verifyOutline(machine, key);
      machine.store.putDelta(key, delta, 0, delta.length);
      addVersion(key, FieldMerger.applyDelta(getRecord(version), delta, 0));
      deltaCount++;
    } else {
      updateCached(machine, key);
    }
  }

  private static boolean acceptsDeltaWithoutLoad(byte[] record) {
    return RecordFormat.isPresent(record, 0) && !RecordFormat.hasExpiry(record, 0);
  }

  private void updateCached(SimulatedMachine machine, Key key) {
    long handle = machine.store.find(key);
    if (handle < 0) {
      return;
    }
    byte[] previous = getRecord(getChanges(key).getLast().version());
    if (!RecordFormat.isPresent(previous, 0)) {
      return;
    }
    byte[] delta =
        RecordFormat.withExpiry(
            createRecord(random.nextInt(3), /* removalPercent= */ 5),
            RecordFormat.getExpiryMillis(previous, 0));
    if (!machine.store.isUnreadable(key)) {
      machine.store.applyDelta(key, handle, delta, 0, delta.length);
    } else if (acceptsDeltaWithoutLoad(previous)
        && machine.store.hasDeltaCapacity(key, delta.length)) {
      machine.store.putDelta(key, delta, 0, delta.length);
    } else {
      return;
    }
    addVersion(key, FieldMerger.applyDelta(previous, delta, 0));
  }

  private void verifyOutline(SimulatedMachine machine, Key key) {
    byte[] record = getRecord(getChanges(key).getLast().version());
    FieldsBuilder names = new FieldsBuilder();
    for (FieldCursor field = new FieldCursor(record, RecordFormat.HEADER_BYTES); field.next(); ) {
      names.set(field.copyName(), Bytes.EMPTY);
    }
    ByteSink expected =
        new ByteSink(0).put(record, 0, RecordFormat.HEADER_BYTES).put(names.build());
    byte[] outline = machine.store.findOutline(key, 0);
    // The index numbers only the first 62 names, and a summary that was rebuilt has none.
    if (outline != null || (shape != Shape.WIDE && !hasReadErrors)) {
      assertThat(outline).isEqualTo(expected.finish());
    }
  }

  private void addVersion(Key key, byte[] record) {
    records.put(changeCount, record);
    getChanges(key).add(new Change(changeCount, changeCount));
  }

  private void verifyCached(SimulatedMachine machine, Key key) {
    long version = getChanges(key).getLast().version();
    assertThat(machine.store.find(key)).isNotEqualTo(RecordStore.NOT_CACHED);
    byte[] record = machine.blocking.getCached(key);
    if (version == REMOVED) {
      assertThat(record).isNull();
    } else {
      verifyRecord(requireNonNull(record), version, hasReadErrors);
    }
  }

  private void verifyRecord(byte[] record, long version, boolean allowsPlaceholder) {
    boolean isPlaceholder = allowsPlaceholder && RecordFormat.isDamaged(record, 0);
    placeholderCount += isPlaceholder ? 1 : 0;
    assertThat(record)
        .isEqualTo(
            isPlaceholder ? RecordFormat.createDamaged(version, 1, version) : getRecord(version));
  }

  private void startCheckpoint(SimulatedMachine machine) {
    if (checkpointCount == maxCheckpointCount) {
      return;
    }
    checkpointCount++;
    long position = changeCount;
    byte[] metadata = new byte[Long.BYTES + random.nextInt(10_000)];
    Bytes.putLong(metadata, 0, position);
    machine.store.flush(
        random.nextLong(maxCheckpointCount * 100_000_000L),
        () -> {
          dropChangesBefore(position);
          machine.store.saveMetadata(
              metadata,
              () -> {
                assertThat(position).isGreaterThanOrEqualTo(durablePosition);
                durablePosition = position;
                checkpointCount--;
              });
        });
  }

  private void dropChangesBefore(long position) {
    for (List<Change> history : changes.values()) {
      while (history.size() > 1 && history.get(1).position() <= position) {
        history.removeFirst();
      }
    }
  }

  /** The kill keeps the unsynced writes, which a later power loss can still drop. */
  private SimulatedMachine restartProcess(SimulatedMachine machine, long cacheBytes)
      throws IOException {
    machine.close();
    checkpointCount = 0;
    directory.setFull(false);
    SimulatedMachine restarted = new SimulatedMachine(directory, pool, cacheBytes, random);
    Map<Key, Long> versions = verifyContents(restarted, hasReadErrors);
    changeCount++;
    changes.forEach(
        (key, history) ->
            history.add(new Change(changeCount, versions.getOrDefault(key, REMOVED))));
    return restarted;
  }

  private void verifyCrashImage() {
    imageCount++;
    try (SimulatedMachine machine =
        new SimulatedMachine(directory.createCrashImage(random), pool, 0, random)) {
      verifyContents(machine, /* allowsPlaceholders= */ false);
      mixedImageCount += machine.store.getStatistics().bytesByMasterKey().size() > 1 ? 1 : 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Map<Key, Long> verifyContents(SimulatedMachine machine, boolean allowsPlaceholders) {
    byte[] metadata = machine.store.getInitialMetadata();
    assertThat(metadata == null ? 0 : Bytes.getLong(metadata, 0))
        .isGreaterThanOrEqualTo(durablePosition);
    Map<Key, Long> versions = new HashMap<>();
    for (ScanPage.Entry entry : machine.blocking.scanAll(1 << 20, (_, _) -> true)) {
      long version = RecordFormat.getVersion(entry.record(), 0);
      verifyRecord(entry.record(), version, allowsPlaceholders);
      versions.put(entry.key(), version);
    }
    changes.forEach(
        (key, history) ->
            assertThat(history.stream().map(Change::version))
                .as("%s", key)
                .contains(versions.getOrDefault(key, REMOVED)));
    if (shape == Shape.EXPIRING) {
      verifyExpiredKeys(machine, versions);
    }
    return versions;
  }

  /** An update can move a record to another master, which must then find its expiry time. */
  private void verifyExpiredKeys(SimulatedMachine machine, Map<Key, Long> versions) {
    int site = random.nextInt(SITE_COUNT);
    long nowMillis = changeCount - random.nextInt(100);
    List<Key> expected = new ArrayList<>();
    versions.forEach(
        (key, version) -> {
          byte[] record = getRecord(version);
          if (RecordFormat.hasExpiry(record, 0)
              && RecordFormat.getExpiryMillis(record, 0) <= nowMillis
              && RecordFormat.getMasterSite(record, 0) == site) {
            expected.add(key);
          }
        });
    assertThat(machine.store.findExpiredKeys(nowMillis, master -> master == site, KEY_COUNT))
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  private List<Change> getChanges(Key key) {
    return requireNonNull(changes.get(key));
  }

  private byte[] getRecord(long version) {
    return requireNonNull(records.get(version));
  }

  /** Returns the next version of a record or delta, with up to {@code fieldCount} fields. */
  private byte[] createRecord(int fieldCount, int removalPercent) {
    FieldsBuilder builder = new FieldsBuilder();
    for (int count = 0; count < fieldCount; count++) {
      int nameIndex = random.nextInt(shape.nameCount);
      byte[] name = Integer.toString(10 + nameIndex, Character.MAX_RADIX).getBytes(US_ASCII);
      byte[] value = new byte[drawValueLength(nameIndex, /* isDelta= */ removalPercent > 0)];
      random.nextBytes(value);
      Arrays.fill(value, 0, value.length / 2, (byte) 0);
      if (random.nextInt(100) < removalPercent) {
        builder.remove(name);
      } else {
        builder.set(name, value);
      }
    }
    byte[] fields = builder.build();
    byte[] record = new byte[RecordFormat.HEADER_BYTES + fields.length];
    System.arraycopy(fields, 0, record, RecordFormat.HEADER_BYTES, fields.length);
    RecordFormat.setState(record, ++changeCount, random.nextInt(SITE_COUNT), true);
    RecordFormat.setWriter(record, random.nextInt(SITE_COUNT), random.nextInt(128));
    RecordFormat.setLastMutation(record, 1, changeCount);
    return record;
  }

  private int drawValueLength(int nameIndex, boolean isDelta) {
    if (shape == Shape.FIXED_LENGTHS || (shape == Shape.WIDE && random.nextInt(10) > 0)) {
      return shape.maxValueLength / (1 + nameIndex % 3);
    }
    int maxLength = Math.min(shape.maxValueLength, isDelta ? 200 : Integer.MAX_VALUE);
    return random.nextInt(random.nextInt(3000) == 0 ? 400_000 : maxLength);
  }
}
