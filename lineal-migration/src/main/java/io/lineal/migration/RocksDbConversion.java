package io.lineal.migration;

import io.lineal.core.format.SlotRange;
import io.lineal.files.DurableFiles;
import io.lineal.store.OfflineStore;
import io.lineal.store.disk.CorruptStoreException;
import io.lineal.store.log.RecordLog;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the records of a version 1 store into a current one, a sixteenth at a time, so that it
 * needs little more space than the old store had. An empty file {@code converted-N} says that range
 * N is durable in the new store, and lets an interrupted conversion continue after it.
 */
final class RocksDbConversion {
  private static final Logger LOG = LoggerFactory.getLogger(RocksDbConversion.class);
  private static final int MAX_RANGE_COUNT = 16;

  private final Path directory;
  private final RocksDbState state;

  /** Checks that {@code directory} has a store of {@code slots}. */
  RocksDbConversion(Path directory, SlotRange slots) throws IOException {
    this.directory = directory;
    state = RocksDbState.read(directory);
    RecordLog.checkSlots(directory, state.slots(), slots);
    if (!hasFile(directory, "CURRENT") || !hasFile(directory, "MANIFEST-*")) {
      throw new CorruptStoreException(directory + " lacks the file CURRENT or MANIFEST", null);
    }
  }

  private static boolean hasFile(Path directory, String pattern) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, pattern)) {
      return files.iterator().hasNext();
    }
  }

  /** Copies what {@code target} still lacks. The caller then deletes the old store's directory. */
  void convertTo(OfflineStore target) throws IOException {
    // By default the library is unpacked to a new temporary file, which a killed process leaves.
    NativeLibraryLoader.getInstance().loadLibrary(directory.toAbsolutePath().toString());
    RocksDB.loadLibrary();
    try (RocksDbRanges ranges = new RocksDbRanges(directory)) {
      if (IntStream.range(0, MAX_RANGE_COUNT).noneMatch(this::isConverted)
          && ranges.isBehind(state)) {
        throw new CorruptStoreException(
            "the data in " + directory + " is older than its checkpoint", null);
      }
      copyRanges(ranges, target);
    } catch (RocksDBException e) {
      String message = "cannot read the store in " + directory + ": " + e.getMessage();
      throw e.getStatus() != null && e.getStatus().getCode() == Status.Code.Corruption
          ? new CorruptStoreException(message, e)
          : new IOException(message, e);
    }
    if (state.metadata() != null) {
      target.saveMetadata(state.metadata());
    }
  }

  private void copyRanges(RocksDbRanges ranges, OfflineStore target)
      throws RocksDBException, IOException {
    for (Map.Entry<Integer, Long> range : ranges.findRangeVersions().entrySet()) {
      if (!isConverted(range.getKey())) {
        LOG.info("Converting range {} of the store in {}", range.getKey(), directory);
        ranges.copyRangeVersion(range.getValue(), target);
        target.flush();
        DurableFiles.write(getMarker(range.getKey()), new byte[0]);
      }
      ranges.deleteFiles(range.getValue());
    }
  }

  private boolean isConverted(int range) {
    return Files.exists(getMarker(range));
  }

  private Path getMarker(int range) {
    return directory.resolve("converted-" + range);
  }
}
