package io.lineal.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;

/** One finished run of a backup: a directory with a file of events for each partition. */
public record Increment(Path directory, IncrementManifest manifest) {
  private static final int POSITION_DIGEST_BYTES = 16;

  interface FileVisitor {
    void visitFile(Path file) throws IOException;
  }

  static Increment read(Path directory) throws IOException {
    if (Files.notExists(directory)) {
      throw new DamagedBackupException(directory + " is missing");
    }
    Path manifestFile = directory.resolve(IncrementManifest.FILE_NAME);
    Checksums.read(directory).verifyFile(manifestFile);
    return new Increment(directory, IncrementManifest.read(manifestFile));
  }

  Path getEventFile(int partition) {
    return directory.resolve(
        EventFile.formatName(partition, manifest.isCompressed(), manifest.masterKey() != null));
  }

  /** Returns the size of the partition's events before compression. */
  long readEventBytes(int partition) throws IOException {
    return manifest.isCompressed()
        ? manifest.uncompressedSizes().get(manifest.listPartitions().indexOf(partition))
        : Files.size(getEventFile(partition));
  }

  /**
   * Reads every byte that {@code increments} have of {@code partitions}, several files at a time.
   */
  static void verifyChecksums(List<Increment> increments, List<Integer> partitions)
      throws IOException {
    for (Increment increment : increments) {
      increment.visitEventFiles(partitions, Checksums.read(increment.directory)::verifyFile);
    }
  }

  /** Returns those of {@code partitions} that this increment has. */
  List<Integer> selectPartitions(List<Integer> partitions) {
    return partitions.stream().filter(Set.copyOf(manifest.listPartitions())::contains).toList();
  }

  /** Calls {@code visitor} from several threads. */
  void visitEventFiles(List<Integer> partitions, FileVisitor visitor) throws IOException {
    try {
      selectPartitions(partitions).parallelStream()
          .forEach(partition -> visitEventFile(visitor, partition));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Identifies the increment. Its number does not, because a deleted one's is used again. */
  String computePositionDigest() {
    byte[] digest = Checksums.createDigest().digest(manifest.endPosition().getBytes(UTF_8));
    return HexFormat.of().formatHex(digest, 0, POSITION_DIGEST_BYTES);
  }

  int getNumber() {
    return Integer.parseInt(directory.getFileName().toString());
  }

  private void visitEventFile(FileVisitor visitor, int partition) {
    try {
      visitor.visitFile(getEventFile(partition));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
