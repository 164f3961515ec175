package io.lineal.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.ChangePage;
import io.lineal.protocol.Key;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class CoverageTest {
  private static final Manifest PREVIOUS =
      new Manifest(Manifest.FORMAT_VERSION, 0, List.of(), 2, "", "", 100, 200, 0, 0, 0);
  private static final ChangePage SKIP =
      new ChangePage(List.of(), Bytes.EMPTY, true, false, 1000, 0);

  private final Coverage coverage = new Coverage(2, PREVIOUS);

  @Test
  void endsWhenEveryPartitionHasPassedItsStart() throws IOException {
    coverage.addPage(0, createCurrentPage(1000, 900));
    coverage.addPage(1, createCurrentPage(1100, 1050));
    assertThat(coverage.isFinished()).isFalse();

    coverage.addPage(0, createCurrentPage(1200, 1150));

    assertThat(coverage.isFinished()).isTrue();
    assertThat(coverage.isComplete()).isTrue();
    assertThat(List.of(coverage.getFromMillis(), coverage.getUntilMillis()))
        .containsExactly(200L, 1050L);
  }

  @Test
  void snapshotMovesTheStartOfTheRange() throws IOException {
    ChangePage.Entry record =
        new ChangePage.Entry(ChangePage.Kind.SNAPSHOT, Key.of("key"), 2000, Bytes.EMPTY);
    coverage.addPage(0, SKIP);
    coverage.addPage(1, createCurrentPage(1600, 1500));
    coverage.addPage(0, createCurrentPage(2000, 1900).withEntries(List.of(record)));
    assertThat(coverage.isFinished()).isFalse();

    coverage.addPage(0, createCurrentPage(2200, 2100));
    coverage.addPage(1, createCurrentPage(2200, 2100));

    assertThat(coverage.isFinished()).isTrue();
    assertThat(coverage.getFromMillis()).isEqualTo(2000);
    assertThat(coverage.countSkippedPartitions()).isOne();
  }

  @Test
  void stopsWaitingForUnreachableSite() throws IOException {
    long laterMillis = 1000 + Coverage.MAX_SITE_DELAY.toMillis();
    coverage.addPage(0, createCurrentPage(1000, 500));
    coverage.addPage(1, createCurrentPage(laterMillis, 500));
    assertThat(coverage.isFinished()).isFalse();

    coverage.addPage(0, createCurrentPage(laterMillis, 500));

    assertThat(coverage.isFinished()).isTrue();
    assertThat(coverage.isComplete()).isFalse();
    assertThat(coverage.getUntilMillis()).isEqualTo(500);
  }

  @Test
  void failsWhenItKeepsFallingBehindTheLogs() throws IOException {
    for (int count = 0; count < 3; count++) {
      coverage.addPage(0, SKIP);
    }

    assertThatThrownBy(() -> coverage.addPage(0, SKIP)).hasMessageContaining("trimmed faster");
  }

  private static ChangePage createCurrentPage(long timeMillis, long watermarkMillis) {
    return new ChangePage(List.of(), Bytes.EMPTY, false, true, timeMillis, watermarkMillis);
  }
}
