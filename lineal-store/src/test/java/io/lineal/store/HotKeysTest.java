package io.lineal.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.spi.RecordStore;
import io.lineal.protocol.Key;
import io.lineal.store.log.Segment;
import io.lineal.store.memory.PagePool;
import java.io.IOException;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A leader and a standby whose caches hold an eighth of the records. */
class HotKeysTest {
  private static final int KEY_COUNT = 20_000;
  private static final int RECORD_BYTES = 1000;

  private final PagePool pool = new PagePool();
  private final Random random = new Random(1);
  private final SimulatedMachine leader;
  private final SimulatedMachine standby;

  HotKeysTest() throws IOException {
    leader = createMachine();
    standby = createMachine();
  }

  @AfterEach
  void closeStores() {
    leader.close();
    standby.close();
    pool.close();
  }

  @Test
  void standbyCachesWhatItsLeaderReads() {
    assertThat(measureHitFraction(standby)).isLessThan(0.1);

    for (int tick = 0; tick < 100; tick++) {
      for (int count = 0; count < 1000; count++) {
        Key key = drawKey();
        if (leader.store.find(key) == RecordStore.NOT_CACHED) {
          leader.store.load(key, () -> {});
        }
      }
      leader.runFor(Duration.ofMillis(50));
      standby.store.cacheHotKeys(leader.store.takeHitSample(4));
      standby.runFor(Duration.ofMillis(50));
    }

    assertThat(measureHitFraction(standby)).isGreaterThan(0.95 * measureHitFraction(leader));
  }

  @Test
  void sampleIsBounded() {
    Key key = TestRecords.createKey(KEY_COUNT - 1);
    leader.store.load(key, () -> {});
    leader.runFor(Duration.ofSeconds(1));
    assertThat(leader.store.takeHitSample(1)).isEmpty();

    for (int count = 0; count < 100_000; count++) {
      assertThat(leader.store.find(key)).isNotNegative();
    }

    assertThat(leader.store.takeHitSample(1)).hasSize(1024).containsOnly(key);
  }

  private SimulatedMachine createMachine() throws IOException {
    SimulatedMachine machine =
        new SimulatedMachine(
            new CountingDirectory(), pool, 4 << 20, Segment.MAX_BYTES, () -> 200_000);
    for (int index = 0; index < KEY_COUNT; index++) {
      machine.blocking.put(TestRecords.createKey(index), new byte[RECORD_BYTES]);
    }
    machine.blocking.flush();
    return machine;
  }

  private double measureHitFraction(SimulatedMachine machine) {
    int hitCount = 0;
    for (int count = 0; count < 10_000; count++) {
      hitCount += machine.store.find(drawKey()) >= 0 ? 1 : 0;
    }
    return hitCount / 10_000.0;
  }

  /** Draws from a Zipf distribution with an exponent of 1. */
  private Key drawKey() {
    return TestRecords.createKey((int) Math.pow(KEY_COUNT, random.nextDouble()) - 1);
  }
}
