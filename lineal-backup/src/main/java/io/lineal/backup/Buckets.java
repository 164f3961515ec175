package io.lineal.backup;

import io.lineal.protocol.ChangePage;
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

  /** An event file, none of whose writes was made after {@code maxTimeMillis}. */
  record Source(Path file, long maxTimeMillis) {}

  /** Returns files of about {@code bucketBytes} that hold the events of {@code sources}. */
  List<Path> splitFiles(List<Source> sources, long bucketBytes) throws IOException {
    long byteCount = 0;
    for (Source source : sources) {
      byteCount += Files.size(source.file());
    }
    for (int index = 0; index <= byteCount / bucketBytes; index++) {
      files.add(directory.resolve(Integer.toString(index)));
      writers.add(new EventFile.Writer(Files.newOutputStream(files.getLast())));
    }
    for (Source source : sources) {
      EventFile.readEntries(
          source.file(),
          entry ->
              writers
                  .get(Math.floorMod(entry.key().getHash(), writers.size()))
                  .writeEntry(limitTime(entry, source.maxTimeMillis())));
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

  private static ChangePage.Entry limitTime(ChangePage.Entry entry, long maxTimeMillis) {
    return new ChangePage.Entry(
        entry.kind(), entry.key(), Math.min(entry.timeMillis(), maxTimeMillis), entry.record());
  }

  private void closeWriters() throws IOException {
    while (!writers.isEmpty()) {
      writers.removeLast().close();
    }
  }
}
