package io.lineal.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.store.memory.PagePool;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FlusherTest {
  private static final int KEY_COUNT = 4000;
  private static final int RECORD_BYTES = 1000;

  private final PagePool pool = new PagePool();
  private final List<Long> finishedDurations = new ArrayList<>();
  private final SimulatedMachine machine;

  FlusherTest() throws IOException {
    machine = new SimulatedMachine(new SimulatedDirectory(), pool, 64 << 20, new Random(1));
  }

  @AfterEach
  void closeStore() {
    machine.close();
    pool.close();
  }

  @Test
  void spreadsItsWritesOverTheDuration() {
    putRecords(0, RECORD_BYTES);
    long dirtyBytes = getDirtyBytes();
    startFlush(100);

    machine.runFor(Duration.ofSeconds(50));
    assertThat((double) getDirtyBytes() / dirtyBytes).isBetween(0.4, 0.6);

    machine.runFor(Duration.ofSeconds(51));
    assertThat(finishedDurations).containsExactly(100L);
  }

  @Test
  void leavesRecordsThatBecameDirtyAfterItsStart() {
    putRecords(0, RECORD_BYTES);
    long dirtyBytes = getDirtyBytes();
    machine.blocking.flush();
    putRecords(KEY_COUNT, RECORD_BYTES);
    startFlush(100);
    putRecords(0, RECORD_BYTES);

    machine.runUntil(() -> !finishedDurations.isEmpty());

    assertThat(getDirtyBytes()).isEqualTo(dirtyBytes);
  }

  @Test
  void writesDirtyRecordsThatGrowAfterItsStart() {
    putRecords(0, RECORD_BYTES);
    startFlush(100);
    putRecords(0, 2 * RECORD_BYTES);

    machine.runUntil(() -> !finishedDurations.isEmpty());

    assertThat(getDirtyBytes()).isZero();
  }

  @Test
  void shorterDurationAlsoAppliesToEarlierFlushes() {
    putRecords(0, RECORD_BYTES);
    startFlush(500);
    putRecords(KEY_COUNT, RECORD_BYTES);
    startFlush(20);

    machine.runFor(Duration.ofSeconds(21));

    assertThat(finishedDurations).containsExactly(500L, 20L);
  }

  private void putRecords(int firstIndex, int length) {
    for (int index = firstIndex; index < firstIndex + KEY_COUNT; index++) {
      machine.store.put(TestRecords.createKey(index), new byte[length], 0, length);
    }
  }

  private void startFlush(long durationSeconds) {
    machine.store.flush(
        Duration.ofSeconds(durationSeconds).toNanos(),
        () -> finishedDurations.add(durationSeconds));
  }

  private long getDirtyBytes() {
    return machine.store.getStatistics().dirtyBytes();
  }
}
