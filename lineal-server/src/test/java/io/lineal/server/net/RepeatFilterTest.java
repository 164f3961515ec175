package io.lineal.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class RepeatFilterTest {
  private long nowNanos;

  @Test
  void acceptsEachEventOncePerIntervalAlthoughItKeepsRepeating() {
    Ticker ticker =
        new Ticker() {
          @Override
          public long read() {
            return nowNanos;
          }
        };
    RepeatFilter filter = new RepeatFilter(Duration.ofNanos(10), ticker);
    assertThat(filter.acceptEvent("a")).isTrue();

    nowNanos = 9;
    assertThat(filter.acceptEvent("a")).isFalse();
    assertThat(filter.acceptEvent("b")).isTrue();

    nowNanos = 10;
    assertThat(filter.acceptEvent("a")).isTrue();
    assertThat(filter.acceptEvent("b")).isFalse();
  }
}
