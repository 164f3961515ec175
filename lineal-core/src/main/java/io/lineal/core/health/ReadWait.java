package io.lineal.core.health;

import io.lineal.core.tick.ReadCounter;
import java.time.Duration;

/**
 * Tells whether the disk is why a read waits. The replicas of a shard share a queue of reads and a
 * thread, so neither the rate of one replica nor the elapsed time shows that.
 */
record ReadWait(RunClock clock, ReadCounter shardReads, long startNanos, long startCount) {
  static final long MIN_OPERATIONS_PER_SECOND = 500;

  static ReadWait start(RunClock clock, ReadCounter shardReads) {
    return new ReadWait(clock, shardReads, clock.getPunctualNanos(), shardReads.getCount());
  }

  /** See {@link RunClock#getPunctualNanos}. */
  long getPunctualNanos() {
    return clock.getPunctualNanos() - startNanos;
  }

  /** Returns true if the wait has reached {@code timeoutNanos}, and few reads have completed. */
  boolean isDiskSlow(long timeoutNanos) {
    return getPunctualNanos() >= timeoutNanos
        && (shardReads.getCount() - startCount) * 1000
            < MIN_OPERATIONS_PER_SECOND * Duration.ofNanos(getPunctualNanos()).toMillis();
  }
}
