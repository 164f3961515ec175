package io.lineal.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StartRegistryTest {
  @TempDir Path directory;

  private StartRegistry openRegistry(String directoryName, String queueNodeId) throws IOException {
    Path path = Files.createDirectories(directory.resolve(directoryName));
    return new StartRegistry(path, queueNodeId, new DiskRegistry(path, queueNodeId));
  }

  private boolean tryStart(String directoryName) throws IOException {
    return openRegistry("peer", "b")
        .tryAcceptClaim(openRegistry(directoryName, "a").createOwnClaim());
  }

  @Test
  void acceptsADiskHoweverManyOfItsStartsThePeerHasMissed() throws IOException {
    for (int missedCount : List.of(0, 1, 70)) {
      assertThat(tryStart("original")).isTrue();
      for (int index = 0; index < missedCount; index++) {
        openRegistry("original", "a").createOwnClaim();
      }
    }

    assertThat(tryStart("original")).isTrue();
  }

  @Test
  void rejectsEveryStartOfTheSecondCloneUntilItHasANewDiskId() throws IOException {
    assertThat(tryStart("original")).isTrue();
    TestFiles.copy(directory.resolve("original"), directory.resolve("clone"));
    assertThat(tryStart("clone")).isTrue();

    assertThat(tryStart("original")).isFalse();
    assertThat(tryStart("original")).isFalse();

    new DiskRegistry(directory.resolve("original"), "a").renewOwnId(0);
    assertThat(tryStart("original")).isTrue();
    assertThat(tryStart("clone")).isFalse();
  }

  @Test
  void keepsAnUnreadableFileUntilItIsToldToReplaceIt() throws IOException {
    Path file = Files.createDirectories(directory.resolve("peer")).resolve("starts");
    Files.createSymbolicLink(file, directory);
    StartRegistry registry = openRegistry("peer", "b");

    assertThat(registry.tryAcceptClaim(new StartClaim("a", 0, List.of(1L)))).isTrue();
    assertThat(registry.isUnreadable()).isTrue();
    assertThat(file).isSymbolicLink();
    registry.replaceIfLost();

    assertThat(openRegistry("peer", "b").getPeerStartIds()).containsEntry("a", 1L);
  }
}
