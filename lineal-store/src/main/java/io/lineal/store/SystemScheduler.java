package io.lineal.store;

import io.lineal.core.spi.Scheduler;
import io.lineal.protocol.DeadlineClock;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/** A scheduler on this machine's clocks, which {@code lineal-core} itself never reads. */
public interface SystemScheduler extends Scheduler {
  @Override
  default long getNanos() {
    return System.nanoTime();
  }

  @Override
  default DeadlineClock getDeadlineClock() {
    return DeadlineClock.SYSTEM;
  }

  @Override
  default long getPhaseNanos() {
    Instant now = Instant.now();
    return TimeUnit.SECONDS.toNanos(now.getEpochSecond()) + now.getNano();
  }

  @Override
  default long getWallMillis() {
    return System.currentTimeMillis();
  }
}
