package io.lineal.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which start-up cache {@code bin/lineal} selects, with a JVM that only prints its arguments. */
final class StartupCacheTest {
  private static final String CACHE_OPTION = "-XX:AOTCache=";
  private static final String FAKE_JAVA =
      """
      #!/bin/sh
      for argument; do
        case $argument in -XX:AOTCacheOutput=*) touch "${argument#*=}" ;; esac
        echo "$argument"
      done
      """;

  private final Map<String, String> environment = new HashMap<>();
  private Path root;
  private Distribution distribution;

  @BeforeEach
  void installDistribution(@TempDir Path directory) throws IOException {
    root = directory;
    distribution = new Distribution(root);
    Path java = Files.createDirectories(root.resolve("jdk/bin")).resolve("java");
    Files.setPosixFilePermissions(
        Files.writeString(java, FAKE_JAVA), PosixFilePermissions.fromString("rwx------"));
    Files.createFile(Files.createDirectory(root.resolve("jdk/lib")).resolve("modules"));
    Files.writeString(root.resolve("jdk/release"), "JAVA_VERSION=\"25\"");
    environment.put("JAVA_HOME", root.resolve("jdk").toString());
    environment.put("XDG_CACHE_HOME", root.resolve("user cache").toString());
    environment.put("LINEAL_NO_STARTUP_CACHE", "");
    environment.put("JAVA_TOOL_OPTIONS", "");
  }

  @Test
  void laterCommandsUseThePrivateCacheThatTheFirstOneCreates() throws IOException {
    assertThat(findSelectedCache()).isEmpty();
    Path cache = awaitSelectedCache();
    assertThat(cache).startsWith(root.resolve("user cache/lineal"));
    assertThat(Files.getPosixFilePermissions(cache.resolveSibling(".")))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    assertThat(findSelectedCache()).contains(cache);
  }

  /** A reproducible build gives the files of every version the same modification time. */
  @ParameterizedTest
  @ValueSource(strings = {"lib/class-path.jar", "jdk/lib/modules"})
  void upgradeInvalidatesTheCache(String fileName) throws IOException {
    Path previous = awaitSelectedCache();
    rewriteFile(root.resolve(fileName));
    assertThat(findSelectedCache()).isEmpty();
    assertThat(awaitSelectedCache()).isNotEqualTo(previous);
  }

  @Test
  void fifthCacheReplacesTheOldest() throws IOException {
    Path oldest = awaitSelectedCache();
    for (int upgrade = 0; upgrade < 4; upgrade++) {
      assertThat(oldest).exists();
      rewriteFile(root.resolve("lib/class-path.jar"));
      awaitSelectedCache();
    }
    assertThat(oldest).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"LINEAL_JAVA_OPTIONS", "JAVA_TOOL_OPTIONS", "LINEAL_NO_STARTUP_CACHE"})
  void variableDisablesTheCache(String name) throws IOException {
    awaitSelectedCache();
    environment.put(name, "-XX:+UseZGC");
    assertThat(findSelectedCache()).isEmpty();
  }

  @Test
  void commandRunsIfTheCacheDirectoryCannotBeCreated() throws IOException {
    Files.createFile(root.resolve("user cache"));
    assertThat(findSelectedCache()).isEmpty();
  }

  private static void rewriteFile(Path file) throws IOException {
    FileTime modifiedTime = Files.getLastModifiedTime(file);
    Files.setLastModifiedTime(Files.write(file, Files.readAllBytes(file)), modifiedTime);
  }

  private Path awaitSelectedCache() {
    return await().until(this::findSelectedCache, Optional::isPresent).orElseThrow();
  }

  private Optional<Path> findSelectedCache() throws IOException {
    ProcessBuilder builder = distribution.createCommand("", "--version");
    builder.environment().putAll(environment);
    Process process = builder.start();
    List<String> arguments = process.inputReader(UTF_8).lines().toList();
    assertThat(process.getErrorStream()).isEmpty();
    assertThat(arguments).endsWith(Lineal.class.getName(), "--version");
    return arguments.stream()
        .filter(argument -> argument.startsWith(CACHE_OPTION))
        .map(argument -> Path.of(argument.substring(CACHE_OPTION.length())))
        .findAny();
  }
}
