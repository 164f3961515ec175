package io.lineal.backup;

import static io.lineal.backup.BlockChecksums.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.protocol.ChangePage;
import io.lineal.protocol.Key;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The chain has a full increment of three blocks, and an empty one. */
class ChainCheckerTest {
  private static final String FILE_NAME = "partition-0000.events";
  private static final String MISMATCH = FILE_NAME + " does not match its checksum";

  @TempDir private Path root;

  @BeforeEach
  void writeChain() throws IOException {
    writeIncrement(1, 2 * BLOCK_BYTES);
    writeIncrement(2, 0);
  }

  @Test
  void scrubReadsOnlyItsBudgetAndRotates() throws IOException {
    assertThat(List.of(scrubOneBlock(), scrubOneBlock(), scrubOneBlock(), scrubOneBlock()))
        .containsExactly((long) BLOCK_BYTES, (long) BLOCK_BYTES, 16L, (long) BLOCK_BYTES);
  }

  @Test
  void scrubReadsMoreThanTheLastIncrementHasAdded() throws IOException {
    writeIncrement(3, BLOCK_BYTES / 2);

    assertThat(scrubOneBlock()).isEqualTo(2L * BLOCK_BYTES);
  }

  @Test
  void findsChangedFileAtOnceEvenWithItsOldModificationTime() throws IOException {
    FileTime time = Files.getLastModifiedTime(getFile());
    flipLastBit();
    Files.setLastModifiedTime(getFile(), time);

    assertThatThrownBy(this::scrubOneBlock).hasMessageContaining(MISMATCH);
  }

  @Test
  void findsMissingEmptyFileAtOnce() throws IOException {
    Files.delete(root.resolve("000002").resolve(FILE_NAME));

    assertThatThrownBy(this::scrubOneBlock)
        .isInstanceOf(DamagedBackupException.class)
        .hasMessageContaining(FILE_NAME + " is missing");
  }

  @Test
  void findsChangedChecksumLineAtOnce() throws IOException {
    Path file = root.resolve("000001/SHA256SUMS");
    Files.writeString(file, "x" + Files.readString(file).substring(1));

    assertThatThrownBy(this::scrubOneBlock).hasMessageContaining(MISMATCH);
  }

  @Test
  void findsSilentDamageOnceTheScrubReachesItsBlock() throws IOException {
    damageSilently();
    scrubOneBlock();
    scrubOneBlock();

    assertThatThrownBy(this::scrubOneBlock).hasMessageContaining(MISMATCH);
  }

  @Test
  void fullCheckFindsSilentDamageAndLaterChecksStillReportIt() throws IOException {
    damageSilently();

    assertThatThrownBy(() -> createChecker().checkAllFiles()).hasMessageContaining(MISMATCH);
    assertThatThrownBy(this::scrubOneBlock).hasMessageContaining(MISMATCH);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "null", "{}", "{\"files\": 1"})
  void replacesDamagedRecord(String content) throws IOException {
    CheckRecord expected = CheckRecord.read(root.resolve("000001")).orElseThrow();
    Files.writeString(root.resolve("checks/000001.json"), content);
    Files.writeString(root.resolve("checks/next-block"), content);

    scrubOneBlock();

    assertThat(CheckRecord.read(root.resolve("000001"))).contains(expected);
  }

  /** Changes the last block, and makes the file's attributes look unchanged. */
  private void damageSilently() throws IOException {
    flipLastBit();
    CheckRecord record = CheckRecord.read(root.resolve("000001")).orElseThrow();
    String attributes = CheckRecord.readAttributes(getFile());
    Map<String, CheckRecord.FileState> states = new HashMap<>(record.files());
    states.replaceAll((_, state) -> new CheckRecord.FileState(attributes, state.blockChecksums()));
    new CheckRecord(record.checksumsDigest(), states).write(root.resolve("000001"));
  }

  private void flipLastBit() throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(getFile().toFile(), "rw")) {
      file.seek(file.length() - 1);
      file.write(1);
    }
  }

  private Path getFile() {
    return root.resolve("000001").resolve(FILE_NAME);
  }

  private long scrubOneBlock() throws IOException {
    return createChecker().checkChangedFilesAndScrub(/* minScrubBytes= */ 1);
  }

  private ChainChecker createChecker() throws IOException {
    BackupDirectory directory = new BackupDirectory(root);
    return new ChainChecker(directory.readChain(directory.findLastNumber()));
  }

  private void writeIncrement(int number, int recordBytes) throws IOException {
    Path directory = new BackupDirectory(root).getIncrementDirectory(number);
    try (IncrementWriter writer =
        new IncrementWriter(
            directory, List.of(0), /* isCompressed= */ false, /* masterKey= */ null)) {
      if (recordBytes > 0) {
        writer.writeEntries(
            0,
            List.of(
                new ChangePage.Entry(
                    ChangePage.Kind.IMAGE, Key.of("k"), 1, new byte[recordBytes])));
      }
      writer.commit(
          new IncrementManifest(
              3,
              0,
              List.of("west"),
              1,
              "p".repeat(number - 1),
              "p".repeat(number),
              1,
              2,
              3,
              writer.getEventCount(),
              writer.finishFiles(),
              0,
              List.of(),
              List.of(),
              /* part= */ null,
              /* masterKey= */ null));
    }
  }
}
