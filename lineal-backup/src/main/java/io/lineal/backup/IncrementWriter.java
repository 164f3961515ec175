package io.lineal.backup;

import io.lineal.files.DurableFiles;
import io.lineal.protocol.ChangePage;
import io.lineal.protocol.RecordFormat;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Writes an increment under a temporary name, so that an interrupted one is never restored. */
final class IncrementWriter implements Closeable {
  private final Path directory;
  private final Path partialDirectory;
  private final List<PartitionFile> files = new ArrayList<>();
  private long eventCount;
  private long byteCount;
  private boolean hasExpiringUpdate;

  private record PartitionFile(Path path, MessageDigest digest, EventFile.Writer writer) {}

  IncrementWriter(Path directory, int partitionCount) throws IOException {
    this.directory = directory;
    this.partialDirectory = directory.resolveSibling(BackupDirectory.PARTIAL_NAME);
    deletePartialDirectory();
    Files.createDirectory(
        partialDirectory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    for (int partition = 0; partition < partitionCount; partition++) {
      Path path = Increment.getEventFile(partialDirectory, partition);
      MessageDigest digest = Checksums.createDigest();
      files.add(
          new PartitionFile(
              path,
              digest,
              new EventFile.Writer(new DigestOutputStream(Files.newOutputStream(path), digest))));
    }
  }

  void writeEntries(int partition, List<ChangePage.Entry> entries) throws IOException {
    for (ChangePage.Entry entry : entries) {
      files.get(partition).writer().writeEntry(entry);
      eventCount++;
      hasExpiringUpdate |=
          entry.kind() == ChangePage.Kind.DELTA && RecordFormat.hasExpiry(entry.record(), 0);
      byteCount += EventFile.computeLength(entry);
    }
  }

  /** Returns the lowest version that has the events, so that a rollback can use the backup. */
  int getFormatVersion() {
    return hasExpiringUpdate
        ? IncrementManifest.FORMAT_VERSION
        : IncrementManifest.FORMAT_VERSION_WITHOUT_EXPIRING_UPDATES;
  }

  long getEventCount() {
    return eventCount;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Makes the increment durable, and then visible. */
  Increment commit(IncrementManifest manifest) throws IOException {
    Checksums checksums = new Checksums();
    for (PartitionFile file : files) {
      file.writer().close();
      DurableFiles.sync(file.path());
      checksums.addFile(file.path(), file.digest());
    }
    byte[] json = manifest.encode();
    MessageDigest digest = Checksums.createDigest();
    digest.update(json);
    Path manifestFile = Files.write(partialDirectory.resolve(IncrementManifest.FILE_NAME), json);
    checksums.addFile(manifestFile, digest);
    DurableFiles.sync(manifestFile);
    DurableFiles.sync(
        Files.write(partialDirectory.resolve(Checksums.FILE_NAME), checksums.encode()));
    DurableFiles.move(partialDirectory, directory);
    return new Increment(directory, manifest);
  }

  /** Discards the increment unless it was committed. */
  @Override
  public void close() throws IOException {
    deletePartialDirectory();
    for (PartitionFile file : files) {
      file.writer().close();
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
