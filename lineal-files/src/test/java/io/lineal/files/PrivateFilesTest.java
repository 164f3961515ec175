package io.lineal.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PrivateFilesTest {
  @TempDir Path root;

  @Test
  void restrictsAnExistingTreeAndTheTargetsOfItsLinks() throws IOException {
    Path data = makePublic(Files.createDirectory(root.resolve("data")));
    Path file = makePublic(Files.writeString(data.resolve("records"), "hash"));
    Path otherDisk = makePublic(Files.createDirectory(root.resolve("other-disk")));
    Files.createSymbolicLink(data.resolve("journal"), otherDisk);
    Files.createSymbolicLink(data.resolve("dangling"), root.resolve("missing"));

    PrivateFiles.prepareDirectory(Files.createSymbolicLink(root.resolve("link"), data));

    assertThat(new Path[] {data, file, otherDisk})
        .extracting(PrivateFilesTest::readPermissions)
        .containsOnly("rwx------");
  }

  @Test
  void leavesEmptyFilesAndStickyDirectoriesUnchanged() throws IOException {
    Path marker = makePublic(Files.createFile(root.resolve("marker")));
    Files.setAttribute(root, "unix:mode", 01777);

    PrivateFiles.prepareDirectory(root);

    assertThat(readPermissions(marker)).isEqualTo("rwxr-xr-x");
    assertThat(readPermissions(root)).isEqualTo("rwxrwxrwx");
  }

  private static Path makePublic(Path path) throws IOException {
    return Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxr-xr-x"));
  }

  private static String readPermissions(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }
}
