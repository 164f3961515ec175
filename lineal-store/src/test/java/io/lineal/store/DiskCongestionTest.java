package io.lineal.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.store.log.Segment;
import io.lineal.store.memory.PagePool;
import java.io.IOException;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A flush of 60 s and 1 MB/s, on a disk whose latency changes. */
class DiskCongestionTest {
  private static final Duration FAST_LATENCY = Duration.ofMillis(1);
  private static final Duration SLOW_LATENCY = Duration.ofMillis(60);
  private static final int RECORD_BYTES = 2000;

  private final PagePool pool = new PagePool();
  private final CountingDirectory directory = new CountingDirectory();
  private final SimulatedMachine machine;
  private Duration latency = FAST_LATENCY;
  private boolean flushed;

  DiskCongestionTest() throws IOException {
    machine =
        new SimulatedMachine(
            directory, pool, 128 << 20, Segment.MAX_BYTES, () -> latency.toNanos());
    Random random = new Random(1);
    byte[] record = new byte[RECORD_BYTES];
    byte[] value = new byte[RECORD_BYTES / 2];
    for (int index = 0; index < 60_000; index++) {
      random.nextBytes(value);
      System.arraycopy(value, 0, record, RECORD_BYTES / 2, value.length);
      machine.store.put(TestRecords.createKey(index), record, 0, RECORD_BYTES);
    }
    machine.store.flush(Duration.ofSeconds(60).toNanos(), () -> flushed = true);
  }

  @AfterEach
  void closeStore() {
    machine.close();
    pool.close();
  }

  @Test
  void pausesWhileTheDiskIsSlowAndMeetsItsDeadline() {
    long normalRate = measureWriteRate(FAST_LATENCY, 20);

    assertThat(measureWriteRate(SLOW_LATENCY, 6)).isLessThan(normalRate / 3);
    assertThat(measureWriteRate(FAST_LATENCY, 35)).isLessThan(normalRate * 5 / 4);
    assertThat(flushed).isTrue();
  }

  @Test
  void extendsItsDeadlineInsteadOfCatchingUpInABurst() {
    long normalRate = measureWriteRate(FAST_LATENCY, 55);

    assertThat(measureWriteRate(SLOW_LATENCY, 5)).isLessThan(normalRate / 3);
    assertThat(measureWriteRate(FAST_LATENCY, 2)).isLessThan(normalRate * 5 / 4);
    machine.runFor(Duration.ofSeconds(4));
    assertThat(flushed).isTrue();
  }

  @Test
  void endsWithinItsExtensionOnADiskThatStaysSlow() {
    measureWriteRate(FAST_LATENCY, 50);

    measureWriteRate(SLOW_LATENCY, 16);

    assertThat(flushed).isTrue();
  }

  @Test
  void doesNotPauseAnExpeditedFlush() {
    measureWriteRate(FAST_LATENCY, 55);
    measureWriteRate(SLOW_LATENCY, 1);

    machine.store.expediteFlush();

    measureWriteRate(SLOW_LATENCY, 2);
    assertThat(flushed).isTrue();
  }

  /** Returns the bytes written per second. */
  private long measureWriteRate(Duration diskLatency, int seconds) {
    latency = diskLatency;
    long startBytes = directory.writtenBytes;
    machine.runFor(Duration.ofSeconds(seconds));
    return (directory.writtenBytes - startBytes) / seconds;
  }
}
