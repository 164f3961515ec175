package io.lineal.backup;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.feed.FeedCursor;
import io.lineal.core.format.SequenceVector;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class UsedGenerationsTest {
  private static final long ORIGINAL_CLUSTER = 10;
  private static final long TARGET_CLUSTER = 99;

  @TempDir private Path root;

  @Test
  void countsTheRestoresOfBackupsOfRestoredClusters() throws IOException {
    Path first = writeBackup("backups/week-01", ORIGINAL_CLUSTER, 0);
    writeNote(writeBackup("backups/week-02", ORIGINAL_CLUSTER, 0), 1, /* clusterId= */ 11);
    writeNote(writeBackup("backups/week-03", /* clusterId= */ 11, 1), 2, /* clusterId= */ 12);
    writeNote(writeBackup("backups/unrelated", /* clusterId= */ 20, 0), 7, /* clusterId= */ 21);

    assertThatThrownBy(() -> checkUnused(first, 2))
        .hasMessageContainingAll("week-03", "restore.generation=3");
    assertThatCode(() -> checkUnused(first, 3)).doesNotThrowAnyException();
  }

  @Test
  void countsTheRestoresOfTheDirectoryThatLinksLeadTo() throws IOException {
    Path original = writeBackup("backups/week-01", ORIGINAL_CLUSTER, 0);
    writeNote(original, 1, /* clusterId= */ 11);
    Path links = Files.createDirectories(root.resolve("home/links"));
    Files.createSymbolicLink(links.resolve("000001"), original.resolve("000001"));

    assertThatThrownBy(() -> checkUnused(links, 1)).hasMessageContaining("restore.generation=2");
  }

  @Test
  void countsANeighborWhoseNoteIsUnreadable() throws IOException {
    Path backup = writeBackup("backups/week-01", ORIGINAL_CLUSTER, 0);
    Path neighbor = writeBackup("backups/week-02", ORIGINAL_CLUSTER, 0);
    Files.createDirectory(new BackupDirectory(neighbor).getRestoreFile(1));

    assertThatThrownBy(() -> checkUnused(backup, 1)).hasMessageContaining("restore.generation=2");
  }

  @Test
  @ExpectedToFail(
      value = "Bug 58: a restore cannot know of one from a directory elsewhere",
      withExceptions = AssertionError.class)
  void countsTheRestoresOfADirectoryElsewhere() throws IOException {
    writeNote(writeBackup("disk-1/week-02", ORIGINAL_CLUSTER, 0), 1, /* clusterId= */ 11);
    Path backup = writeBackup("disk-2/week-01", ORIGINAL_CLUSTER, 0);

    assertThatThrownBy(() -> checkUnused(backup, 1)).hasMessageContaining("restore.generation=2");
  }

  private static void checkUnused(Path backup, int generation) throws IOException {
    Path file = new BackupDirectory(backup).getRestoreFile(generation);
    UsedGenerations.checkUnused(
        RestorePoint.select(backup, null), new RestoreNote(file, generation, TARGET_CLUSTER));
  }

  private static void writeNote(Path backup, int generation, long clusterId) throws IOException {
    RestoreNote note =
        new RestoreNote(
            new BackupDirectory(backup).getRestoreFile(generation), generation, clusterId);
    note.recordNextPass(RestorePoint.select(backup, null));
    note.recordEnd();
  }

  private Path writeBackup(String name, long clusterId, int generation) throws IOException {
    Path backup = Files.createDirectories(root.resolve(name));
    try (IncrementWriter writer =
        new IncrementWriter(
            new BackupDirectory(backup).getIncrementDirectory(1),
            List.of(0),
            /* isCompressed= */ false,
            /* masterKey= */ null)) {
      writer.commit(
          new IncrementManifest(
              IncrementManifest.FORMAT_VERSION,
              generation,
              List.of("west"),
              1,
              "",
              encodePosition(clusterId),
              0,
              0,
              0,
              0,
              0,
              0,
              List.of(),
              List.of(),
              /* part= */ null,
              /* masterKey= */ null));
    }
    return backup;
  }

  /** Returns the feed position of a cluster of one partition that has no writes. */
  private static String encodePosition(long clusterId) {
    byte[] cursor = new FeedCursor(clusterId, new SequenceVector(), null).encode();
    ByteBuffer position = ByteBuffer.allocate(1 + Short.BYTES + cursor.length + Integer.BYTES);
    position.put((byte) 2).putShort((short) cursor.length).put(cursor);
    CRC32C checksum = new CRC32C();
    checksum.update(position.array(), 0, position.position());
    return Base64.getUrlEncoder()
        .encodeToString(position.putInt((int) checksum.getValue()).array());
  }
}
