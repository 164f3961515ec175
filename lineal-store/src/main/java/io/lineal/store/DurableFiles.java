package io.lineal.store;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** File operations whose effect survives a power loss. */
final class DurableFiles {
  private DurableFiles() {}

  static void createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      createDirectories(getParent(directory));
      Files.createDirectories(directory);
      sync(getParent(directory));
    }
  }

  /** Atomically replaces the contents of {@code file}. */
  static void replace(Path file, byte[] contents) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.write(temporaryFile, contents);
    sync(temporaryFile);
    rename(temporaryFile, file);
  }

  /** Atomically renames {@code source} within its directory. */
  static void rename(Path source, Path target) throws IOException {
    Files.move(source, target, ATOMIC_MOVE);
    sync(getParent(target));
  }

  private static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  private static Path getParent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }
}
