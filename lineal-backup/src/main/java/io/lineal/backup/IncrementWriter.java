package io.lineal.backup;

import io.lineal.encryption.MasterKey;
import io.lineal.files.DurableFiles;
import io.lineal.protocol.ChangePage;
import io.lineal.protocol.RecordFormat;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes an increment under a temporary name, so that an interrupted one is never restored. Other
 * threads compress, encrypt, hash and write the pages, each partition's in their order.
 */
final class IncrementWriter implements Closeable {
  /** Bounds the memory, because a page has up to about 5 MiB. */
  private static final int MAX_PENDING_PAGE_COUNT = 8;

  private final Path directory;
  private final Path partialDirectory;
  private final boolean isCompressed;
  private final List<PartitionFile> files = new ArrayList<>();
  private final Queue<CompletableFuture<?>> pendingPages = new ArrayDeque<>();
  private final ExecutorService executor = Executors.newFixedThreadPool(MAX_PENDING_PAGE_COUNT);
  private long eventCount;

  private boolean hasExpiringUpdate;

  /** Writes and hashes the stored bytes of one file. */
  private static final class StoredFile extends OutputStream {
    final Path path;
    final OutputStream output;
    final MessageDigest digest = Checksums.createDigest();
    final BlockChecksums blockChecksums = new BlockChecksums();
    long size;

    StoredFile(Path path) throws IOException {
      this.path = path;
      this.output = Files.newOutputStream(path);
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      digest.update(bytes, offset, length);
      blockChecksums.write(bytes, offset, length);
      output.write(bytes, offset, length);
      size += length;
    }

    @Override
    public void close() throws IOException {
      output.close();
    }
  }

  private static final class PartitionFile {
    final StoredFile stored;
    final OutputStream output;
    CompletableFuture<?> lastPage = CompletableFuture.completedFuture(0);
    long uncompressedSize;

    PartitionFile(Path path, @Nullable MasterKey masterKey) throws IOException {
      stored = new StoredFile(path);
      output = masterKey == null ? stored : EventFile.encryptStream(stored, path, masterKey);
    }
  }

  /** A null {@code masterKey} means plaintext. */
  IncrementWriter(
      Path directory, List<Integer> partitions, boolean isCompressed, @Nullable MasterKey masterKey)
      throws IOException {
    this.directory = directory;
    this.partialDirectory = directory.resolveSibling(BackupDirectory.PARTIAL_NAME);
    this.isCompressed = isCompressed;
    deletePartialDirectory();
    Files.createDirectory(
        partialDirectory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    for (int partition : partitions) {
      files.add(
          new PartitionFile(
              partialDirectory.resolve(
                  EventFile.formatName(partition, isCompressed, masterKey != null)),
              masterKey));
    }
  }

  /** {@code index} is into the constructor's partitions. A later call throws a failure to write. */
  void writeEntries(int index, List<ChangePage.Entry> entries) throws IOException {
    if (entries.isEmpty()) {
      return;
    }
    PartitionFile file = files.get(index);
    for (ChangePage.Entry entry : entries) {
      eventCount++;
      hasExpiringUpdate |=
          entry.kind() == ChangePage.Kind.DELTA && RecordFormat.hasExpiry(entry.record(), 0);
      file.uncompressedSize += EventFile.computeLength(entry);
    }
    awaitPages(MAX_PENDING_PAGE_COUNT - 1);
    file.lastPage = file.lastPage.thenRunAsync(() -> writePage(file, entries), executor);
    pendingPages.add(file.lastPage);
  }

  private void writePage(PartitionFile file, List<ChangePage.Entry> entries) {
    try {
      file.output.write(EventFile.encodeEntries(entries, isCompressed));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void awaitPages(int maxPendingCount) throws IOException {
    try {
      while (pendingPages.size() > maxPendingCount) {
        pendingPages.element().join();
        var _ = pendingPages.remove();
      }
    } catch (CompletionException e) {
      if (e.getCause() instanceof UncheckedIOException failure) {
        throw failure.getCause();
      }
      throw e;
    }
  }

  /** Returns the lowest version that has the events, so that a rollback can use the backup. */
  int getFormatVersion() {
    return hasExpiringUpdate || isCompressed
        ? IncrementManifest.FORMAT_VERSION
        : IncrementManifest.PREVIOUS_FORMAT_VERSION;
  }

  long getEventCount() {
    return eventCount;
  }

  /** Ends the event files, once they have every entry, and returns their size. */
  long finishFiles() throws IOException {
    awaitPages(0);
    for (PartitionFile file : files) {
      file.output.close();
    }
    return files.stream().mapToLong(file -> file.stored.size).sum();
  }

  /** Returns the value of {@link IncrementManifest#uncompressedSizes}. */
  List<Long> getUncompressedSizes() {
    return isCompressed ? files.stream().map(file -> file.uncompressedSize).toList() : List.of();
  }

  /** Makes the increment durable, and then visible. */
  Increment commit(IncrementManifest manifest) throws IOException {
    var _ = finishFiles();
    Checksums checksums = new Checksums();
    Map<String, CheckRecord.FileState> states = new HashMap<>();
    for (PartitionFile partitionFile : files) {
      StoredFile file = partitionFile.stored;
      DurableFiles.sync(file.path);
      checksums.addFile(file.path, file.digest);
      states.put(
          file.path.getFileName().toString(),
          new CheckRecord.FileState(
              CheckRecord.readAttributes(file.path), file.blockChecksums.getValues()));
    }
    byte[] json = manifest.encode();
    MessageDigest digest = Checksums.createDigest();
    digest.update(json);
    Path manifestFile = Files.write(partialDirectory.resolve(IncrementManifest.FILE_NAME), json);
    checksums.addFile(manifestFile, digest);
    DurableFiles.sync(manifestFile);
    DurableFiles.sync(
        Files.write(partialDirectory.resolve(Checksums.FILE_NAME), checksums.encode()));
    new CheckRecord(checksums.computeDigest(), states).write(directory);
    DurableFiles.move(partialDirectory, directory);
    return new Increment(directory, manifest);
  }

  /** Discards the increment unless it was committed. */
  @Override
  public void close() throws IOException {
    executor.close();
    deletePartialDirectory();
    for (PartitionFile file : files) {
      file.stored.close();
    }
  }

  private void deletePartialDirectory() throws IOException {
    if (Files.exists(partialDirectory)) {
      try (Stream<Path> paths = Files.list(partialDirectory)) {
        for (Path path : paths.toList()) {
          Files.delete(path);
        }
      }
      Files.delete(partialDirectory);
    }
  }
}
