package io.lineal.store;

import static io.lineal.store.TestRecords.createRecord;
import static io.lineal.store.TestRecords.createTaggedKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages the files of a checkpointed store, which must report that instead of answering. */
final class CorruptionTest {
  private static final int RECORD_COUNT = 1000;

  private final Path dataDirectory;
  private final StoreFixture fixture;

  CorruptionTest(@TempDir Path dataDirectory) throws IOException {
    this.dataDirectory = dataDirectory;
    try (StoreFixture original = new StoreFixture(dataDirectory, 64 << 20)) {
      BlockingStore store = original.open();
      for (int index = 0; index < RECORD_COUNT; index++) {
        Key key = createTaggedKey(index);
        store.put(key, createRecord(key, 1, 2000));
      }
      store.flush();
      store.saveMetadata(new byte[] {1});
    }
    fixture = new StoreFixture(dataDirectory, 64 << 20);
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"*.sst", "state", "MANIFEST-*", "CURRENT"})
  void flippedBitIsReported(String filePattern) throws IOException {
    Path file = findFile(filePattern);
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);

    assertCorruptionIsReportedAndRepairable();
  }

  @ParameterizedTest
  @ValueSource(strings = {"*.sst", "state", "MANIFEST-*", "CURRENT"})
  void truncatedFileIsReported(String filePattern) throws IOException {
    Path file = findFile(filePattern);
    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(bytes, bytes.length - 3));

    assertCorruptionIsReportedAndRepairable();
  }

  @ParameterizedTest
  @ValueSource(strings = {"*.sst", "state", "MANIFEST-*", "CURRENT"})
  void missingFileIsReported(String filePattern) throws IOException {
    Files.delete(findFile(filePattern));

    assertCorruptionIsReportedAndRepairable();
  }

  @Test
  void unknownFormatVersionIsRefusedButIsNotCorruption() throws IOException {
    byte[] state = Files.readAllBytes(findFile("state"));
    Bytes.putInt(state, 4, 2);
    CRC32C checksum = new CRC32C();
    checksum.update(state, 4, state.length - 4);
    Bytes.putInt(state, 0, (int) checksum.getValue());
    Files.write(findFile("state"), state);

    assertThatThrownBy(fixture::open)
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("format version 2; expected 1");
  }

  @Test
  void failedWriteIsReportedAndCancelsLaterMetadata() throws IOException {
    BlockingStore store = fixture.open();
    fixture.waitUntilFullyCached();
    Path obstacle = dataDirectory.resolve("partition-0/state.tmp");
    Files.createDirectory(obstacle);

    assertThatThrownBy(() -> store.saveMetadata(new byte[] {2}))
        .hasCauseInstanceOf(IOException.class);
    Files.delete(obstacle);
    store.store().saveMetadata(new byte[] {3}, () -> {});

    assertThat(fixture.open().store().getInitialMetadata()).containsExactly(1);
  }

  private void assertCorruptionIsReportedAndRepairable() throws IOException {
    assertThatThrownBy(() -> fixture.open().scanAll(1 << 20, (_, _) -> true))
        .satisfiesAnyOf(
            onOpen -> assertThat(onOpen).isInstanceOf(CorruptStoreException.class),
            onRead -> assertThat(onRead).hasCauseInstanceOf(CorruptStoreException.class));

    fixture.closeStore();
    fixture.engine.destroy(0);
    BlockingStore store = fixture.open();
    assertThat(store.store().getInitialMetadata()).isNull();
    assertThat(store.get(createTaggedKey(0))).isNull();
  }

  private Path findFile(String pattern) throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(dataDirectory.resolve("partition-0"), pattern)) {
      return files.iterator().next();
    }
  }
}
