package io.lineal.cluster;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Comparator;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Operations on directory trees. None follows a symbolic link. */
public final class FileTrees {
  private static final int READ_COUNT_COLUMN = 0;
  private static final int WRITTEN_SECTORS_COLUMN = 6;
  private static final int SECTOR_BYTES = 512;

  /** A quantity of one file. */
  @FunctionalInterface
  public interface FileMeasure {
    long measureFile(Path file, BasicFileAttributes attributes) throws IOException;
  }

  private FileTrees() {}

  public static void deleteTree(Path root) throws IOException {
    if (!Files.exists(root)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.deleteIfExists(path);
      }
    }
  }

  /** Keeps {@code directory} itself, which may be a mount point. */
  public static void deleteContents(Path directory) throws IOException {
    try (Stream<Path> children = Files.list(directory)) {
      for (Path child : children.toList()) {
        deleteTree(child);
      }
    }
  }

  /** Sums the file sizes under {@code root}, while a running node adds and deletes files. */
  public static long computeSize(Path root) throws IOException {
    return sumFiles(root, (_, attributes) -> attributes.size());
  }

  /** Sums {@code measure} over the files under {@code root}, and skips those that disappear. */
  public static long sumFiles(Path root, FileMeasure measure) throws IOException {
    AtomicLong totalBytes = new AtomicLong();
    Files.walkFileTree(
        root,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            totalBytes.addAndGet(measure.measureFile(file, attributes));
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure)
              throws IOException {
            if (failure instanceof NoSuchFileException) {
              return FileVisitResult.CONTINUE;
            }
            throw failure;
          }
        });
    return totalBytes.get();
  }

  /**
   * Returns the bytes written to the block device of {@code root} by all processes, or 0 if its
   * file system has none. The kernel's counter per process charges a whole folio for each small
   * write (journal/benchmark-method.md).
   */
  public static long readDeviceWrittenBytes(Path root) throws IOException {
    return readDeviceCounter(root, WRITTEN_SECTORS_COLUMN) * SECTOR_BYTES;
  }

  /** Returns the reads of the same block device, or 0. */
  public static long readDeviceReadCount(Path root) throws IOException {
    return readDeviceCounter(root, READ_COUNT_COLUMN);
  }

  private static long readDeviceCounter(Path root, int column) throws IOException {
    long device = (long) Files.getAttribute(root, "unix:dev");
    long major = device >>> 8 & 0xfff;
    long minor = (device & 0xff) | (device >>> 12 & 0xffffff00L);
    Path statistics = Path.of("/sys/dev/block", major + ":" + minor, "stat");
    if (!Files.exists(statistics)) {
      return 0;
    }
    String[] columns = Files.readString(statistics).strip().split("\\s+", -1);
    return Long.parseLong(columns[column]);
  }
}
