package io.lineal.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.ByteSink;
import io.lineal.core.format.Progress;
import io.lineal.core.format.RecentWrite;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.Generations;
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
    RecentWrite write = new RecentWrite(7, 3, 4, 2, 1000);
    writes.add(ALICE, write);

    assertThat(writes.find(ALICE, 7)).isEqualTo(write);
    assertThat(writes.find(BOB, 7)).isNull();
    assertThat(writes.find(ALICE, 8)).isNull();
  }

  @Test
  void keepsAVersionOfTheHighestGeneration() {
    long version = Generations.getVersionBase(Generations.MAX_GENERATION) + 1;
    RecentWrite write = new RecentWrite(7, version, 4, 2, 1000);
    writes.add(ALICE, write);

    assertThat(writes.find(ALICE, 7)).isEqualTo(write);
  }

  @Test
  void storesOnlyTheUnexpiredWrites() {
    writes.add(ALICE, new RecentWrite(7, 3, 4, Long.MIN_VALUE, 1000));
    writes.add(BOB, new RecentWrite(8, 1, 4, 0, 100));
    nowNanos += Duration.ofMillis(400).toNanos();
    StoredWrites.Encoder encoder =
        new StoredWrites.Encoder(
            new byte[] {(byte) Progress.getCheckpointFormatVersion(FormatLevel.CURRENT), 2, 3});
    writes.store(encoder);

    RecentWrites restored = new RecentWrites(() -> 0);
    restored.restore(encoder.finish(Key.getHashSeed()));

    assertThat(restored.find(ALICE, 7)).isEqualTo(new RecentWrite(7, 3, 4, Long.MIN_VALUE, 600));
    assertThat(restored.collect(BOB)).isEmpty();
  }

  @Test
  void restoresTheWritesOfCheckpointVersion2() {
    ByteSink checkpoint = new ByteSink(64).putByte(2);
    checkpoint.putLong(ALICE.getHash()).putLong(7).putLong(3).putShort(2).putShort(1000);

    writes.restore(checkpoint.putLong(Key.getHashSeed()).putInt(1).finish());

    assertThat(writes.find(ALICE, 7))
        .isEqualTo(new RecentWrite(7, 3, RecentWrite.UNKNOWN_SITE, 2, 1000));
  }

  @Test
  void restoresTheWritesOfAProcessWithAnotherHashSeed() {
    long seed = Key.getHashSeed() + 1;
    RecentWrite aliceWrite = new RecentWrite(7, 3, 4, 2, 1000);
    RecentWrite bobWrite = new RecentWrite(8, 1, 4, 0, 100);
    StoredWrites.Encoder encoder =
        new StoredWrites.Encoder(
            new byte[] {(byte) Progress.getCheckpointFormatVersion(FormatLevel.CURRENT)});
    encoder.add(ALICE.computeHash(seed), aliceWrite);
    encoder.add(BOB.computeHash(seed), bobWrite);

    writes.restore(encoder.finish(seed));

    assertThat(writes.isStorable(100)).isFalse();
    assertThat(writes.find(ALICE, 7)).isEqualTo(aliceWrite);
    assertThat(writes.collect(BOB)).containsExactly(bobWrite);
    nowNanos += Duration.ofMillis(RecentWrites.RETENTION_MILLIS + 1).toNanos();
    assertThat(writes.isStorable(0)).isTrue();
  }

  @Test
  void keepsExactlyTheUnexpiredWritesWhileGrowingAndWrapping() {
    for (int version = 1; version <= 5000; version++) {
      nowNanos += Duration.ofMillis(1).toNanos();
      writes.add(version % 2 == 0 ? ALICE : BOB, new RecentWrite(-version, version, 4, 0, 1000));
    }

    assertThat(writes.find(ALICE, -4000)).isNull();
    assertThat(writes.find(BOB, -4001)).isEqualTo(new RecentWrite(-4001, 4001, 4, 0, 1));
    assertThat(writes.collect(ALICE))
        .hasSize(500)
        .allMatch(write -> write.version() % 2 == 0 && write.version() > 4000);
  }
}
