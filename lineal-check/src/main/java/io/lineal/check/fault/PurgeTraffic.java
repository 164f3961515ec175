package io.lineal.check.fault;

import static io.lineal.check.verify.PurgeCheck.FIELD;

import io.lineal.check.verify.PurgeCheck;
import io.lineal.check.verify.Violation;
import io.lineal.client.ConditionFailedException;
import io.lineal.client.LinealClient;
import io.lineal.client.LinealException;
import io.lineal.client.ReadOptions;
import io.lineal.client.RefusedException;
import io.lineal.client.UnknownOutcomeException;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.client.WriteResult;
import io.lineal.cluster.fault.Concurrently;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Creates keys from all sites at once, deletes them or lets them expire, and creates them again
 * before, during or after their purge. {@link PurgeCheck} checks every reply.
 */
final class PurgeTraffic {
  static final String KEY_PREFIX = "purge-";
  private static final int KEY_COUNT = 600;
  private static final int MAX_READ_INTERVAL_MILLIS = 5000;
  private static final int MAX_ABSENT_READ_COUNT = 60;

  /** One in this many absences lasts until the traffic stops, so that no write hides a revival. */
  private static final int FINAL_ABSENCE_ODDS = 6;

  private static final ReadOptions LATEST = ReadOptions.of(ReadLevel.LATEST);

  final Queue<Violation> violations = new ConcurrentLinkedQueue<>();
  final Map<String, Long> counts = new ConcurrentSkipListMap<>();

  /** The start of the current cut of a site, if any. */
  volatile long cutNanos = Long.MAX_VALUE;

  /** True once a time to live may last too long, because all clocks were stepped. */
  volatile boolean mayExpireLate;

  private final CheckContext context;
  private final List<LinealClient> clients;
  private final List<KeyDriver> drivers = new ArrayList<>();
  private final CountDownLatch stopped = new CountDownLatch(1);

  PurgeTraffic(CheckContext context) {
    this.context = context;
    clients = context.endpoints.listSiteIds().stream().map(context.endpoints::getClient).toList();
    for (int index = 0; index < KEY_COUNT; index++) {
      drivers.add(new KeyDriver(KEY_PREFIX + index, context.random.nextLong()));
    }
  }

  /** Returns after {@link #stopTraffic}, once the outcome of every write is known. */
  void runTraffic() throws IOException, InterruptedException {
    Concurrently.runSteps(drivers);
  }

  void stopTraffic() {
    stopped.countDown();
  }

  /** Returns the value of each present record. The traffic must have ended. */
  Map<String, String> getValues() {
    Map<String, String> values = new HashMap<>();
    drivers.forEach(driver -> values.compute(driver.key, (_, _) -> driver.check.getValue()));
    return values;
  }

  void incrementCount(String name) {
    counts.merge(name, 1L, Long::sum);
  }

  private boolean isRunningAfter(long millis) throws InterruptedException {
    return !stopped.await(millis, TimeUnit.MILLISECONDS);
  }

  /** The calls for one key. */
  private final class KeyDriver implements Concurrently.Step {
    private final String key;
    private final RandomGenerator random;
    private final PurgeCheck check;

    KeyDriver(String key, long seed) {
      this.key = key;
      this.random = new SplittableRandom(seed);
      this.check = new PurgeCheck(key, violations::add);
    }

    @Override
    public void run() throws IOException, InterruptedException {
      while (isRunningAfter(random.nextInt(MAX_READ_INTERVAL_MILLIS))) {
        if (check.getValue() == null) {
          insertAtAllSites();
          readLatest();
          readWhileRunning(random.nextInt(10));
        } else {
          deleteRecord();
          readWhileRunning(
              random.nextInt(FINAL_ABSENCE_ODDS) == 0
                  ? Integer.MAX_VALUE
                  : random.nextInt(MAX_ABSENT_READ_COUNT));
        }
      }
    }

    private void insertAtAllSites() {
      long previousVersion = check.getVersion();
      Map<String, CompletableFuture<WriteResult>> inserts = new HashMap<>();
      for (LinealClient client : clients) {
        String value = Long.toHexString(random.nextLong());
        incrementCount("calls");
        inserts.put(
            value, client.writeAsync(Key.of(key), Write.replace(Map.of(FIELD, value)).ifAbsent()));
      }
      boolean hasFailedCondition = false;
      for (Map.Entry<String, CompletableFuture<WriteResult>> insert : inserts.entrySet()) {
        try {
          long version = insert.getValue().join().version();
          if (previousVersion > 0) {
            incrementCount(
                check.isPurged() || version > previousVersion + 1
                    ? "inserts_after_purge"
                    : "inserts_before_purge");
          }
          check.checkInsert(insert.getKey(), version);
        } catch (CompletionException e) {
          if (e.getCause() instanceof UnknownOutcomeException) {
            incrementCount("indeterminate_writes");
            check.addPossibleInsert(insert.getKey());
          }
          hasFailedCondition |= e.getCause() instanceof ConditionFailedException;
        }
      }
      if (hasFailedCondition) {
        check.checkFailedInsert();
      }
    }

    /** Returns once the record is absent, or can no longer be deleted by these calls. */
    private void deleteRecord() throws IOException, InterruptedException {
      if (random.nextBoolean()) {
        expireRecord();
      }
      while (check.getValue() != null) {
        check.addPossibleDelete(context.log.getElapsedNanos());
        try {
          incrementCount("calls");
          check.checkDelete(drawClient().write(key, Write.delete().ifPresent()).version());
          incrementCount("deletes");
        } catch (LinealException _) {
          incrementCount("failed_calls");
          readLatest();
        }
      }
    }

    private void expireRecord() throws IOException, InterruptedException {
      check.addPossibleExpiry(context.log.getElapsedNanos());
      try {
        incrementCount("calls");
        drawClient().write(key, Write.expire(ExpiryChange.after(PurgeCheck.TIME_TO_LIVE)));
        if (!mayExpireLate) {
          check.addExpiry(context.log.getElapsedNanos());
        }
      } catch (LinealException _) {
        incrementCount("failed_calls");
      }
      long endNanos = context.log.getElapsedNanos() + 2 * PurgeCheck.MAX_LIFETIME.toNanos();
      while (check.getValue() != null && context.log.getElapsedNanos() < endNanos) {
        Thread.sleep(random.nextInt(MAX_READ_INTERVAL_MILLIS));
        readLatest();
      }
      if (check.getValue() == null) {
        incrementCount("expiries");
      }
    }

    private void readWhileRunning(int readCount) throws InterruptedException {
      for (int count = 0;
          count < readCount && isRunningAfter(random.nextInt(MAX_READ_INTERVAL_MILLIS));
          count++) {
        if (random.nextBoolean()) {
          tryReadLatest();
        } else {
          readMinVersion();
        }
      }
    }

    private void readMinVersion() {
      try {
        incrementCount("calls");
        check.checkMinVersionRead(
            drawClient()
                .get(key, ReadOptions.of(ReadLevel.ANY).withMinVersion(check.getVersion())));
      } catch (LinealException e) {
        incrementCount("failed_calls");
        if (e instanceof RefusedException refusal
            && refusal.getStatus() == Status.VERSION_NOT_FOUND) {
          check.checkMinVersionRefusal();
        }
      }
    }

    private void readLatest() throws IOException {
      context.waitForEvent("a LATEST read of " + key, Duration.ofMinutes(5), this::tryReadLatest);
    }

    private boolean tryReadLatest() {
      try {
        incrementCount("calls");
        long startNanos = context.log.getElapsedNanos();
        VersionedRecord record = drawClient().get(key, LATEST);
        check.checkLatestRead(record, startNanos, context.log.getElapsedNanos(), cutNanos);
        return true;
      } catch (LinealException _) {
        incrementCount("failed_calls");
        return false;
      }
    }

    private LinealClient drawClient() {
      return clients.get(random.nextInt(clients.size()));
    }
  }
}
