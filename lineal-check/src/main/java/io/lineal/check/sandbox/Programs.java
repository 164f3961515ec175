package io.lineal.check.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Runs the system's administration programs. */
final class Programs {
  private Programs() {}

  /** Returns the program's output. If it fails, the exception has the command and the output. */
  static String runProgram(Object... words) throws IOException {
    List<String> command = Stream.of(words).map(Object::toString).toList();
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    process.getOutputStream().close();
    String output;
    try (InputStream input = process.getInputStream()) {
      output = new String(input.readAllBytes(), UTF_8).strip();
    }
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException("'%s' failed: %s".formatted(String.join(" ", command), output));
    }
    return output;
  }

  static boolean isInstalled(String name) {
    return Pattern.compile(File.pathSeparator)
        .splitAsStream(System.getenv().getOrDefault("PATH", ""))
        .anyMatch(directory -> Files.isExecutable(Path.of(directory, name)));
  }
}
