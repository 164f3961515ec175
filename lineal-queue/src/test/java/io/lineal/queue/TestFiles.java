package io.lineal.queue;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** Damages and restores data directories. */
public final class TestFiles {
  private TestFiles() {}

  public static List<Path> findFiles(Path directory, String namePattern) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths
          .filter(path -> path.getFileName().toString().matches(namePattern))
          .sorted()
          .toList();
    }
  }

  public static void invertByte(Path file, long offset) throws IOException {
    try (RandomAccessFile contents = new RandomAccessFile(file.toFile(), "rw")) {
      contents.seek(offset);
      int value = contents.read();
      contents.seek(offset);
      contents.write(~value);
    }
  }

  public static void truncate(Path file, long length) throws IOException {
    try (RandomAccessFile contents = new RandomAccessFile(file.toFile(), "rw")) {
      contents.setLength(length);
    }
  }

  static void delete(Path directory) throws IOException {
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  static void copy(Path source, Path target) throws IOException {
    for (Path path : findFiles(source, ".*")) {
      Files.copy(path, target.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
    }
  }
}
