package io.lineal.backup;

import static java.util.Objects.requireNonNullElse;

import io.lineal.encryption.Keyring;
import io.lineal.encryption.MasterKey;
import io.lineal.encryption.MasterKeys;
import io.lineal.protocol.ChangePage;
import io.lineal.protocol.Key;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Temporary event files, each of which has all events of its keys, in their order. */
final class Buckets implements Closeable {
  /** Bounds the open files and their buffers. More buckets take further rounds of splitting. */
  static final int MAX_OPEN_FILE_COUNT = 256;

  /** L3: every run of a restore must read the records in the same order. */
  private static final long HASH_SEED = 0;

  private final ScratchDirectory directory;
  private final Predicate<Key> keyFilter;
  private final @Nullable Keyring sourceKeyring;

  /** Has a key that is never stored, so the files that a crash leaves cannot be read. */
  private final Keyring bucketKeyring;

  private final List<EventFile.Writer> writers = new ArrayList<>();

  Buckets(Path parentDirectory) throws IOException {
    this(parentDirectory, _ -> true, /* sourceKeyring= */ null);
  }

  /**
   * The buckets get only the events whose key passes {@code keyFilter}. They are encrypted unless
   * {@code sourceKeyring} is null, which it may be if no source is.
   */
  Buckets(Path parentDirectory, Predicate<Key> keyFilter, @Nullable Keyring sourceKeyring)
      throws IOException {
    this.sourceKeyring = sourceKeyring;
    bucketKeyring = Keyring.of(sourceKeyring == null ? MasterKeys.EMPTY : MasterKeys.generate());
    this.keyFilter = keyFilter;
    directory = new ScratchDirectory(parentDirectory);
  }

  /**
   * An event file, none of whose writes was made after {@code maxTimeMillis}.
   *
   * @param byteCount the size of its events before compression
   */
  record Source(Path file, long byteCount, long maxTimeMillis) {}

  /** Returns files of about {@code bucketBytes} that hold the events of {@code sources}. */
  List<Path> splitFiles(List<Source> sources, long bucketBytes) throws IOException {
    long byteCount = sources.stream().mapToLong(Source::byteCount).sum();
    Keyring keyring = requireNonNullElse(sourceKeyring, bucketKeyring);
    return splitFiles(sources, keyring, byteCount / bucketBytes + 1, /* hashDivisor= */ 1);
  }

  void readEntries(Path bucket, EventFile.Visitor visitor) throws IOException {
    EventFile.readEntries(bucket, bucketKeyring, visitor);
  }

  /** {@code hashDivisor} removes the part of a key's hash that earlier rounds have used. */
  private List<Path> splitFiles(
      List<Source> sources, Keyring keyring, long bucketCount, long hashDivisor)
      throws IOException {
    int fileCount = (int) Math.min(bucketCount, MAX_OPEN_FILE_COUNT);
    List<Path> files = new ArrayList<>();
    for (int index = 0; index < fileCount; index++) {
      MasterKey key = bucketKeyring.findActiveKey();
      files.add(directory.createFilePath(key == null ? "" : EventFile.ENCRYPTED_SUFFIX));
      OutputStream output = directory.createFile(files.getLast());
      writers.add(
          new EventFile.Writer(
              key == null ? output : EventFile.encryptStream(output, files.getLast(), key)));
    }
    for (Source source : sources) {
      EventFile.readEntries(
          source.file(),
          keyring,
          entry -> {
            if (keyFilter.test(entry.key())) {
              long hash = Math.floorDiv(entry.key().computeHash(HASH_SEED), hashDivisor);
              writers
                  .get(Math.floorMod(hash, fileCount))
                  .writeEntry(limitTime(entry, source.maxTimeMillis()));
            }
          });
    }
    closeWriters();
    if (fileCount == bucketCount) {
      return files;
    }
    List<Path> buckets = new ArrayList<>();
    for (Path file : files) {
      buckets.addAll(
          splitFiles(
              List.of(new Source(file, Files.size(file), Long.MAX_VALUE)),
              bucketKeyring,
              Math.ceilDiv(bucketCount, fileCount),
              hashDivisor * fileCount));
      Files.delete(file);
    }
    return buckets;
  }

  @Override
  public void close() throws IOException {
    try (directory) {
      closeWriters();
    }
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
