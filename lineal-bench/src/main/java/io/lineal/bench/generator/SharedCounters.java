package io.lineal.bench.generator;

import io.lineal.bench.driver.Driver;
import io.lineal.bench.generator.MasterTracker.Route;
import io.lineal.bench.verify.CounterChecker;
import io.lineal.bench.verify.Violations;
import io.lineal.client.RefusedException;
import io.lineal.client.Write;
import io.lineal.client.WriteResult;
import io.lineal.protocol.Key;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Sends the increments of all workers. Each run has new counters, one record per user. */
final class SharedCounters {
  private static final Write INCREMENT = Write.increment("count", 1);

  private final String keyPrefix = "bench-counter:" + UUID.randomUUID() + ":";
  private final Map<Integer, UserCounter> countersByUser = new ConcurrentHashMap<>();
  private final Driver driver;
  private final Violations violations;

  SharedCounters(Driver driver, Violations violations) {
    this.driver = driver;
    this.violations = violations;
  }

  void sendIncrement(Worker worker, MasterTracker masters, int user, long scheduledNanos) {
    UserCounter counter =
        countersByUser.computeIfAbsent(user, _ -> new UserCounter(Key.of(keyPrefix + user)));
    int minValue = counter.checker.registerIncrement();
    worker.trackRequest(
        worker.getConnection().writeRecord(counter.key, INCREMENT),
        (result, failure, nowNanos) -> {
          if (result != null) {
            counter.checker.checkValue(result.value(), minValue);
            Route route = counter.recordCommit(worker, masters, result, scheduledNanos);
            worker.recordAnswer(route, scheduledNanos, nowNanos).addCount(Counter.COMMITS, 1);
            return;
          }
          if (failure instanceof RefusedException) {
            counter.checker.recordRefusal();
          }
          worker.recordError(
              LatencyClass.REMOTE_WRITE, scheduledNanos, Objects.requireNonNull(failure));
        });
  }

  private final class UserCounter {
    private final Key key;
    private final CounterChecker checker;
    private long version;
    private int masterSite;
    private int previousSite;
    private long moveNanos = Long.MIN_VALUE / 2;

    private UserCounter(Key key) {
      this.key = key;
      checker = new CounterChecker(key, violations);
      masterSite = driver.getInsertSite(key);
      previousSite = masterSite;
    }

    /** Follows the counter's master, and returns the route by which the increment is judged. */
    private synchronized Route recordCommit(
        Worker worker, MasterTracker masters, WriteResult result, long scheduledNanos) {
      int answerSite = driver.toSiteIndex(result.masterSite());
      Route route;
      if (masters.isWithinLag(
          TimeUnit.NANOSECONDS.toMillis(scheduledNanos - moveNanos), previousSite)) {
        route = masters.createMoveRoute(previousSite, masterSite);
      } else if (answerSite == masterSite || answerSite == worker.getSite()) {
        route = masters.createRoute(masterSite, LatencyClass.REMOTE_WRITE);
      } else {
        route = masters.createMoveRoute(masterSite, answerSite);
      }
      if (result.version() > version && answerSite != masterSite) {
        worker.getTally(scheduledNanos).addCount(Counter.MOVES, version == 0 ? 0 : 1);
        previousSite = masterSite;
        masterSite = answerSite;
        moveNanos = worker.getElapsedNanos();
      }
      version = Math.max(version, result.version());
      return route;
    }
  }
}
