package io.lineal.store.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Slots;
import io.lineal.store.memory.PagePool;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class KeyIndexTest {
  private final PagePool pool = new PagePool();
  private final KeyIndex index = new KeyIndex(pool, Slots.COUNT);

  @AfterEach
  void closePool() {
    pool.close();
  }

  /** The keys have few distinct bytes, so that they are prefixes of each other and share much. */
  @ParameterizedTest(name = "seed {0}, prefix of {1} bytes, suffix of up to {2}")
  @CsvSource({
    "1, 0, 8",
    "2, 5, 12",
    "3, 250, 12",
    "4, 300, 700",
    "5, 5, 1019",
    "6, 1015, 9",
    "7, 116, 12",
    "8, 120, 16",
    "9, 3, 125"
  })
  void indexAgreesWithSortedMap(long seed, int prefixLength, int maxSuffixLength) {
    Random random = new Random(seed);
    List<Key> keys =
        IntStream.range(0, 4000)
            .mapToObj(_ -> createKey(random, prefixLength, maxSuffixLength))
            .toList();
    NavigableMap<Key, IndexEntry> expected = new TreeMap<>();
    for (int operation = 0; operation < 60_000; operation++) {
      Key key = keys.get(random.nextInt(keys.size()));
      int removalPercent = operation / 15_000 % 2 == 0 ? 10 : 97;
      assertThat(index.find(key)).isEqualTo(expected.get(key));
      if (random.nextInt(100) < removalPercent) {
        assertThat(index.remove(key)).isEqualTo(expected.remove(key));
      } else {
        IndexEntry entry = createEntry(random);
        assertThat(index.put(key, entry)).isEqualTo(expected.put(key, entry));
      }
      if (operation % 500 == 0) {
        assertThat(walkFrom(ScanPosition.after(key)))
            .isEqualTo(List.copyOf(expected.tailMap(key, false).entrySet()));
        assertThat(index.getKeyCount()).isEqualTo(expected.size());
      }
    }
    assertThat(walkFrom(ScanPosition.atSlot(0))).isEqualTo(List.copyOf(expected.entrySet()));
  }

  /** Splits and merges outdate the positions that a prefetch has estimated. */
  @ParameterizedTest(name = "prefix of {0} bytes")
  @ValueSource(ints = {0, 5, 60})
  void prefetchDoesNotChangeResults(int prefixLength) {
    Random random = new Random(prefixLength);
    List<Key> keys =
        IntStream.range(0, 2000).mapToObj(_ -> createKey(random, prefixLength, 60)).toList();
    NavigableMap<Key, IndexEntry> expected = new TreeMap<>();
    for (int round = 0; round < 200; round++) {
      List<Key> batch =
          random.ints(random.nextInt(80), 0, keys.size()).mapToObj(keys::get).toList();
      index.prefetch(batch);
      List<Key> changedKeys = new ArrayList<>(keys.subList(0, random.nextInt(keys.size())));
      changedKeys.addAll(random.nextBoolean() ? 0 : changedKeys.size(), batch);
      for (Key key : changedKeys) {
        assertThat(index.find(key)).isEqualTo(expected.get(key));
        if (random.nextInt(100) < (round % 2 == 0 ? 10 : 97)) {
          assertThat(index.remove(key)).isEqualTo(expected.remove(key));
        } else {
          IndexEntry entry = createEntry(random);
          assertThat(index.put(key, entry)).isEqualTo(expected.put(key, entry));
        }
      }
    }
    assertThat(walkFrom(ScanPosition.atSlot(0))).isEqualTo(List.copyOf(expected.entrySet()));
  }

  @Test
  void walkStartsInAnySlotWhileLeavesSpanSlots() {
    Random random = new Random(7);
    NavigableMap<Key, IndexEntry> expected = new TreeMap<>();
    for (int operation = 0; operation < 200_000; operation++) {
      Key key = Key.of("user:" + random.nextInt(30_000));
      if (random.nextInt(100) < (operation / 50_000 % 2 == 0 ? 10 : 97)) {
        assertThat(index.remove(key)).isEqualTo(expected.remove(key));
      } else {
        IndexEntry entry = createEntry(random);
        assertThat(index.put(key, entry)).isEqualTo(expected.put(key, entry));
      }
      if (operation % 5000 == 0) {
        int slot = random.nextInt(Slots.COUNT);
        assertThat(walkFrom(ScanPosition.atSlot(slot)))
            .isEqualTo(
                expected.entrySet().stream()
                    .filter(entry -> entry.getKey().getSlot() >= slot)
                    .toList());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"random", "numeric", "sorted"})
  void recordTakesAtMost48BytesAtEverySize(String order) {
    Random random = new Random(1);
    List<Key> keys = new ArrayList<>();
    for (int number = 0; keys.size() < 100_000; number++) {
      long id = order.equals("numeric") ? 4000L * number : random.nextInt(400_000_000);
      keys.add(Key.of("{" + random.nextInt(100) + "}user:" + (1_000_000_000 + id)));
    }
    if (order.equals("sorted")) {
      keys.sort(null);
    }
    for (Key key : keys) {
      index.put(key, new IndexEntry(900, 9_000_000, 1200, 2200, 515, 300, 1L << 33, 0x1ffff));
      if (index.getKeyCount() > 5000) {
        assertThat(index.getUsedBytes() / index.getKeyCount()).isLessThanOrEqualTo(48);
      }
    }
  }

  @Test
  void removalsReturnMemory() {
    List<Key> keys = IntStream.range(0, 100_000).mapToObj(id -> Key.of("user:" + id)).toList();
    keys.forEach(index::addIfAbsent);
    long fullBytes = index.getUsedBytes();

    keys.subList(1000, keys.size()).forEach(index::remove);

    assertThat(index.getUsedBytes()).isLessThan(fullBytes / 20);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 20, 200})
  void removalsInKeyOrderLeaveFullLeaves(int keptInterval) {
    List<Key> keys =
        IntStream.range(0, 100_000).mapToObj(id -> Key.of("user:" + id)).sorted().toList();
    keys.forEach(index::addIfAbsent);
    long fullBytes = index.getUsedBytes();

    IntStream.range(0, keys.size())
        .filter(position -> position % keptInterval != 0)
        .forEach(position -> index.remove(keys.get(position)));

    assertThat(index.getUsedBytes()).isLessThan(2 * fullBytes / keptInterval);
  }

  /** Its arrays have 8 elements, so a foreign slot shares one with a slot of the index. */
  @Test
  void indexOfFewSlotsIgnoresOtherSlots() {
    KeyIndex narrowIndex = new KeyIndex(pool, 5);
    List<Key> keys =
        IntStream.range(0, 2_000_000)
            .mapToObj(number -> Key.of("user:" + number))
            .filter(key -> key.getSlot() >= 1006 && key.getSlot() < 1011)
            .sorted()
            .toList();
    keys.forEach(narrowIndex::addIfAbsent);

    for (int number = 0; number < 200; number++) {
      Key foreignKey = Key.of("z" + number);
      List<Key> visitedKeys = new ArrayList<>();
      narrowIndex.walk(ScanPosition.after(foreignKey), (key, _) -> visitedKeys.add(key));

      narrowIndex.prefetch(List.of(foreignKey, keys.get(number)));
      assertThat(narrowIndex.find(foreignKey)).isNull();
      assertThat(visitedKeys)
          .isEqualTo(keys.stream().filter(key -> key.compareTo(foreignKey) > 0).toList());
    }
  }

  private List<Map.Entry<Key, IndexEntry>> walkFrom(ScanPosition start) {
    List<Map.Entry<Key, IndexEntry>> entries = new ArrayList<>();
    for (ScanPosition from = start; from != null; ) {
      from =
          index.walk(
              from, (key, entry) -> entries.add(Map.entry(key, entry)) && entries.size() % 77 != 0);
    }
    return entries;
  }

  private static Key createKey(Random random, int prefixLength, int maxSuffixLength) {
    byte[] bytes = new byte[prefixLength + random.nextInt(1, maxSuffixLength + 1)];
    Arrays.fill(bytes, (byte) 'p');
    for (int offset = prefixLength; offset < bytes.length; offset++) {
      bytes[offset] = (byte) (random.nextInt(3) * 127);
    }
    if (prefixLength >= 3) {
      bytes[0] = '{';
      bytes[1] = (byte) ('a' + random.nextInt(3));
      bytes[2] = '}';
    }
    return Key.wrap(Arrays.copyOf(bytes, Math.min(bytes.length, Limits.MAX_KEY_BYTES)));
  }

  private static IndexEntry createEntry(Random random) {
    return new IndexEntry(
        random.nextInt(1 << 24),
        random.nextInt(1 << 24),
        random.nextInt(1 << random.nextInt(21)),
        random.nextInt(1 << random.nextInt(21)),
        random.nextInt(1 << 28),
        random.nextLong() >>> random.nextInt(1, 64),
        random.nextLong() >>> random.nextInt(1, 64),
        random.nextLong() >>> random.nextInt(1, 64));
  }
}
