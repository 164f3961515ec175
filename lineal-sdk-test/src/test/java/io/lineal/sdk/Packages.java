package io.lineal.sdk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** The SDKs and the example, installed from the built packages once for all tests. */
final class Packages {
  private static final Path DIRECTORY = installPackages();

  private Packages() {}

  private static Path installPackages() {
    Path directory = Path.of("target/packages").toAbsolutePath();
    try {
      Process process =
          new ProcessBuilder("src/test/install-packages", directory.toString())
              .redirectErrorStream(true)
              .start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      assertThat(process.onExit().join().exitValue()).as(output).isZero();
      return directory;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  static Path getPath(String relativePath) {
    return DIRECTORY.resolve(relativePath);
  }
}
