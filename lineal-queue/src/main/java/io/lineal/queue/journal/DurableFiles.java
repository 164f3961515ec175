package io.lineal.queue.journal;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;

/** File operations that survive a power loss once they return. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Flushes a file or a directory. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Atomically replaces the contents of {@code path}. */
  public static void write(Path path, byte[] contents) throws IOException {
    move(Files.write(path.resolveSibling(path.getFileName() + ".tmp"), contents), path);
  }

  public static void move(Path source, Path target) throws IOException {
    sync(source);
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    sync(Objects.requireNonNull(target.toAbsolutePath().getParent()));
  }
}
