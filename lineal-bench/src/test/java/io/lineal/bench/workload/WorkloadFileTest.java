package io.lineal.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadFileTest {
  private static final Path WORKLOADS = Path.of("../workloads");

  @TempDir Path directory;

  @Test
  void onlyTheDefaultWarmupFollowsTheDuration() throws IOException {
    Workload peak = WorkloadFile.readPeak();

    assertThat(peak.warmupSeconds()).isEqualTo(75);
    assertThat(peak.withDurationSeconds(10).warmupSeconds()).isEqualTo(20);
    assertThat(peak.withWarmupSeconds(5).withDurationSeconds(10).warmupSeconds()).isEqualTo(5);
  }

  @Test
  void defaultWorkloadAdaptsToTheSiteCountUnderAnotherName() throws IOException {
    Workload peak = WorkloadFile.readPeak();

    assertThat(peak.withSiteCount(5)).isEqualTo(peak);
    assertThat(peak.withSiteCount(3).name()).isEqualTo("peak-3-sites");
    assertThat(peak.withSiteCount(3).sites().weights())
        .map(weight -> Math.round(weight * 75))
        .containsExactly(30L, 25L, 20L);
    assertThat(peak.withSiteCount(6).sites().weights())
        .map(weight -> Math.round(weight * 110))
        .containsExactly(30L, 25L, 20L, 15L, 10L, 10L);
  }

  @Test
  void readsEveryShippedWorkload() throws IOException {
    try (Stream<Path> files = Files.list(WORKLOADS)) {
      assertThat(files)
          .isNotEmpty()
          .allSatisfy(
              file -> assertThat(file).hasFileName(WorkloadFile.read(file).name() + ".toml"));
    }
  }

  @Test
  void byteOrderMarkLineEndsAndLetterCaseChangeNothing() throws IOException {
    String text = Files.readString(WORKLOADS.resolve("peak.toml"));
    String saved =
        "\uFEFF" + text.toUpperCase(Locale.ROOT).replace("PEAK", "peak").replace("\n", "\r\n\r\n");

    assertThat(WorkloadFile.read(writeFile(saved))).isEqualTo(WorkloadFile.readPeak());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          record_count = 2000000 | record_count = 0 | :4: record_count: expected an integer from 1
          record_count = 2000000 | record_count = 1.5 | :4: record_count: expected an integer
          size_bytes = 2048 | size_bytes = 100 | :8: record.size_bytes: expected an integer from 256
          zipf_exponent = 0.99 | zipf_exponent = -1 | :14: keys.zipf_exponent: expected a number
          zipf_exponent = 0.99 | zipf_exponent = nan | :14: keys.zipf_exponent: expected a number
          zipf_exponent = 0.99 | zipf = 1 | :14: unknown key 'keys.zipf'
          0.15, 0.10] | 0.15] | :19: sites.weights sum to 0.9; expected 1
          read_any = 0.35 | read_any = 0.45 | :25: the shares of [operations] sum to 1.1
          update_field_count = 2 | update_field_count = 17 | :38: sizes.update_field_count: expected
          """)
  void errorNamesFileLineAndCause(String original, String replacement, String expectedMessage)
      throws IOException {
    Path file =
        writeFile(Files.readString(WORKLOADS.resolve("peak.toml")).replace(original, replacement));

    assertThatThrownBy(() -> WorkloadFile.read(file))
        .hasMessageStartingWith(file + expectedMessage);
  }

  private Path writeFile(String text) throws IOException {
    return Files.writeString(directory.resolve("workload.toml"), text);
  }
}
