package io.lineal.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnitsTest {
  @ParameterizedTest
  @CsvSource({"4ms,4000", "' 1.5 S ',1500000", "2min,120000000", "250us,250", ".5s,500000", "0,0"})
  void parsesDurations(String text, long expectedMicros) {
    assertThat(Units.parseDuration(text)).isEqualTo(Duration.ofNanos(expectedMicros * 1000));
  }

  @ParameterizedTest
  @CsvSource({"512,512", "1k,1024", "2 MB,2097152", "1.5GiB,1610612736", "1_024 bytes,1024"})
  void parsesSizes(String text, long expectedBytes) {
    assertThat(Units.parseSize(text)).isEqualTo(expectedBytes);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "300", "-1s", "1,5s", "5 parsecs", "9999999999999h"})
  void refusesInvalidDurations(String text) {
    assertThatThrownBy(() -> Units.parseDuration(text))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("'" + text + "'");
  }

  @Property(seed = "1")
  void formattedValuesAreReadBackExactly(@ForAll @LongRange(min = 0) long value) {
    assertThat(Units.parseSize(Units.formatSize(value))).isEqualTo(value);
    Duration duration = Duration.ofNanos(value);
    assertThat(Units.parseDuration(Units.formatDuration(duration))).isEqualTo(duration);
  }

  @Property(seed = "1")
  void anyTextIsASizeOrARefusal(
      @ForAll @Chars({'0', '9', '.', '-', '_', ' ', 't', 'B'}) @StringLength(max = 24)
          String text) {
    try {
      assertThat(Units.parseSize(text)).isNotNegative();
    } catch (ConfigException e) {
      assertThat(e).hasMessageMatching("expected a size .*|.* is too large");
    }
  }
}
