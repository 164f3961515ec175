package io.lineal.backup;

import static io.lineal.protocol.ChangePage.Kind.DELTA;
import static io.lineal.protocol.ChangePage.Kind.IMAGE;
import static io.lineal.protocol.ChangePage.Kind.SNAPSHOT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.lineal.client.VersionedRecord;
import io.lineal.protocol.ChangePage.Entry;
import io.lineal.protocol.ChangePage.Kind;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.SiteNames;
import io.lineal.transfer.load.ClusterCursors;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestorePointTest {
  private static final int PARTITION_COUNT = 10;
  private static final long BUCKET_BYTES = 40;

  @TempDir private Path root;
  @TempDir private Path temporaryDirectory;
  private List<String> siteNames = List.of("west");
  private boolean hasEndTime = true;
  private boolean isCompressed;

  /** Covers the times 100 to 300, and, after a skip, 400 to 500. */
  @BeforeEach
  void writeBackup() throws IOException {
    writeIncrement(
        1, 100, 200, createEntry(SNAPSHOT, "a", 5, 100, "x"), createEntry(DELTA, "a", 6, 150, "y"));
    writeIncrement(
        2,
        200,
        300,
        createEntry(IMAGE, "b", 1, 210, "x"),
        createEntry(IMAGE, "a", 7, 250, null),
        createEntry(IMAGE, "a", 8, 240, "z"));
    writeIncrement(
        3, 400, 500, createEntry(SNAPSHOT, "b", 9, 400, "z"), createEntry(IMAGE, "c", 1, 600, "x"));
  }

  @Test
  void hasEachRecordAsOfTheTime() throws IOException {
    assertThat(readRecords(149L)).isEqualTo(Map.of("a", "5 [x]"));
    assertThat(readRecords(150L)).isEqualTo(Map.of("a", "6 [x, y]"));
    assertThat(readRecords(300L)).isEqualTo(Map.of("a", "8 [z]", "b", "1 [x]"));
    assertThat(readRecords(400L)).isEqualTo(Map.of("a", "8 [z]", "b", "9 [z]"));
    assertThat(readRecords(null)).containsOnlyKeys("a", "b", "c");
    assertThat(temporaryDirectory).isEmptyDirectory();
  }

  @Test
  void onlyAnUpdateWithAnExpiryTimeRaisesTheFormat() throws IOException {
    writeIncrement(4, 500, 600, withExpiry(createEntry(IMAGE, "d", 1, 510, "x")));
    writeIncrement(5, 600, 700, withExpiry(createEntry(DELTA, "d", 2, 610, "y")));
    RestorePoint point = RestorePoint.select(root, null);
    Map<Key, VersionedRecord> records = new HashMap<>();

    point.readRecords(temporaryDirectory, record -> records.put(record.getKey(), record));

    assertThat(point.getIncrement(4).manifest().format()).isEqualTo(3);
    assertThat(point.getIncrement(5).manifest().format()).isEqualTo(4);
    assertThat(records.get(Key.of("d")))
        .isNotNull()
        .extracting(VersionedRecord::getVersion, VersionedRecord::getExpiryTime)
        .containsExactly(2L, Instant.ofEpochMilli(9000));
  }

  @Test
  void compressedIncrementContinuesUncompressedOnes() throws IOException {
    isCompressed = true;
    writeIncrement(
        4, 500, 700, createEntry(DELTA, "c", 2, 650, "y"), createEntry(DELTA, "c", 3, 660, "z"));

    assertThat(readRecords(null)).containsEntry("c", "3 [x, y, z]").hasSize(3);
    assertThat(root.resolve("000004/partition-0009.events.zst")).isNotEmptyFile();
    assertThat(RestorePoint.select(root, null).getManifest().format()).isEqualTo(4);
  }

  /** Release 0.2.1 refuses an unknown property. */
  @Test
  void uncompressedManifestHasOnlyThePropertiesOfFormat3() throws IOException {
    assertThat(
            new ObjectMapper().readTree(root.resolve("000001/manifest.json").toFile()).fieldNames())
        .toIterable()
        .containsExactly(
            "format",
            "generation",
            "site_names",
            "partition_count",
            "start_position",
            "end_position",
            "restorable_from_millis",
            "restorable_until_millis",
            "end_millis",
            "event_count",
            "byte_count",
            "skipped_partition_count",
            "missing_sites");
  }

  private static Entry withExpiry(Entry entry) {
    byte[] record = RecordFormat.withExpiry(entry.record(), 9000);
    return new Entry(entry.kind(), entry.key(), entry.timeMillis(), record);
  }

  @Test
  void omitsVersionsAfterAnOmittedOneWhateverTheirTime() throws IOException {
    assertThat(readRecords(245L)).containsEntry("a", "6 [x, y]");
  }

  @ParameterizedTest
  @ValueSource(longs = {99, 301, 399, 501})
  void refusesTimeThatItDoesNotCover(long millis) {
    assertThatThrownBy(() -> readRecords(millis))
        .hasMessageEndingWith(
            "it covers %s to %s, %s to %s",
            Instant.ofEpochMilli(100),
            Instant.ofEpochMilli(300),
            Instant.ofEpochMilli(400),
            Instant.ofEpochMilli(500));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"000002/partition-0007.events", "000002/manifest.json", "000002/SHA256SUMS"})
  void detectsChangedBit(String name) throws IOException {
    byte[] content = Files.readAllBytes(root.resolve(name));
    content[content.length / 2] ^= 1;
    Files.write(root.resolve(name), content);

    assertThatThrownBy(() -> readRecords(null)).hasMessageContaining("does not match its checksum");
  }

  /** Reading a directory fails with an I/O error, as reading a bad sector does. */
  @ParameterizedTest
  @ValueSource(
      strings = {"000002/partition-0007.events", "000002/manifest.json", "000002/SHA256SUMS"})
  void reportsUnreadableFileAsDamage(String name) throws IOException {
    Files.delete(root.resolve(name));
    Files.createDirectory(root.resolve(name));

    assertThatThrownBy(() -> readRecords(null))
        .isInstanceOf(DamagedBackupException.class)
        .hasMessageContaining(name + " cannot be read");
  }

  @Test
  void refusesTimeBeforeAWriteOfAnAppliedIncrementOfFormat2() throws IOException {
    hasEndTime = false;
    writeIncrement(4, 500, 650, createEntry(IMAGE, "c", 2, 800, "x"));
    writeIncrement(5, 650, 900);

    assertThatThrownBy(() -> RestorePoint.select(root, Instant.ofEpochMilli(799)).skipIncrements(4))
        .hasMessageContaining("already has increment 4");
    assertThat(RestorePoint.select(root, Instant.ofEpochMilli(800)).skipIncrements(4).isEmpty())
        .isFalse();
  }

  @Test
  void noteThatFindsTheDiskFullDoesNotUseUpTheGeneration() throws IOException {
    BackupDirectory directory = new BackupDirectory(root);
    Path file = directory.getRestoreFile(1);
    Files.createSymbolicLink(Path.of(file + ".tmp"), Path.of("/dev/full"));
    RestoreNote note = new RestoreNote(file, 1, /* clusterId= */ 1);

    assertThatThrownBy(
            () ->
                note.recordClosing(RestorePoint.select(root, null), new ClusterCursors(List.of())))
        .isInstanceOf(IOException.class);

    assertThat(directory.listRestoredGenerations()).isEmpty();
  }

  @Test
  void namesASiteThatWasRemovedWithinTheChain() throws IOException {
    siteNames = List.of(SiteNames.NONE, "east");
    writeIncrement(4, 500, 700);

    assertThat(RestorePoint.select(root, Instant.ofEpochMilli(600)).listSiteNames())
        .startsWith("west", "east");
  }

  @Test
  void detectsMissingOrForeignIncrement() throws IOException {
    Files.move(root.resolve("000002"), root.resolve("moved"));
    assertThatThrownBy(() -> readRecords(null)).hasMessageContaining("000002 is missing");

    Files.move(root.resolve("000003"), root.resolve("000002"));
    assertThatThrownBy(() -> readRecords(null)).hasMessageContaining("000002 does not continue");
  }

  @Test
  void ignoresAndReplacesInterruptedIncrement() throws IOException {
    Path partial = Files.createDirectory(root.resolve(BackupDirectory.PARTIAL_NAME));
    Files.writeString(partial.resolve("partition-0000.events"), "torn");
    assertThat(readRecords(null)).hasSize(3);

    writeIncrement(4, 500, 700, createEntry(IMAGE, "c", 2, 650, null));

    assertThat(readRecords(null)).containsEntry("c", "2 []");
    assertThat(partial).doesNotExist();
  }

  @Test
  void fullIncrementReplacesTheEarlierOnesOnlyForItsOwnTimes() throws IOException {
    writeIncrement(4, "", 700, 800, createEntry(SNAPSHOT, "a", 8, 700, "z"));
    writeIncrement(5, 800, 900, createEntry(IMAGE, "d", 1, 850, "x"));

    assertThat(readRecords(500L)).containsOnlyKeys("a", "b");
    assertThat(readRecords(700L)).containsOnlyKeys("a");
    assertThat(readRecords(null)).containsOnlyKeys("a", "d");
  }

  @Test
  void laterFullIncrementNeedsNoEarlierOne() throws IOException {
    writeIncrement(4, "", 700, 800, createEntry(SNAPSHOT, "a", 8, 700, "z"));
    Files.delete(root.resolve("000001/manifest.json"));

    assertThat(readRecords(null)).containsOnlyKeys("a");
    assertThat(readRecords(750L)).containsOnlyKeys("a");
    assertThatThrownBy(() -> readRecords(250L)).hasMessageContaining("manifest.json is missing");
  }

  @Test
  void includesWritesOfEarlierIncrementsThatAFastClockHasDated() throws IOException {
    writeIncrement(4, 9000, 9100, createEntry(IMAGE, "d", 1, 9050, "x"));
    writeIncrement(5, 710, 700);
    writeIncrement(6, 710, 800, createEntry(IMAGE, "e", 1, 790, "x"));

    assertThat(readRecords(750L)).containsOnlyKeys("a", "b", "c", "d");
  }

  @Test
  void refusesTimeThatTheClocksShowedTwice() throws IOException {
    writeIncrement(4, 150, 140);
    writeIncrement(5, 150, 900);

    assertThatThrownBy(() -> readRecords(250L)).hasMessageContaining("increments [2, 5]");
    assertThat(RestorePoint.select(root, Instant.ofEpochMilli(250), 2).getManifest().endPosition())
        .isEqualTo("pp");
  }

  @Test
  void readsManifestOfFormat2() throws IOException {
    Path file =
        Files.writeString(
            temporaryDirectory.resolve("manifest.json"),
            """
            {"format": 2, "generation": 0, "site_names": ["west"], "partition_count": 1,
             "start_position": "", "end_position": "p", "restorable_from_millis": 1,
             "restorable_until_millis": 2, "event_count": 3, "byte_count": 4,
             "skipped_partition_count": 0}
            """);

    assertThat(IncrementManifest.read(file))
        .isEqualTo(
            new IncrementManifest(
                2,
                0,
                List.of("west"),
                1,
                "",
                "p",
                1,
                2,
                0,
                3,
                4,
                0,
                List.of(),
                List.of(),
                /* part= */ null,
                /* masterKey= */ null));
  }

  /** Returns each key's version and field names. */
  private Map<String, String> readRecords(@Nullable Long millis) throws IOException {
    RestorePoint point =
        RestorePoint.select(root, millis == null ? null : Instant.ofEpochMilli(millis));
    point.verifyChecksums();
    Map<String, String> records = new HashMap<>();
    point.readRecords(
        temporaryDirectory,
        BUCKET_BYTES,
        record ->
            assertThat(
                    records.put(
                        record.getKey().toString(),
                        record.getVersion() + " " + record.toMap().keySet()))
                .isNull());
    return records;
  }

  private void writeIncrement(int number, long fromMillis, long untilMillis, Entry... entries)
      throws IOException {
    writeIncrement(number, "p".repeat(number - 1), fromMillis, untilMillis, entries);
  }

  private void writeIncrement(
      int number, String startPosition, long fromMillis, long untilMillis, Entry... entries)
      throws IOException {
    Path directory = new BackupDirectory(root).getIncrementDirectory(number);
    try (IncrementWriter writer =
        new IncrementWriter(
            directory,
            BackupPart.listPartitions(0, 1, PARTITION_COUNT),
            isCompressed,
            /* masterKey= */ null)) {
      for (Entry entry : entries) {
        writer.writeEntries(entry.key().getBytes()[0] % PARTITION_COUNT, List.of(entry));
      }
      writer.commit(
          new IncrementManifest(
              writer.getFormatVersion(),
              0,
              siteNames,
              PARTITION_COUNT,
              startPosition,
              "p".repeat(number),
              fromMillis,
              untilMillis,
              hasEndTime ? Math.max(fromMillis, untilMillis) + 1 : 0,
              writer.getEventCount(),
              writer.finishFiles(),
              0,
              List.of(),
              writer.getUncompressedSizes(),
              /* part= */ null,
              /* masterKey= */ null));
    }
  }

  /** A null {@code fieldName} makes a tombstone. */
  private static Entry createEntry(
      Kind kind, String key, long version, long timeMillis, @Nullable String fieldName) {
    byte[] fields =
        fieldName == null
            ? new byte[0]
            : new FieldsBuilder().set(fieldName.getBytes(UTF_8), new byte[1]).build();
    byte[] record = new byte[RecordFormat.HEADER_BYTES + fields.length];
    ByteBuffer.wrap(record).put(RecordFormat.HEADER_BYTES, fields);
    RecordFormat.setState(record, version, 0, fieldName != null);
    return new Entry(kind, Key.of(key), timeMillis, record);
  }
}
