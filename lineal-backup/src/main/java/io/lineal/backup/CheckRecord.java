package io.lineal.backup;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.lineal.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The state in which the event files of an increment last matched {@code SHA256SUMS}. It is only a
 * cache: without it, the files are read again.
 *
 * @param checksumsDigest see {@link Checksums#computeDigest}
 * @param files the event files by name
 */
record CheckRecord(String checksumsDigest, Map<String, FileState> files) {
  static final String DIRECTORY_NAME = "checks";

  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** Every change through the file system changes {@code attributes}, which have the ctime. */
  record FileState(String attributes, List<Long> blockChecksums) {}

  CheckRecord {
    files = Map.copyOf(files);
  }

  static String readAttributes(Path file) throws IOException {
    try {
      return new TreeMap<>(Files.readAttributes(file, "unix:size,lastModifiedTime,ctime"))
          .toString();
    } catch (IOException e) {
      throw Checksums.describeReadFailure(file, e);
    }
  }

  static Optional<CheckRecord> read(Path incrementDirectory) {
    try {
      return Optional.ofNullable(
          MAPPER.readValue(getFile(incrementDirectory).toFile(), CheckRecord.class));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  static void delete(Path incrementDirectory) throws IOException {
    if (Files.deleteIfExists(getFile(incrementDirectory))) {
      DurableFiles.sync(incrementDirectory.resolveSibling(DIRECTORY_NAME));
    }
  }

  void write(Path incrementDirectory) throws IOException {
    DurableFiles.createDirectories(incrementDirectory.resolveSibling(DIRECTORY_NAME));
    DurableFiles.write(getFile(incrementDirectory), MAPPER.writeValueAsBytes(this));
  }

  private static Path getFile(Path incrementDirectory) {
    return incrementDirectory
        .resolveSibling(DIRECTORY_NAME)
        .resolve(incrementDirectory.getFileName() + ".json");
  }
}
