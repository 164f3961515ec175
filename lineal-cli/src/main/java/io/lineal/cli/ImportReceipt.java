package io.lineal.cli;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.lineal.admin.Json;
import io.lineal.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A hidden file beside an imported one, which says when its contents were first imported into one
 * cluster. The cluster cannot tell a purged key from a new one, so only this file can stop a late
 * repeat from reviving deleted records.
 */
final class ImportReceipt {
  private static final int FORMAT_VERSION = 1;

  private final Path path;
  private final boolean isRepeat;
  private Contents contents;

  /**
   * The JSON form of a receipt.
   *
   * @param rowCount null until one run has processed every row
   */
  record Contents(
      int formatVersion,
      String sha256,
      String keyColumn,
      long startEpochMillis,
      @Nullable Long rowCount) {}

  private ImportReceipt(Path path, boolean isRepeat, Contents contents) {
    this.path = path;
    this.isRepeat = isRepeat;
    this.contents = contents;
  }

  /**
   * Returns the receipt for the current contents of {@code file}, or a new one that starts now.
   * Returns null for a pipe, or a file without a directory.
   */
  static @Nullable ImportReceipt read(Path file, String keyColumn, long clusterId)
      throws IOException {
    if (!Files.isRegularFile(file)) {
      return null;
    }
    Path realFile;
    try {
      realFile = file.toRealPath();
    } catch (NoSuchFileException _) {
      return null; // The file is open, but unlinked, as for a shell's here-document.
    }
    Path path =
        realFile.resolveSibling(
            String.format(Locale.ROOT, ".%s.import-%016x", realFile.getFileName(), clusterId));
    String sha256 = MoreFiles.asByteSource(realFile).hash(Hashing.sha256()).toString();
    Contents earlier = Files.exists(path) ? readContents(path) : null;
    if (earlier == null || !sha256.equals(earlier.sha256())) {
      return new ImportReceipt(
          path,
          /* isRepeat= */ false,
          new Contents(FORMAT_VERSION, sha256, keyColumn, System.currentTimeMillis(), null));
    }
    Long rowCount = keyColumn.equalsIgnoreCase(earlier.keyColumn()) ? earlier.rowCount() : null;
    return new ImportReceipt(
        path,
        /* isRepeat= */ true,
        new Contents(FORMAT_VERSION, sha256, keyColumn, earlier.startEpochMillis(), rowCount));
  }

  private static Contents readContents(Path path) throws IOException {
    try {
      return Json.parse(Files.readAllBytes(path), Contents.class);
    } catch (IOException e) {
      throw new IOException(
          "cannot read %s, the receipt of an earlier import: %s".formatted(path, e.getMessage()),
          e);
    }
  }

  /** Returns true if a key that was deleted after an earlier import may have been purged by now. */
  boolean isLateRepeat(Duration tombstoneRetention) {
    return isRepeat && getStartTime().plus(tombstoneRetention).isBefore(Instant.now());
  }

  /** Returns the number of rows, if an earlier run has processed all of them. */
  OptionalLong getRowCount() {
    Long rowCount = contents.rowCount();
    return rowCount == null ? OptionalLong.empty() : OptionalLong.of(rowCount);
  }

  String getSha256() {
    return contents.sha256();
  }

  String describeAge() {
    return "its first import started at %s, longer ago than storage.tombstone_retention, so it could revive keys that were deleted and purged since; to import it anyway, delete %s"
        .formatted(getStartTime(), path);
  }

  void setRowCount(long rowCount) {
    contents =
        new Contents(
            FORMAT_VERSION,
            contents.sha256(),
            contents.keyColumn(),
            contents.startEpochMillis(),
            rowCount);
  }

  void write() throws IOException {
    DurableFiles.writeString(path, Json.format(contents) + "\n");
  }

  private Instant getStartTime() {
    return Instant.ofEpochMilli(contents.startEpochMillis());
  }
}
