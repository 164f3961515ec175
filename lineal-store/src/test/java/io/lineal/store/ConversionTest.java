package io.lineal.store;

import static io.lineal.store.TestRecords.createRecord;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.format.SlotRange;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.Slots;
import io.lineal.store.disk.CorruptStoreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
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
  private static final byte[] METADATA = {7, 8, 9};
  private static final List<Key> KEYS =
      IntStream.range(0, 8000).mapToObj(TestRecords::createKey).sorted().toList();

  private final Path directory;
  private final StoreFixture fixture;

  ConversionTest(@TempDir Path dataDirectory) throws IOException, RocksDBException {
    directory = Files.createDirectory(dataDirectory.resolve("partition-0"));
    Files.createFile(dataDirectory.resolve("librocksdbjni-linux64.so"));
    fixture = new StoreFixture(dataDirectory, 1 << 20);
    try (Options options = new Options().setCreateIfMissing(true);
        FlushOptions flushing = new FlushOptions();
        RocksDB database = RocksDB.open(options, directory.toString())) {
      for (Key key : KEYS) {
        database.put(encodeKey(getRange(key), key), createRecord(key, 1, RECORD_BYTES));
        if (getVersion(key) == 2) {
          database.put(encodeKey(256 + getRange(key), key), createRecord(key, 2, RECORD_BYTES));
        }
      }
      database.flush(flushing);
      writeState(database.getLatestSequenceNumber());
    }
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @Test
  void interruptedConversionResumesAndLeavesNoOldFile() throws IOException {
    Path obstacle = Files.createDirectories(directory.resolve("converted-5.tmp/obstacle"));
    assertThatThrownBy(fixture::open).isInstanceOf(IOException.class);
    assertThat(directory.resolve("version-1/converted-4")).exists();
    Path movedObstacle = directory.resolve("version-1").resolve(directory.relativize(obstacle));
    Files.delete(movedObstacle);
    Files.deleteIfExists(movedObstacle.getParent());

    BlockingStore store = fixture.open();

    assertThat(store.store().getInitialMetadata()).isEqualTo(METADATA);
    List<ScanPage.Entry> entries = store.scanAll(1 << 20, (_, _) -> true);
    assertThat(entries.stream().map(ScanPage.Entry::key).toList()).isEqualTo(KEYS);
    for (ScanPage.Entry entry : entries) {
      assertThat(entry.record())
          .isEqualTo(createRecord(entry.key(), getVersion(entry.key()), RECORD_BYTES));
    }
    try (Stream<Path> files = Files.list(directory)) {
      assertThat(files.map(file -> file.getFileName().toString()))
          .allMatch(name -> name.startsWith("manifest.") || name.endsWith(".segment"));
    }
    assertThat(directory.getParent()).isDirectoryNotContaining("glob:**.so");
  }

  /** Release 0.1.0 creates an empty store in a directory that 0.2.0 has converted. */
  @Test
  void emptyVersion1StoreBesideTheSegmentsReplacesNothing() throws IOException, RocksDBException {
    fixture.engine.openOffline(0, new SlotRange(0, Slots.COUNT)).close();
    try (Options options = new Options().setCreateIfMissing(true);
        RocksDB database = RocksDB.open(options, directory.toString())) {
      writeState(database.getLatestSequenceNumber());
    }

    assertThat(fixture.open().scanAll(1 << 20, (_, _) -> true)).hasSameSizeAs(KEYS);
  }

  @Test
  void storeThatIsOlderThanItsCheckpointIsCorrupt() throws IOException {
    writeState(Long.MAX_VALUE);

    assertThatThrownBy(fixture::open).isInstanceOf(CorruptStoreException.class);
  }

  @Test
  void damagedStoreIsKeptUntilItsReplacementIsComplete() throws IOException {
    Path file = findFile("*.sst");
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 16 * 15] ^= 1;
    Files.write(file, bytes);
    assertThatThrownBy(fixture::open).isInstanceOf(CorruptStoreException.class);

    fixture.engine.startReplacement(0);

    assertThat(fixture.open().scanAll(1 << 20, (_, _) -> true)).isEmpty();
    assertThat(directory.resolveSibling("partition-0.replaced/version-1/state")).exists();
    fixture.engine.deleteReplaced(0);
    assertThat(directory.resolveSibling("partition-0.replaced")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"*.sst", "state", "MANIFEST-*", "CURRENT"})
  void flippedBitIsReported(String filePattern) throws IOException {
    Path file = findFile(filePattern);
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 16 * 15] ^= 1;
    Files.write(file, bytes);

    assertThatThrownBy(fixture::open).isInstanceOf(CorruptStoreException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"*.sst", "state", "MANIFEST-*", "CURRENT"})
  void truncatedFileIsReported(String filePattern) throws IOException {
    Path file = findFile(filePattern);
    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(bytes, bytes.length / 2));

    assertThatThrownBy(fixture::open).isInstanceOf(CorruptStoreException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"*.sst", "state", "MANIFEST-*", "CURRENT"})
  void missingFileIsReported(String filePattern) throws IOException {
    Files.delete(findFile(filePattern));

    assertThatThrownBy(fixture::open).isInstanceOf(CorruptStoreException.class);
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
