package io.lineal.server.placement;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lineal.server.net.Shard;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** H7: measures the {@link ServiceDelay} of one shard by the lateness of a timer on its thread. */
public final class DelayMeter {
  // The interval is random, because a fixed one can lock to the phase of periodic pauses.
  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();
  private static final long MAX_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  private final Shard shard;
  private final long cycleNanos;
  private final Consumer<ServiceDelay> onRound;
  private final Runnable sampleTask = this::takeSample;
  private Sums sums = new Sums();
  private long startNanos;
  private long startCpuNanos;
  private long intervalNanos;

  /** The samples of one round. */
  static final class Sums {
    private long elapsedNanos;
    private long cpuNanos;
    private double weightedStallNanos;

    /** Adds a timer that ran {@code lateNanos} after its interval. */
    void addSample(long intervalNanos, long lateNanos, long usedCpuNanos) {
      long sampleNanos = intervalNanos + lateNanos;
      long stallNanos = Math.clamp(sampleNanos - usedCpuNanos, 0, lateNanos);
      // The sample stands for the requests of its interval. Those that arrived during the stall
      // waited for half of it on average.
      weightedStallNanos += stallNanos * (intervalNanos + stallNanos / 2.0);
      elapsedNanos += sampleNanos;
      cpuNanos += usedCpuNanos;
    }

    ServiceDelay computeDelay() {
      return new ServiceDelay(
          (long) (weightedStallNanos / (double) elapsedNanos),
          (double) cpuNanos / (double) elapsedNanos);
    }
  }

  /** {@code onRound} runs on the thread of {@code shard}, about once a second. */
  public DelayMeter(Shard shard, Duration batchInterval, Consumer<ServiceDelay> onRound) {
    this.shard = shard;
    this.cycleNanos = batchInterval.toNanos();
    this.onRound = onRound;
  }

  public void start() {
    shard.executeUnlessShutDown(() -> startTimer(System.nanoTime(), shard.getCpuNanos()));
  }

  private void startTimer(long nowNanos, long cpuNanos) {
    startNanos = nowNanos;
    startCpuNanos = cpuNanos;
    intervalNanos = ThreadLocalRandom.current().nextLong(MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
    if (!shard.isShuttingDown()) {
      var _ = shard.schedule(sampleTask, intervalNanos, NANOSECONDS);
    }
  }

  private void takeSample() {
    long nowNanos = System.nanoTime();
    long cpuNanos = shard.getCpuNanos();
    long elapsedNanos = nowNanos - startNanos;
    // A paced shard sleeps until its next cycle on purpose.
    long lateNanos = Math.max(elapsedNanos - intervalNanos - (shard.isPaced() ? cycleNanos : 0), 0);
    sums.addSample(elapsedNanos - lateNanos, lateNanos, cpuNanos - startCpuNanos);
    if (sums.elapsedNanos >= SlowNodes.ROUND.toNanos()) {
      onRound.accept(sums.computeDelay());
      sums = new Sums();
    }
    startTimer(nowNanos, cpuNanos);
  }
}
