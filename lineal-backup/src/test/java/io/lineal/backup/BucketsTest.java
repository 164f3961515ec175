package io.lineal.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.UnixOperatingSystemMXBean;
import io.lineal.protocol.ChangePage;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BucketsTest {
  private static final int KEY_COUNT = 3000;
  private static final int DESCRIPTOR_LIMIT = 1024;

  @TempDir private Path sourceDirectory;
  @TempDir private Path temporaryDirectory;

  /** Runs in a process of its own: splits a file, reports that, and waits for a signal. */
  static final class SplittingProcess {
    private SplittingProcess() {}

    public static void main(String[] arguments) throws IOException {
      UnixOperatingSystemMXBean system =
          (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
      assertThat(system.getMaxFileDescriptorCount()).isEqualTo(DESCRIPTOR_LIMIT);
      try (Buckets buckets = new Buckets(Path.of(arguments[1]))) {
        System.out.println(splitFile(buckets, Path.of(arguments[0])).size());
        var _ = System.in.read();
      }
    }
  }

  @Test
  void keepsTheEventsOfEachKeyTogetherAndInOrder() throws IOException {
    Map<Key, List<Long>> versions = new HashMap<>();
    Map<Key, Path> bucketsByKey = new HashMap<>();
    try (Buckets buckets = new Buckets(temporaryDirectory)) {
      for (Path bucket : splitFile(buckets, writeEvents())) {
        buckets.readEntries(
            bucket,
            entry -> {
              assertThat(bucketsByKey.computeIfAbsent(entry.key(), _ -> bucket)).isEqualTo(bucket);
              versions
                  .computeIfAbsent(entry.key(), _ -> new ArrayList<>())
                  .add(RecordFormat.getVersion(entry.record(), 0));
            });
      }
    }

    assertThat(versions.values()).hasSize(KEY_COUNT).containsOnly(List.of(1L, 2L));
    assertThat(bucketsByKey.values().stream().distinct()).hasSizeGreaterThan(DESCRIPTOR_LIMIT);
    assertThat(temporaryDirectory).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void splitsWithinTheDescriptorLimitAndLeavesNoFileAfterASignal(boolean isKilled)
      throws IOException, InterruptedException {
    Process process = startSplittingProcess();
    try {
      String line = process.inputReader().readLine();
      assertThat(line).containsOnlyDigits();
      assertThat(Integer.parseInt(line)).isGreaterThan(DESCRIPTOR_LIMIT);
      new Buckets(temporaryDirectory).close();
      assertThat(temporaryDirectory).isNotEmptyDirectory();

      if (isKilled) {
        process.destroyForcibly().waitFor();
        new Buckets(temporaryDirectory).close();
      } else {
        process.toHandle().destroy(); // Unlike Process.destroy, it leaves standard input open.
        process.waitFor();
      }

      assertThat(temporaryDirectory).isEmptyDirectory();
    } finally {
      process.destroyForcibly();
    }
  }

  private Process startSplittingProcess() throws IOException {
    return new ProcessBuilder(
            "bash",
            "-c",
            "ulimit -n " + DESCRIPTOR_LIMIT + " && exec \"$@\"",
            "bash",
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx64m",
            "-cp",
            System.getProperty("java.class.path"),
            SplittingProcess.class.getName(),
            writeEvents().toString(),
            temporaryDirectory.toString())
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  private static List<Path> splitFile(Buckets buckets, Path file) throws IOException {
    return buckets.splitFiles(
        List.of(new Buckets.Source(file, Files.size(file), Long.MAX_VALUE)),
        Files.size(file) / 2000);
  }

  private Path writeEvents() throws IOException {
    Path file = sourceDirectory.resolve("events");
    try (EventFile.Writer writer = new EventFile.Writer(Files.newOutputStream(file))) {
      for (int index = 0; index < 2 * KEY_COUNT; index++) {
        writer.writeEntry(
            new ChangePage.Entry(
                ChangePage.Kind.IMAGE,
                Key.of("key" + index % KEY_COUNT),
                0,
                RecordFormat.createHeader(1 + index / KEY_COUNT, 0)));
      }
    }
    return file;
  }
}
