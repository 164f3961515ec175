package io.lineal.store;

import static io.lineal.store.TestRecords.createKey;
import static io.lineal.store.TestRecords.createRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.spi.RecordStore;
import io.lineal.protocol.Key;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store whose key index is larger than its whole memory limit. */
final class OversizedIndexTest {
  private static final long CACHE_BYTES = 1 << 20;
  private static final int RECORD_COUNT = 50_000;
  private static final int RECORD_BYTES = 200;
  private static final int PREFETCHED_KEY_COUNT = 1024;

  @Test
  void prefetchedRecordsDoNotEvictEachOther(@TempDir Path dataDirectory) throws IOException {
    try (StoreFixture fixture = new StoreFixture(dataDirectory, CACHE_BYTES)) {
      BlockingStore store = fixture.open();
      for (int index = 0; index < RECORD_COUNT; index++) {
        store.put(createKey(index), createRecord(createKey(index), 1, RECORD_BYTES));
      }
      store.flush();
      assertThat(fixture.getStatistics().indexBytes()).isGreaterThan(CACHE_BYTES);

      List<Key> keys =
          IntStream.range(0, PREFETCHED_KEY_COUNT).mapToObj(TestRecords::createKey).toList();
      List<Key> loadedKeys = new ArrayList<>();
      keys.forEach(key -> store.store().load(key, () -> loadedKeys.add(key)));
      fixture.runUntil(() -> loadedKeys.size() == keys.size());
      store.flush();

      assertThat(keys).noneMatch(key -> store.store().find(key) == RecordStore.NOT_CACHED);
    }
  }
}
