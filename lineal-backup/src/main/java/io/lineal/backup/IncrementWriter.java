package io.lineal.backup;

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

/**
 * Writes an increment under a temporary name, so that an interrupted one is never restored. Other
 * threads compress, hash and write the pages, each partition's in their order.
 */
final class IncrementWriter implements Closeable {
  /** Bounds the memory, because a page has up to about 5 MiB. */
  private static final int MAX_PENDING_PAGE_COUNT = 8;

  private final Path directory;
  private final Path partialDirectory;
  private final boolean isCompressed;
  private final List<PartitionFile> files = new ArrayList<>();
  private final Queue<CompletableFuture<Integer>> pendingPages = new ArrayDeque<>();
  private final ExecutorService executor = Executors.newFixedThreadPool(MAX_PENDING_PAGE_COUNT);
  private long eventCount;
  private long byteCount;
  private boolean hasExpiringUpdate;

  private static final class PartitionFile {
    final Path path;
    final OutputStream output;
    final MessageDigest digest = Checksums.createDigest();
    final BlockChecksums blockChecksums = new BlockChecksums();
    CompletableFuture<Integer> lastPage = CompletableFuture.completedFuture(0);
    long uncompressedSize;

    PartitionFile(Path path) throws IOException {
      this.path = path;
      this.output = Files.newOutputStream(path);
    }
  }

  IncrementWriter(Path directory, List<Integer> partitions, boolean isCompressed)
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
              partialDirectory.resolve(EventFile.formatName(partition, isCompressed))));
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
    file.lastPage = file.lastPage.thenApplyAsync(_ -> writePage(file, entries), executor);
    pendingPages.add(file.lastPage);
  }

  /** Returns the number of bytes written. */
  private int writePage(PartitionFile file, List<ChangePage.Entry> entries) {
    try {
      byte[] bytes = EventFile.encodeEntries(entries, isCompressed);
      file.digest.update(bytes);
      file.blockChecksums.write(bytes);
      file.output.write(bytes);
      return bytes.length;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void awaitPages(int maxPendingCount) throws IOException {
    try {
      while (pendingPages.size() > maxPendingCount) {
        byteCount += pendingPages.element().join();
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

  /** Returns the size of the event files, once they have every entry. */
  long awaitByteCount() throws IOException {
    awaitPages(0);
    return byteCount;
  }

  /** Returns the value of {@link IncrementManifest#uncompressedSizes}. */
  List<Long> getUncompressedSizes() {
    return isCompressed ? files.stream().map(file -> file.uncompressedSize).toList() : List.of();
  }

  /** Makes the increment durable, and then visible. */
  Increment commit(IncrementManifest manifest) throws IOException {
    awaitPages(0);
    Checksums checksums = new Checksums();
    Map<String, CheckRecord.FileState> states = new HashMap<>();
    for (PartitionFile file : files) {
      file.output.close();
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
      file.output.close();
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
