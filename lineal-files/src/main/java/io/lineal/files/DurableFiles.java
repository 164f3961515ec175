package io.lineal.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;

/** File operations that survive a power loss once they return. */
public final class DurableFiles {
  private static final String DEVICE_ATTRIBUTE = "unix:dev";

  private DurableFiles() {}

  /** Flushes a file or a directory. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /**
   * Creates the missing directories, and syncs the ancestors within their file system: a process
   * may have been killed after it created one of them.
   */
  public static void createDirectories(Path directory, FileAttribute<?>... attributes)
      throws IOException {
    Path realPath = Files.createDirectories(directory, attributes).toRealPath();
    Object device = Files.getAttribute(realPath, DEVICE_ATTRIBUTE);
    for (Path parent = realPath.getParent();
        parent != null && device.equals(Files.getAttribute(parent, DEVICE_ATTRIBUTE));
        parent = parent.getParent()) {
      if (Files.isReadable(parent) && Files.isWritable(parent)) {
        sync(parent);
      }
    }
  }

  /** Replaces {@code file}, so that a reader or a crash finds the old contents or the new. */
  public static void write(Path file, byte[] contents) throws IOException {
    move(Files.write(file.resolveSibling(file.getFileName() + ".tmp"), contents), file);
  }

  /** Like {@link #write}, in UTF-8. */
  public static void writeString(Path file, String contents) throws IOException {
    write(file, contents.getBytes(UTF_8));
  }

  /** Flushes {@code source}, and renames it atomically. */
  public static void move(Path source, Path target) throws IOException {
    sync(source);
    Files.move(source, target, ATOMIC_MOVE);
    sync(getParent(target));
  }

  private static Path getParent(Path path) {
    return requireNonNull(path.toAbsolutePath().getParent());
  }
}
