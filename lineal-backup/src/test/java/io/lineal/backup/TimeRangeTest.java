package io.lineal.backup;

import static io.lineal.protocol.ChangePage.Kind.IMAGE;
import static io.lineal.protocol.ChangePage.Kind.SNAPSHOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.ChangePage;
import io.lineal.protocol.Key;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimeRangeTest {
  private static final long HOUR = 3_600_000;
  private static final long START = 10 * HOUR;

  private final TimeRange range =
      new TimeRange(
          2,
          new IncrementManifest(
              IncrementManifest.FORMAT_VERSION,
              0,
              List.of(),
              2,
              "",
              "",
              START - 100,
              START,
              START + 5,
              0,
              0,
              0,
              List.of(),
              List.of(),
              /* part= */ null,
              /* masterKey= */ null));

  @Test
  void continuesThePreviousRange() {
    assertThat(range.addPage(0, createPage(START + 1000, IMAGE, START + 500))).isFalse();

    assertThat(range.hasClockStep()).isFalse();
    assertThat(range.getFromMillis()).isEqualTo(START);
    assertThat(range.computeUntilMillis(START + 900)).isEqualTo(START + 900);
    assertThat(range.computeUntilMillis(0)).isEqualTo(START);
  }

  @Test
  void snapshotMovesTheStartOfTheRange() {
    assertThat(range.addPage(0, createPage(START + 2000, SNAPSHOT, START + 2000))).isTrue();
    range.addPage(1, createPage(START + 2200, IMAGE, START + 2100));

    assertThat(range.getFromMillis()).isEqualTo(START + 2000);
    assertThat(range.getEndMillis()).isEqualTo(START + 2200);
  }

  @Test
  void clockThatWasSetBackLeavesAnEmptyRangeAtTheCorrectedTime() {
    range.addPage(0, createPage(START - HOUR, IMAGE, START - HOUR - 10));

    assertThat(range.hasClockStep()).isTrue();
    assertThat(range.getFromMillis()).isEqualTo(START - HOUR);
    assertThat(range.computeUntilMillis(START - HOUR - 5)).isEqualTo(START - HOUR - 5);
  }

  @ParameterizedTest
  @ValueSource(longs = {-HOUR, HOUR})
  void writeWithAnImpossibleTimeLeavesAnEmptyRange(long offsetMillis) {
    range.addPage(0, createPage(START + 1000, IMAGE, START + offsetMillis));

    assertThat(range.hasClockStep()).isTrue();
    assertThat(range.computeUntilMillis(START + 1000)).isLessThan(range.getFromMillis());
  }

  private static ChangePage createPage(long pageMillis, ChangePage.Kind kind, long entryMillis) {
    ChangePage.Entry entry = new ChangePage.Entry(kind, Key.of("key"), entryMillis, Bytes.EMPTY);
    return new ChangePage(List.of(entry), Bytes.EMPTY, false, true, pageMillis, 0);
  }
}
