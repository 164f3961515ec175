package io.lineal.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.StoreStatistics;
import io.lineal.protocol.Key;
import io.lineal.store.memory.PagePool;
import java.io.IOException;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ReadBurstTest {
  private static final int KEY_COUNT = 4000;
  private static final int RECORD_BYTES = 1000;

  @Test
  void endlessBurstPostponesOnlyBoundedCleaning() throws IOException {
    Random random = new Random(1);
    try (PagePool pool = new PagePool();
        SimulatedMachine machine =
            new SimulatedMachine(new SimulatedDirectory(), pool, 64 << 20, random)) {
      machine.inReadBurst = true;
      for (int version = 1; version <= 100; version++) {
        for (int count = 0; count < KEY_COUNT / 10; count++) {
          Key key = TestRecords.createKey(random.nextInt(KEY_COUNT));
          byte[] record = TestRecords.createRecord(key, version, RECORD_BYTES);
          machine.store.put(key, record, 0, record.length);
        }
        machine.blocking.flush();
        machine.runFor(Duration.ofSeconds(1));
      }

      StoreStatistics statistics = machine.store.getStatistics();
      assertThat(statistics.diskBytes()).isLessThan(2 * statistics.liveBytes());
    }
  }
}
