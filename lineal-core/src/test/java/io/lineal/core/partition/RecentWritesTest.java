package io.lineal.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.ByteSink;
import io.lineal.core.format.RecentWrite;
import io.lineal.protocol.Key;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RecentWritesTest {
  private static final Key ALICE = Key.of("alice");
  private static final Key BOB = Key.of("bob");

  // Starts just before the clock overflows.
  private long nowNanos = Long.MAX_VALUE - 1000;
  private final RecentWrites writes = new RecentWrites(() -> nowNanos);

  @Test
  void findsAWriteOnlyUnderItsKey() {
    RecentWrite write = new RecentWrite(7, 3, 2, 1000);
    writes.add(ALICE, write);

    assertThat(writes.find(ALICE, 7)).isEqualTo(write);
    assertThat(writes.find(BOB, 7)).isNull();
    assertThat(writes.find(ALICE, 8)).isNull();
  }

  @Test
  void restoresTheUnexpiredWritesFromTheEndOfACheckpoint() {
    writes.add(BOB, new RecentWrite(8, 1, 0, 100));
    writes.add(ALICE, new RecentWrite(7, 3, 2, 1000));
    nowNanos += Duration.ofMillis(400).toNanos();
    ByteSink checkpoint = new ByteSink(0).putLong(-1);
    writes.write(checkpoint);

    RecentWrites restored = new RecentWrites(() -> 0);
    restored.restore(checkpoint.finish());

    assertThat(restored.find(ALICE, 7)).isEqualTo(new RecentWrite(7, 3, 2, 600));
    assertThat(restored.countWrites()).isEqualTo(1);
  }

  @Test
  void keepsExactlyTheUnexpiredWritesWhileGrowingAndWrapping() {
    for (int version = 1; version <= 5000; version++) {
      nowNanos += Duration.ofMillis(1).toNanos();
      writes.add(version % 2 == 0 ? ALICE : BOB, new RecentWrite(-version, version, 0, 1000));
    }

    assertThat(writes.find(ALICE, -4000)).isNull();
    assertThat(writes.find(BOB, -4001)).isEqualTo(new RecentWrite(-4001, 4001, 0, 1));
    assertThat(writes.collect(ALICE))
        .hasSize(500)
        .allMatch(write -> write.version() % 2 == 0 && write.version() > 4000);
  }
}
