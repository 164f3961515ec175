package io.lineal.store;

import io.lineal.files.DurableFiles;
import io.lineal.store.upgrade.RocksDbConversion;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/** The directory of one partition's store, and those beside it. All methods block. */
record PartitionPaths(Path store) {
  /** Returns the version 1 store, which exists until all of it has been converted. */
  Path getUnconverted() {
    return store.resolve("version-1");
  }

  /** Creates the store's directory, and moves a version 1 store that has its name into it. */
  void prepareStore() throws IOException {
    deleteTrash();
    Path moving = getSibling(".moving");
    if (RocksDbConversion.isRocksDbStore(store) && !hasConversionStarted()) {
      DurableFiles.move(store, moving);
    }
    DurableFiles.createDirectories(store);
    if (Files.exists(moving)) {
      DurableFiles.move(moving, getUnconverted());
      DurableFiles.sync(store.resolve(".."));
    }
  }

  /**
   * Returns true if the directory has files of version 2. Files of version 1 beside them are an
   * empty store that release 0.1.0 created when it was started on the converted directory.
   */
  private boolean hasConversionStarted() throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(store, "{*.segment,manifest.*,version-1}")) {
      return files.iterator().hasNext();
    }
  }

  /** Returns the store that is kept until its replacement is complete. */
  Path getReplaced() {
    return getSibling(".replaced");
  }

  private Path getSibling(String suffix) {
    return store.resolveSibling(store.getFileName() + suffix);
  }

  /** Renames {@code directory} first, so that a crash cannot leave a part of it in use. */
  void deleteDirectory(Path directory) throws IOException {
    deleteTrash();
    if (Files.exists(directory)) {
      DurableFiles.move(directory, getSibling(".deleted"));
      deleteTrash();
    }
  }

  private void deleteTrash() throws IOException {
    Path trash = getSibling(".deleted");
    if (Files.exists(trash)) {
      try (Stream<Path> files = Files.walk(trash)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    }
  }
}
