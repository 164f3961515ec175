package io.lineal.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;

/** One finished run of a backup: a directory with a file of events for each partition. */
public record Increment(Path directory, Manifest manifest) {
  static Increment read(Path directory) throws IOException {
    Path manifestFile = directory.resolve(Manifest.FILE_NAME);
    Checksums.read(directory).verifyFile(manifestFile);
    return new Increment(directory, Manifest.read(manifestFile));
  }

  static Path getEventFile(Path directory, int partition) {
    return directory.resolve(String.format(Locale.ROOT, "partition-%04d.events", partition));
  }

  void verifyChecksums() throws IOException {
    Checksums checksums = Checksums.read(directory);
    for (int partition = 0; partition < manifest.partitionCount(); partition++) {
      checksums.verifyFile(getEventFile(directory, partition));
    }
  }
}
