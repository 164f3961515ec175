package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;

import io.lineal.core.partition.ExpiryClock;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.ExpiryChange.Condition;
import io.lineal.protocol.Operation;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** Draws the expiry changes of a run's writes, and steps the wall clock of one of its nodes. */
final class ExpiryWorkload {
  /** Outlasts every run, so only a wrong clock can expire such a record. */
  private static final Duration LONG_TIME_TO_LIVE = Duration.ofHours(10);

  private static final long MAX_CLOCK_ERROR = Duration.ofDays(3650).toNanos();
  private static final long MAX_ERROR_DURATION = 5 * SECOND;

  private final Cluster cluster;
  private final Environment environment;
  private double changeProbability;

  ExpiryWorkload(Cluster cluster) {
    this.cluster = cluster;
    this.environment = cluster.environment;
  }

  /** Lets writes change expiry times, and in half of the runs schedules a clock error. */
  void enableExpiry(long durationNanos) {
    changeProbability = environment.drawElement(List.of(0.1, 0.6));
    if (environment.random.nextBoolean()) {
      environment.loop.schedule(environment.random.nextLong(durationNanos), this::stepClock);
    }
  }

  ExpiryChange drawChange(Operation operation) {
    if (changeProbability == 0
        || operation == Operation.DELETE
        || operation == Operation.MOVE
        || !environment.drawBoolean(changeProbability)) {
      return ExpiryChange.DEFAULT;
    }
    Duration timeToLive =
        environment.drawBoolean(0.2)
            ? LONG_TIME_TO_LIVE
            : Duration.ofNanos(environment.drawDuration(2 * MILLISECOND, 10 * SECOND));
    Instant now = Instant.ofEpochMilli(environment.getTrueMillis());
    return environment.drawElement(
        List.of(
            ExpiryChange.after(timeToLive),
            ExpiryChange.after(timeToLive),
            ExpiryChange.after(timeToLive).onlyIf(Condition.UNSET),
            ExpiryChange.at(now.plus(timeToLive))
                .onlyIf(environment.drawElement(List.of(Condition.values()))),
            ExpiryChange.at(now.minus(timeToLive)),
            ExpiryChange.KEEP,
            ExpiryChange.NEVER));
  }

  /** E5: a replica that has heard no peer follows the error, but only by its duration. */
  private void stepClock() {
    Node node = cluster.selectLeader(cluster.drawSite());
    long errorMillis = environment.drawDuration(100 * MILLISECOND, MAX_CLOCK_ERROR) / MILLISECOND;
    long durationNanos = environment.drawDuration(300 * MILLISECOND, MAX_ERROR_DURATION);
    cluster.timelines.expiryChecker.setStepTolerance(
        2 * ExpiryClock.TOLERANCE_MILLIS + durationNanos / MILLISECOND);
    cluster.timelines.expiryChecker.allowLateExpiry();
    SimulatedProcess process = node.getProcess();
    environment.trace("the wall clock of %s is stepped by %d ms", node, errorMillis);
    process.setExpiryClockError(environment.random.nextBoolean() ? errorMillis : -errorMillis);
    environment.loop.schedule(durationNanos, () -> process.setExpiryClockError(0));
  }
}
