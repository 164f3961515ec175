package io.lineal.store;

import static io.lineal.store.SimulatedMachine.MAX_SEGMENT_AGE;
import static io.lineal.store.TestRecords.createExpiringRecord;
import static io.lineal.store.TestRecords.createKey;
import static io.lineal.store.TestRecords.createRecord;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import io.lineal.store.memory.PagePool;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a store returns of its memory and its files when keys are removed. */
final class RemovalTest {
  private static final long CACHE_BYTES = 256 << 20;
  private static final int KEPT_KEY_COUNT = 3000;
  private static final long EXPIRY_MILLIS = 1000;

  private final PagePool pool = new PagePool();
  private final Random random = new Random(1);
  private final SimulatedDirectory directory = new SimulatedDirectory();
  private SimulatedMachine machine = new SimulatedMachine(directory, pool, CACHE_BYTES, random);

  RemovalTest() throws IOException {}

  @AfterEach
  void closePool() {
    pool.close();
  }

  @Test
  void memoryAndDiskReturnToTheirSizeBeforeTheRemovedKeys() throws IOException {
    List<Key> keptKeys = putExpiringRecords(0, KEPT_KEY_COUNT);
    long memoryBytes = machine.store.getStatistics().cacheBytes();
    long indexBytes = machine.store.getStatistics().indexBytes();
    long diskBytes = directory.getTotalBytes();

    putExpiringRecords(KEPT_KEY_COUNT, 100_000).stream().sorted().forEach(machine.store::remove);
    machine.blocking.flush();
    machine.runFor(Duration.ofMinutes(3));
    machine.stepWallClock(MAX_SEGMENT_AGE);
    machine.runFor(Duration.ofMinutes(3));

    assertThat(machine.store.getStatistics().cacheBytes()).isLessThan(memoryBytes * 3 / 2);
    assertThat(machine.store.getStatistics().indexBytes()).isLessThan(indexBytes * 3 / 2);
    assertThat(directory.getTotalBytes()).isLessThan(diskBytes * 3 / 2);
    machine.close();
    machine = new SimulatedMachine(directory, pool, CACHE_BYTES, random);
    assertThat(machine.blocking.scanAll(1 << 20, (_, _) -> true))
        .extracting(ScanPage.Entry::key)
        .isEqualTo(keptKeys.stream().sorted().toList());
  }

  @Test
  void expiredKeysAreFoundAfterTheTableHasShrunk() {
    List<Key> removedKeys = IntStream.range(0, 20_000).mapToObj(TestRecords::createKey).toList();
    removedKeys.forEach(key -> machine.blocking.put(key, createExpiringRecord(0, 1 << 30)));
    assertThat(findExpiredKeys()).isEmpty();
    List<Key> keptKeys = putExpiringRecords(removedKeys.size(), KEPT_KEY_COUNT);

    removedKeys.forEach(machine.store::remove);

    assertThat(findExpiredKeys()).isEqualTo(Set.copyOf(keptKeys));
  }

  /** A feed makes a replica checkpoint although no record changes. */
  @Test
  void removedKeyLeavesTheSpareFilesDuringEmptyCheckpoints() {
    Key key = Key.of("erased@example.com");
    machine.blocking.put(key, createRecord(key, 1, RecordFormat.HEADER_BYTES));
    machine.blocking.flush();
    machine.store.remove(key);

    for (int count = 0; count < 5; count++) {
      machine.blocking.flush();
      machine.runFor(Duration.ofSeconds(40));
    }

    assertThat(directory.listFiles())
        .noneMatch(name -> new String(directory.getBytes(name), ISO_8859_1).contains("erased@"));
  }

  /** Cleaning for space is then always due, and never selects a segment that is nearly all live. */
  @Test
  void oldSegmentIsRewrittenUnderSustainedWrites() {
    int coldKeyCount = 300;
    IntStream.range(0, coldKeyCount).forEach(this::putRecord);
    machine.blocking.flush();
    byte[] oldSegment = directory.getBytes("0.segment").clone();
    overwriteRandomKeys(coldKeyCount, /* stepCount= */ 100);

    machine.stepWallClock(MAX_SEGMENT_AGE);
    overwriteRandomKeys(coldKeyCount, /* stepCount= */ 100);

    assertThat(directory.listFiles())
        .noneMatch(name -> Arrays.equals(directory.getBytes(name), oldSegment));
  }

  @Test
  void poolReturnsUnusedChunks() throws InterruptedException {
    for (int index = 0; index < 200; index++) {
      machine.blocking.put(createKey(index), createRecord(createKey(index), 1, 1 << 20));
    }
    assertThat(pool.getAllocatedBytes()).isGreaterThan(200 << 20);

    IntStream.range(0, 200).forEach(index -> machine.store.remove(createKey(index)));

    for (int count = 0; count < 600 && pool.getAllocatedBytes() > 96 << 20; count++) {
      Thread.sleep(100);
    }
    assertThat(pool.getAllocatedBytes()).isLessThanOrEqualTo(96 << 20);
  }

  private void overwriteRandomKeys(int firstIndex, int stepCount) {
    for (int count = 0; count < stepCount; count++) {
      random.ints(2000, firstIndex, firstIndex + 30_000).forEach(this::putRecord);
      machine.store.flush(/* durationNanos= */ 0, () -> {});
      machine.runFor(Duration.ofMillis(50));
    }
  }

  private void putRecord(int index) {
    machine.blocking.put(createKey(index), createRecord(createKey(index), 1, 1000));
  }

  private List<Key> putExpiringRecords(int firstIndex, int count) {
    List<Key> keys =
        IntStream.range(firstIndex, firstIndex + count).mapToObj(TestRecords::createKey).toList();
    keys.forEach(key -> machine.blocking.put(key, createExpiringRecord(0, EXPIRY_MILLIS)));
    machine.blocking.flush();
    return keys;
  }

  private Set<Key> findExpiredKeys() {
    Set<Key> keys = new HashSet<>();
    for (int count = 0; count < 100; count++) {
      keys.addAll(machine.store.findExpiredKeys(EXPIRY_MILLIS, _ -> true, /* maxCount= */ 200));
    }
    return keys;
  }
}
