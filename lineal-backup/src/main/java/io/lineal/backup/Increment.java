package io.lineal.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** One finished run of a backup: a directory with a file of events for each partition. */
public record Increment(Path directory, IncrementManifest manifest) {
  private static final int POSITION_DIGEST_BYTES = 16;

  static Increment read(Path directory) throws IOException {
    if (Files.notExists(directory)) {
      throw new DamagedBackupException(directory + " is missing");
    }
    Path manifestFile = directory.resolve(IncrementManifest.FILE_NAME);
    Checksums.read(directory).verifyFile(manifestFile);
    return new Increment(directory, IncrementManifest.read(manifestFile));
  }

  static Path getEventFile(Path directory, int partition) {
    return directory.resolve(String.format(Locale.ROOT, "partition-%04d.events", partition));
  }

  /** Reads every byte of {@code increments}, several files at a time. */
  static void verifyChecksums(List<Increment> increments) throws IOException {
    for (Increment increment : increments) {
      Checksums checksums = Checksums.read(increment.directory);
      try {
        IntStream.range(0, increment.manifest.partitionCount())
            .parallel()
            .forEach(partition -> increment.verifyEventFile(checksums, partition));
      } catch (UncheckedIOException e) {
        throw e.getCause();
      }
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

  private void verifyEventFile(Checksums checksums, int partition) {
    try {
      checksums.verifyFile(getEventFile(directory, partition));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
