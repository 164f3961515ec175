package io.lineal.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.lineal.client.RefusedException;
import io.lineal.protocol.ScanPosition;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BulkExporterTest {
  private final InMemoryClient client = new InMemoryClient();
  @TempDir private Path directory;

  @Test
  void resumedExportEqualsUninterruptedExport() throws IOException {
    for (int index = 0; index < 30; index++) {
      client.replace("user:" + index, Map.of("photo", "x".repeat(1_000_000)));
    }
    ByteArrayOutputStream expected = new ByteArrayOutputStream();
    createExporter("photo").exportToStream(expected);
    Path file = directory.resolve("users.csv");

    client.refuseScansAfter(7);
    assertThatThrownBy(() -> createExporter("photo").exportToFile(file, false))
        .isInstanceOf(RefusedException.class);
    assertThat(file).doesNotExist();
    client.refuseScansAfter(5);
    assertThatThrownBy(() -> createExporter("name").exportToFile(file, true))
        .hasMessageContaining("list of fields");

    // The checkpoint follows page 5 of 9, so starting over would be refused again.
    client.refuseScansAfter(5);
    assertThat(createExporter("photo").exportToFile(file, true)).isEqualTo(30);
    assertThat(Arrays.mismatch(Files.readAllBytes(file), expected.toByteArray())).isEqualTo(-1);
    assertThat(directory.toFile().list()).containsExactly("users.csv");
  }

  @Test
  void resumeCompletesACsvExportWithoutAnExpiryColumn() throws IOException {
    client.replace("user", Map.of("name", "Ada"));
    ByteArrayOutputStream expected = new ByteArrayOutputStream();
    createExporter("name").exportToStream(expected);
    Path file = directory.resolve("users.csv");
    byte[] header = "key,master_site,lineal_encoding,name\n".getBytes(UTF_8);
    Files.write(directory.resolve("users.csv.partial"), header);
    new ObjectMapper()
        .writeValue(
            directory.resolve("users.csv.checkpoint").toFile(),
            new BulkExporter.Checkpoint(
                2,
                client.awaitClusterId(),
                header,
                false,
                header.length,
                0,
                ScanPosition.atSlot(0)));

    assertThatThrownBy(() -> createExporter("photo").exportToFile(file, true))
        .hasMessageContaining("list of fields");
    assertThat(createExporter("name").exportToFile(file, true)).isOne();

    assertThat(file).hasBinaryContent(expected.toByteArray());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesSecondExportToAFileThatIsBeingWritten(boolean resume) throws IOException {
    client.replace("user", Map.of("name", "Ada"));
    Path file = directory.resolve("users.csv");
    BulkExporter first =
        new BulkExporter(
            client,
            new CsvFormatter(List.of("name"), ','),
            false,
            _ ->
                assertThatThrownBy(() -> createExporter("name").exportToFile(file, resume))
                    .hasMessageContaining("another export"));

    assertThat(first.exportToFile(file, false)).isOne();

    assertThat(file).content().contains("Ada");
    assertThat(directory.toFile().list()).containsExactly("users.csv");
  }

  @Test
  void failsIfFieldsBecomeExcludedDuringTheExport() {
    client.replace("user", Map.of("name", "Ada"));
    Path file = directory.resolve("users.jsonl");
    BulkExporter exporter =
        new BulkExporter(client, new JsonLinesFormatter(), false, _ -> client.setRestricted(true));

    assertThatThrownBy(() -> exporter.exportToFile(file, false))
        .hasMessageContaining("has excluded fields");
    assertThat(file).doesNotExist();
  }

  @Test
  void partialExportResumesOnlyAsPartial() throws IOException {
    client.replace("user", Map.of("name", "Ada"));
    Path file = directory.resolve("users.csv");
    BulkExporter partial =
        new BulkExporter(client, new CsvFormatter(List.of("name"), ','), true, _ -> {});
    client.refuseScansAfter(1);
    assertThatThrownBy(() -> partial.exportToFile(file, false))
        .isInstanceOf(RefusedException.class);

    client.refuseScansAfter(Long.MAX_VALUE);
    assertThatThrownBy(() -> createExporter("name").exportToFile(file, true))
        .hasMessageContaining("needs --partial");
    assertThat(partial.exportToFile(file, true)).isEqualTo(1);
  }

  @Test
  void syncsTheDirectoryAfterEachChangeOfItsEntries(@TempDir Path recordingDirectory)
      throws IOException {
    client.replace("user", Map.of("name", "Ada"));
    Path recordingFile = recordingDirectory.resolve("syncs.jfr");

    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      createExporter("name").exportToFile(directory.resolve("users.csv"), false);
      recording.dump(recordingFile);
    }

    // The old checkpoint is deleted; the partial file, the checkpoint and the result are renamed.
    assertThat(
            RecordingFile.readAllEvents(recordingFile).stream()
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .map(event -> String.valueOf(event.getString("path")))
                .filter(path -> path.startsWith(directory.toString()))
                .map(path -> path.equals(directory.toString()) ? "directory" : "file"))
        .containsSubsequence(
            "directory", "file", "directory", "file", "directory", "file", "directory");
  }

  private BulkExporter createExporter(String fieldName) {
    return new BulkExporter(client, new CsvFormatter(List.of(fieldName), ','), false, _ -> {});
  }
}
