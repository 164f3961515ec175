package io.lineal.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SecurityDirectoryTest {
  /** Only root can give a file to another user, so other users test the mode alone. */
  @Test
  void replacedFileKeepsItsOwnerGroupAndMode(@TempDir Path directory) throws IOException {
    Path file = new SecurityDirectory(directory).getIdentityFile();
    SecurityDirectory.writeSecret(file, "old");
    Files.setAttribute(file, "unix:mode", 0640);
    if (Files.getAttribute(file, "unix:uid").equals(0)) {
      Files.setAttribute(file, "unix:uid", 1);
      Files.setAttribute(file, "unix:gid", 2);
    }
    Map<String, Object> expected = Files.readAttributes(file, "unix:uid,gid,mode");

    SecurityDirectory.writeSecret(file, "new");

    assertThat(file).hasContent("new");
    assertThat(Files.readAttributes(file, "unix:uid,gid,mode")).isEqualTo(expected);
  }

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
