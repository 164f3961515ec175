package io.lineal.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.lineal.files.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The files of one store: a RocksDB database, and a {@link StateFile} that must agree with it. */
record StoreDirectory(Path path) {
  /** A store's database, and the metadata that it held when it was opened. */
  record Contents(RangeDatabase database, byte @Nullable [] metadata) {}

  /** Opens the store, or creates it if it does not exist. */
  Contents open(SlotRanges ranges, RocksResources resources) throws IOException {
    deleteTrash();
    DurableFiles.createDirectories(path);
    StateFile state = Files.exists(getStateFile()) ? readState(ranges) : null;
    RangeDatabase database = RangeDatabase.open(path, ranges, resources);
    try {
      if (state == null) {
        createState(ranges, database);
        return new Contents(database, null);
      }
      // RocksDB takes a truncated manifest for an interrupted write, and opens an older state.
      if (database.getDurableProgress().isBehind(state.progress())) {
        throw new CorruptStoreException(
            "the data in %s is at %s, but its checkpoint needs %s"
                .formatted(path, database.getDurableProgress(), state.progress()),
            null);
      }
      return new Contents(database, state.metadata());
    } catch (IOException e) {
      database.close();
      throw e;
    }
  }

  void saveMetadata(SlotRanges ranges, RangeDatabase database, byte @Nullable [] metadata)
      throws IOException {
    new StateFile(ranges, database.getDurableProgress(), metadata).write(getStateFile());
  }

  /** Deletes the store. It is renamed first, so that a crash cannot leave a part of it in use. */
  void destroy() throws IOException {
    deleteTrash();
    if (Files.exists(path)) {
      DurableFiles.move(path, getTrashDirectory());
      deleteTrash();
    }
  }

  private StateFile readState(SlotRanges ranges) throws IOException {
    StateFile state = StateFile.read(getStateFile());
    if (!state.ranges().equals(ranges)) {
      throw new IOException(
          "the store in %s has %s; expected %s. The partition count of a cluster cannot change"
              .formatted(path, state.ranges(), ranges));
    }
    if (!hasManifest()) {
      throw new CorruptStoreException(path + " lacks CURRENT or the manifest that it names", null);
    }
    return state;
  }

  /** Without these files RocksDB would start an empty database, or report a plain I/O error. */
  private boolean hasManifest() throws IOException {
    Path current = path.resolve("CURRENT");
    return Files.exists(current)
        && new File(path.toFile(), Files.readString(current, ISO_8859_1).strip()).isFile();
  }

  private void createState(SlotRanges ranges, RangeDatabase database) throws IOException {
    if (!database.getDurableProgress().equals(RangeDatabase.Progress.INITIAL)) {
      throw new CorruptStoreException(getStateFile() + " is missing", null);
    }
    saveMetadata(ranges, database, null);
  }

  private void deleteTrash() throws IOException {
    Path trash = getTrashDirectory();
    if (Files.exists(trash)) {
      try (Stream<Path> files = Files.list(trash)) {
        for (Path file : files.toList()) {
          Files.delete(file);
        }
      }
      Files.delete(trash);
    }
  }

  private Path getStateFile() {
    return path.resolve("state");
  }

  private Path getTrashDirectory() {
    return path.resolveSibling(path.getFileName() + ".deleted");
  }
}
