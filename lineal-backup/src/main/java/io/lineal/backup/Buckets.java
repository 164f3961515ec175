package io.lineal.backup;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Temporary event files, each of which has all events of its keys, in their order. */
final class Buckets implements Closeable {
  private final Path directory;
  private final List<Path> files = new ArrayList<>();
  private final List<EventFile.Writer> writers = new ArrayList<>();

  Buckets(Path parentDirectory) throws IOException {
    directory = Files.createTempDirectory(parentDirectory, "lineal-restore-");
  }

  /** Returns files of about {@code bucketBytes} that hold the events of {@code sources}. */
  List<Path> splitFiles(List<Path> sources, long bucketBytes) throws IOException {
    long byteCount = 0;
    for (Path source : sources) {
      byteCount += Files.size(source);
    }
    for (int index = 0; index <= byteCount / bucketBytes; index++) {
      files.add(directory.resolve(Integer.toString(index)));
      writers.add(new EventFile.Writer(Files.newOutputStream(files.getLast())));
    }
    for (Path source : sources) {
      EventFile.readEntries(
          source,
          entry ->
              writers.get(Math.floorMod(entry.key().getHash(), writers.size())).writeEntry(entry));
    }
    closeWriters();
    return files;
  }

  @Override
  public void close() throws IOException {
    for (Path file : files) {
      Files.deleteIfExists(file);
    }
    Files.delete(directory);
    closeWriters();
  }

  private void closeWriters() throws IOException {
    while (!writers.isEmpty()) {
      writers.removeLast().close();
    }
  }
}
