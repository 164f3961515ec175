package io.lineal.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
  @Test
  void replacesAFileAndTheTemporaryFileOfAnInterruptedWrite(@TempDir Path root) throws IOException {
    Path directory = root.resolve("parent/child");
    DurableFiles.createDirectories(directory);
    Path file = Files.writeString(directory.resolve("state"), "old");
    Path temporaryFile = Files.writeString(directory.resolve("state.tmp"), "interrupted");

    DurableFiles.writeString(file, "new");

    assertThat(file).hasContent("new");
    assertThat(temporaryFile).doesNotExist();
  }

  @Test
  void syncsTheParentsOfDirectoriesThatAKilledProcessCreated(@TempDir Path root)
      throws IOException {
    Path directory = Files.createDirectories(root.toRealPath().resolve("parent/child"));
    Path recordingFile = root.resolve("syncs.jfr");

    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      DurableFiles.createDirectories(directory);
      recording.dump(recordingFile);
    }

    assertThat(RecordingFile.readAllEvents(recordingFile))
        .map(event -> Path.of(event.getString("path")))
        .contains(root.toRealPath(), root.toRealPath().resolve("parent"));
  }
}
