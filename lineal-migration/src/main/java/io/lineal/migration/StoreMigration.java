package io.lineal.migration;

import io.lineal.core.format.SlotRange;
import io.lineal.encryption.Keyring;
import io.lineal.files.DurableFiles;
import io.lineal.store.OfflineStore;
import io.lineal.store.PartitionPaths;
import io.lineal.store.StoreEngine;
import io.lineal.store.disk.CorruptStoreException;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Converts the version 1 stores of a stopped storage node. The caller holds the node's lock. */
public final class StoreMigration implements AutoCloseable {
  private static final long CACHE_BYTES = 8 << 20;

  private final Path storeDirectory;
  private final StoreEngine engine;

  /** The converted stores are not encrypted, as no release before 0.3.0 had encryption. */
  public StoreMigration(Path storeDirectory, Duration maxSegmentAge) throws IOException {
    this.storeDirectory = storeDirectory;
    engine = new StoreEngine(storeDirectory, CACHE_BYTES, maxSegmentAge, Keyring.createEmpty());
    deleteUnpackedLibrary();
  }

  /**
   * Converts the store of {@code partition}, or resumes its conversion.
   *
   * @return false if the partition has no version 1 store
   * @throws CorruptStoreException if the store is damaged; its files are kept and marked, so that
   *     the node starts, and replaces them by a copy once another replica is readable
   */
  public boolean convertStore(int partition, SlotRange slots) throws IOException {
    PartitionPaths paths = PartitionPaths.of(storeDirectory, partition);
    if (!paths.hasVersion1Store()) {
      return false;
    }
    paths.moveVersion1Store();
    Files.deleteIfExists(paths.getDamageMarker());
    try {
      RocksDbConversion conversion = new RocksDbConversion(paths.getUnconverted(), slots);
      try (OfflineStore target = engine.openOffline(partition, slots)) {
        conversion.convertTo(target);
      }
    } catch (CorruptStoreException e) {
      DurableFiles.write(paths.getDamageMarker(), new byte[0]);
      throw e;
    }
    paths.deleteDirectory(paths.getUnconverted());
    return true;
  }

  @Override
  public void close() {
    engine.close();
  }

  /** Release 0.1.0 unpacked RocksDB's native library beside its stores. */
  private void deleteUnpackedLibrary() throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(storeDirectory, "librocksdbjni*")) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
  }
}
