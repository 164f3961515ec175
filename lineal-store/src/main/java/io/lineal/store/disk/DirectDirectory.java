package io.lineal.store.disk;

import io.lineal.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** An existing directory, on a file system that supports direct I/O. */
public record DirectDirectory(Path path) implements StoreDirectory {
  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files.map(file -> file.getFileName().toString()).toList();
    }
  }

  @Override
  public StoreFile openFile(String name) throws IOException {
    return new DirectFile(path.resolve(name));
  }

  @Override
  public void deleteFile(String name) throws IOException {
    Files.deleteIfExists(path.resolve(name));
  }

  @Override
  public void sync() throws IOException {
    DurableFiles.sync(path);
  }

  @Override
  public String toString() {
    return path.toString();
  }
}
