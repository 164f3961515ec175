package io.lineal.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SecurityDirectoryTest {
  @Test
  void replacedFileAndItsNewDirectoryAreSynced(@TempDir Path directory) throws IOException {
    Path root = directory.toRealPath();
    Path events = root.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      SecurityDirectory.writeSecret(new SecurityDirectory(root).getNodeFile("west-1"), "key");
      recording.dump(events);
    }

    assertThat(RecordingFile.readAllEvents(events))
        .map(event -> Path.of(event.getString("path")))
        .contains(root, root.resolve("nodes"));
  }
}
