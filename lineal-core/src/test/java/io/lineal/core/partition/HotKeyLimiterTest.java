package io.lineal.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.RecentWrite;
import io.lineal.protocol.Key;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class HotKeyLimiterTest {
  private static final Key HOT_KEY = Key.of("hot");
  private static final int WRITES_PER_MILLISECOND = 40;

  private long nowNanos;
  private long version;
  private final RecentWrites writes = new RecentWrites(() -> nowNanos);
  private final HotKeyLimiter limiter = new HotKeyLimiter(() -> nowNanos);

  @Test
  void limitedKeyHasFewEnoughWriteIdsWithinOneRetention() {
    offerWrites(RecentWrites.RETENTION_MILLIS);
    assertThat(writes.collect(HOT_KEY)).isNull();

    limiter.limitKey(HOT_KEY);
    offerWrites(RecentWrites.RETENTION_MILLIS);

    assertThat(writes.collect(HOT_KEY)).hasSizeGreaterThan(200_000);
    assertThat(limiter.tryAdmitWrite(Key.of("other"), /* isKeyed= */ false)).isTrue();
  }

  @Test
  void limitEndsIfNobodyExtendsIt() {
    limiter.limitKey(HOT_KEY);
    nowNanos += Duration.ofMinutes(1).toNanos();
    limiter.removeExpiredLimits();

    offerWrites(1000);

    assertThat(version).isEqualTo(1000 * WRITES_PER_MILLISECOND);
  }

  private void offerWrites(int durationMillis) {
    for (int index = 0; index < durationMillis * WRITES_PER_MILLISECOND; index++) {
      if (limiter.tryAdmitWrite(HOT_KEY, /* isKeyed= */ false)) {
        version++;
        writes.add(HOT_KEY, new RecentWrite(version, version, 0, 0, RecentWrites.RETENTION_MILLIS));
      }
      nowNanos += Duration.ofMillis(1).toNanos() / WRITES_PER_MILLISECOND;
    }
  }
}
