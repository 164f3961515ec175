package io.lineal.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.format.SlotRange;
import io.lineal.encryption.Keyring;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Slots;
import io.lineal.store.PartitionStore;
import io.lineal.store.StoreEngine;
import io.lineal.store.SystemScheduler;
import io.lineal.store.disk.CorruptStoreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Converts a store of format version 1 whose odd ranges were rewritten, with the replaced range
 * version still present, as a crash left it. The release's own files are among the fixtures.
 */
final class ConversionTest {
  private static final int RANGE_COUNT = 16;
  private static final int RECORD_BYTES = 2000;
  private static final SlotRange SLOTS = new SlotRange(0, Slots.COUNT);
  private static final Duration MAX_SEGMENT_AGE = Duration.ofDays(1);
  private static final byte[] METADATA = {7, 8, 9};
  private static final List<Key> KEYS =
      IntStream.range(0, 8000).mapToObj(index -> Key.of("user:" + index)).sorted().toList();

  private final Path directory;
  private final Path dataDirectory;
  private final StoreEngine engine;
  private final ScheduledExecutorService ownerThread =
      new ScheduledThreadPoolExecutor(1, new ThreadPoolExecutor.DiscardPolicy());

  ConversionTest(@TempDir Path dataDirectory) throws IOException, RocksDBException {
    directory = Files.createDirectory(dataDirectory.resolve("partition-0"));
    Files.createFile(dataDirectory.resolve("librocksdbjni-linux64.so"));
    this.dataDirectory = dataDirectory;
    engine = new StoreEngine(dataDirectory, 1 << 20, MAX_SEGMENT_AGE, Keyring.createEmpty());
    try (Options options = new Options().setCreateIfMissing(true);
        FlushOptions flushing = new FlushOptions();
        RocksDB database = RocksDB.open(options, directory.toString())) {
      for (Key key : KEYS) {
        database.put(encodeKey(getRange(key), key), createRecord(key, 1));
        if (getVersion(key) == 2) {
          database.put(encodeKey(256 + getRange(key), key), createRecord(key, 2));
        }
      }
      database.flush(flushing);
      writeState(database.getLatestSequenceNumber());
    }
  }

  @AfterEach
  void closeEngine() throws InterruptedException {
    ownerThread.shutdownNow();
    assertThat(ownerThread.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
    engine.close();
  }

  @Test
  void interruptedConversionResumesAndLeavesNoOldFile() throws IOException {
    Path obstacle = Files.createDirectories(directory.resolve("converted-5.tmp/obstacle"));
    assertThatThrownBy(this::convertStore).isInstanceOf(IOException.class);
    assertThatThrownBy(this::openStore).isExactlyInstanceOf(IOException.class);
    assertThat(directory.resolve("version-1/converted-4")).exists();
    Path movedObstacle = directory.resolve("version-1").resolve(directory.relativize(obstacle));
    Files.delete(movedObstacle);
    Files.deleteIfExists(movedObstacle.getParent());

    assertThat(convertStore()).isTrue();
    assertThat(convertStore()).isFalse();
    PartitionStore store = openStore();

    assertThat(store.getInitialMetadata()).isEqualTo(METADATA);
    List<ScanPage.Entry> entries = scanAll(store);
    assertThat(entries.stream().map(ScanPage.Entry::key).toList()).isEqualTo(KEYS);
    for (ScanPage.Entry entry : entries) {
      assertThat(entry.record()).isEqualTo(createRecord(entry.key(), getVersion(entry.key())));
    }
    try (Stream<Path> files = Files.list(directory)) {
      assertThat(files.map(file -> file.getFileName().toString()))
          .allMatch(name -> name.startsWith("manifest.") || name.endsWith(".segment"));
    }
    assertThat(directory.getParent()).isDirectoryNotContaining("glob:**.so");
  }

  @Test
  void engineRefusesAnUnconvertedStoreAndChangesNothing() throws IOException {
    List<Path> files = listFiles();

    assertThatThrownBy(this::openStore)
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("format version 1");

    assertThat(listFiles()).isEqualTo(files);
  }

  @Test
  void conversionCompletesAnInterruptedMove() throws IOException {
    Files.move(directory, directory.resolveSibling("partition-0.moving"));
    assertThatThrownBy(this::openStore).isExactlyInstanceOf(IOException.class);

    assertThat(convertStore()).isTrue();

    assertThat(scanAll(openStore())).hasSameSizeAs(KEYS);
  }

  /** Release 0.1.0 creates an empty store in a directory that 0.2.0 has converted. */
  @Test
  void emptyVersion1StoreBesideTheSegmentsReplacesNothing() throws IOException, RocksDBException {
    assertThat(convertStore()).isTrue();
    try (Options options = new Options().setCreateIfMissing(true);
        RocksDB database = RocksDB.open(options, directory.toString())) {
      writeState(database.getLatestSequenceNumber());
    }

    assertThat(convertStore()).isFalse();
    assertThat(scanAll(openStore())).hasSameSizeAs(KEYS);
  }

  @Test
  void storeThatIsOlderThanItsCheckpointIsCorrupt() throws IOException {
    writeState(Long.MAX_VALUE);

    checkDamageIsReported();
  }

  @Test
  void damagedStoreIsKeptUntilItsReplacementIsComplete() throws IOException {
    Path file = findFile("*.sst");
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 16 * 15] ^= 1;
    Files.write(file, bytes);
    checkDamageIsReported();

    engine.startReplacement(0);

    assertThat(scanAll(openStore())).isEmpty();
    assertThat(directory.resolveSibling("partition-0.replaced/version-1/state")).exists();
    engine.deleteReplaced(0);
    assertThat(directory.resolveSibling("partition-0.replaced")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"*.sst", "state", "MANIFEST-*", "CURRENT"})
  void flippedBitIsReported(String filePattern) throws IOException {
    Path file = findFile(filePattern);
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 16 * 15] ^= 1;
    Files.write(file, bytes);

    checkDamageIsReported();
  }

  @ParameterizedTest
  @ValueSource(strings = {"*.sst", "state", "MANIFEST-*", "CURRENT"})
  void truncatedFileIsReported(String filePattern) throws IOException {
    Path file = findFile(filePattern);
    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(bytes, bytes.length / 2));

    checkDamageIsReported();
  }

  @ParameterizedTest
  @ValueSource(strings = {"*.sst", "state", "MANIFEST-*", "CURRENT"})
  void missingFileIsReported(String filePattern) throws IOException {
    Files.delete(findFile(filePattern));

    checkDamageIsReported();
  }

  /** A node replaces a store only after a {@link CorruptStoreException}. */
  private void checkDamageIsReported() {
    assertThatThrownBy(this::convertStore).isInstanceOf(CorruptStoreException.class);
    assertThatThrownBy(this::openStore).isInstanceOf(CorruptStoreException.class);
  }

  private boolean convertStore() throws IOException {
    try (StoreMigration migration = new StoreMigration(dataDirectory, MAX_SEGMENT_AGE)) {
      return migration.convertStore(0, SLOTS);
    }
  }

  private PartitionStore openStore() throws IOException {
    SystemScheduler owner =
        new SystemScheduler() {
          @Override
          public void execute(Runnable task) {
            schedule(0, task);
          }

          @Override
          public void schedule(long delayNanos, Runnable task) {
            var _ = ownerThread.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
          }
        };
    return engine.open(0, SLOTS, owner, engine.createThreadedReader(owner), _ -> {});
  }

  private List<ScanPage.Entry> scanAll(PartitionStore store) {
    List<ScanPage.Entry> entries = new ArrayList<>();
    for (ScanPosition next = ScanPosition.atSlot(0); next != null; ) {
      ScanPosition start = next;
      CompletableFuture<ScanPage> page = new CompletableFuture<>();
      ownerThread.execute(() -> store.scan(start, 1 << 20, (_, _) -> true, page::complete));
      entries.addAll(page.orTimeout(1, TimeUnit.MINUTES).join().entries());
      next = page.join().next();
    }
    return entries;
  }

  /** Returns an opaque, half-compressible record. */
  private static byte[] createRecord(Key key, int version) {
    byte[] record = new byte[RECORD_BYTES];
    new Random(Arrays.hashCode(key.getBytes()) * 31L + version).nextBytes(record);
    Arrays.fill(record, 0, RECORD_BYTES / 2, (byte) 0);
    RecordFormat.setState(record, version, 0, false);
    RecordFormat.setLastMutation(record, 1, version);
    return record;
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.walk(dataDirectory)) {
      return files.sorted().toList();
    }
  }

  private Path findFile(String pattern) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, pattern)) {
      return files.iterator().next();
    }
  }

  private void writeState(long sequenceNumber) throws IOException {
    ByteBuffer state = ByteBuffer.allocate(33 + METADATA.length).order(ByteOrder.LITTLE_ENDIAN);
    state.putInt(0).putInt(1).putInt(0).putInt(Slots.COUNT).putLong(sequenceNumber).putLong(1);
    byte[] bytes = state.put((byte) 1).put(METADATA).array();
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 4, bytes.length - 4);
    Bytes.putInt(bytes, 0, (int) checksum.getValue());
    Files.write(directory.resolve("state"), bytes);
  }

  private static int getRange(Key key) {
    return key.getSlot() * RANGE_COUNT / Slots.COUNT;
  }

  private static int getVersion(Key key) {
    return 1 + getRange(key) % 2;
  }

  private static byte[] encodeKey(long rangeVersion, Key key) {
    ByteBuffer storedKey = ByteBuffer.allocate(Long.BYTES + Short.BYTES + key.getBytes().length);
    return storedKey
        .putLong(rangeVersion)
        .putShort((short) key.getSlot())
        .put(key.getBytes())
        .array();
  }
}
