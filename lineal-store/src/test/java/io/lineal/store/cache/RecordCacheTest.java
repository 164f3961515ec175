package io.lineal.store.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Key;
import io.lineal.store.memory.PagePool;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Grows and shrinks a cache, so that its IDs are compacted and its hash tables merge. */
final class RecordCacheTest {
  private static final int KEY_COUNT = 40_000;

  private final PagePool pool = new PagePool();
  private final RecordCache cache = new RecordCache(pool);
  private final Map<Key, byte[]> expected = new HashMap<>();
  private final Set<Key> closedGroupKeys = new HashSet<>();

  @AfterEach
  void closePool() {
    pool.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void shrinkingKeepsRecordsDirtyGroupsAndEvictionQueues(long seed) {
    Random random = new Random(seed);
    for (int round = 0; round < 2; round++) {
      changeRecords(random, /* removalPercent= */ 10);
      long fullBytes = cache.getUsedBytes();
      cache.getDirtySet().closeGroup();
      expected.keySet().stream()
          .filter(key -> cache.isDirty(cache.find(key)))
          .forEach(closedGroupKeys::add);

      changeRecords(random, /* removalPercent= */ 99);

      assertThat(cache.getUsedBytes()).isLessThan(fullBytes / 20);
      expected.forEach(
          (key, record) -> assertThat(cache.copyRecord(cache.find(key))).isEqualTo(record));
      while (cache.getDirtySet().getGroupSize(0) > 0) {
        cleanOldestRecord();
      }
      assertThat(closedGroupKeys).isEmpty();
      cache.getDirtySet().removeOldestGroup();
    }
    while (cache.getRecordCount() > 0) {
      long victim = cache.findVictim();
      if (victim != RecordCache.NONE) {
        assertThat(expected.remove(cache.getKey(victim))).isNotNull();
        cache.evict(victim);
      }
    }
    assertThat(expected).isEmpty();
  }

  private void changeRecords(Random random, int removalPercent) {
    for (int count = 0; count < 5 * KEY_COUNT; count++) {
      Key key = Key.of("user:" + random.nextInt(KEY_COUNT));
      long cell = cache.find(key);
      assertThat(cell != RecordCache.NONE).isEqualTo(expected.containsKey(key));
      if (random.nextInt(100) >= removalPercent) {
        byte[] record = new byte[random.nextInt(1, 200)];
        random.nextBytes(record);
        cache.put(key, cell, record, 0, record.length);
        expected.put(key, record);
      } else if (cell != RecordCache.NONE) {
        cache.remove(cell);
        expected.remove(key);
        closedGroupKeys.remove(key);
      }
      if (count % 100 == 0 && !closedGroupKeys.isEmpty()) {
        cleanOldestRecord();
      }
    }
  }

  private void cleanOldestRecord() {
    long cell = cache.getCell(cache.getDirtySet().findOldestId());
    assertThat(closedGroupKeys.remove(cache.getKey(cell))).isTrue();
    cache.markClean(cell);
  }
}
