package io.lineal.store;

import io.lineal.files.DurableFiles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/** The directory of one partition's store, and those beside it. All methods block. */
public record PartitionPaths(Path store) {
  public static PartitionPaths of(Path dataDirectory, int partition) {
    return new PartitionPaths(dataDirectory.resolve("partition-" + partition));
  }

  /** Returns the version 1 store, which exists until all of it has been converted. */
  public Path getUnconverted() {
    return store.resolve("version-1");
  }

  /** Returns the file that exists if the last conversion found the version 1 store damaged. */
  public Path getDamageMarker() {
    return getUnconverted().resolve("damaged");
  }

  /** Returns true for a store of release 0.1.0, also if a part of it has been converted. */
  public boolean hasVersion1Store() throws IOException {
    return isVersion1Directory() || Files.exists(getMoving()) || Files.exists(getUnconverted());
  }

  /** Moves the version 1 store to {@link #getUnconverted}, or completes an interrupted move. */
  public void moveVersion1Store() throws IOException {
    if (isVersion1Directory()) {
      DurableFiles.move(store, getMoving());
    }
    prepareStore();
    if (Files.exists(getMoving())) {
      DurableFiles.move(getMoving(), getUnconverted());
      DurableFiles.sync(store.resolve(".."));
    }
  }

  void prepareStore() throws IOException {
    deleteTrash();
    DurableFiles.createDirectories(store);
  }

  /**
   * Files of version 1 beside those of version 2 are an empty store that release 0.1.0 created when
   * it was started on the converted directory.
   */
  private boolean isVersion1Directory() throws IOException {
    return Files.isDirectory(store)
        && hasFile("{state,*.sst}")
        && !hasFile("{*.segment,manifest.*,version-1}");
  }

  private boolean hasFile(String pattern) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(store, pattern)) {
      return files.iterator().hasNext();
    }
  }

  private Path getMoving() {
    return getSibling(".moving");
  }

  /** Returns the store that is kept until its replacement is complete. */
  Path getReplaced() {
    return getSibling(".replaced");
  }

  private Path getSibling(String suffix) {
    return store.resolveSibling(store.getFileName() + suffix);
  }

  /** Renames {@code directory} first, so that a crash cannot leave a part of it in use. */
  public void deleteDirectory(Path directory) throws IOException {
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
