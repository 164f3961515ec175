package io.lineal.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
}
