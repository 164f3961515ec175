package io.lineal.check.fault;

import io.lineal.check.verify.ExpiryCheck;
import io.lineal.check.verify.Violation;
import io.lineal.client.LinealClient;
import io.lineal.client.LinealException;
import io.lineal.client.ReadOptions;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.cluster.fault.Concurrently;
import io.lineal.config.SiteConfig;
import io.lineal.protocol.ReadLevel;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * Every site writes and reads short-lived records, during failovers, a cut and a restart of all.
 */
final class ExpiryScenario {
  private static final Duration MAX_TIME_TO_LIVE = Duration.ofSeconds(8);
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(10);
  private static final double WRITE_PROBABILITY = 0.2;
  private static final int RECENT_RECORD_COUNT = 100;
  private static final int MAX_VIOLATION_COUNT = 20;
  private static final List<ReadLevel> LEVELS = List.of(ReadLevel.values());

  private final CheckContext context;
  private final List<Written> records = new CopyOnWriteArrayList<>();
  private final Queue<Violation> violations = new ConcurrentLinkedQueue<>();
  private final AtomicLong presentCount = new AtomicLong();
  private final AtomicLong absentCount = new AtomicLong();
  private final AtomicLong failureCount = new AtomicLong();
  private volatile boolean recovered;

  private record Written(String key, long version, Instant expiryTime) {}

  private ExpiryScenario(CheckContext context) {
    this.context = context;
  }

  static void runRound(CheckContext context) throws IOException, InterruptedException {
    ExpiryScenario scenario = new ExpiryScenario(context);
    List<Concurrently.Step> steps = new ArrayList<>();
    for (SiteConfig site : context.config.sites()) {
      RandomGenerator random = new SplittableRandom(context.random.nextLong());
      steps.add(() -> scenario.sendRequests(context.endpoints.getClient(site.id()), random));
    }
    steps.add(scenario::injectFaults);
    Concurrently.runSteps(steps);
    Thread.sleep(MAX_TIME_TO_LIVE.plusSeconds(2));
    context.addFinalCheck(scenario::checkDeletes);
  }

  private void injectFaults() throws IOException, InterruptedException {
    try {
      Thread.sleep(MAX_TIME_TO_LIVE);
      NodeScenarios.killLeader(context);
      context.waitUntilReady();
      NodeScenarios.freezeLeader(context);
      context.waitUntilReady();
      context.wan.cutSite(context.drawSite(), () -> Thread.sleep(MAX_TIME_TO_LIVE));
      Thread.sleep(MAX_TIME_TO_LIVE);
      NodeScenarios.killCluster(context);
      context.waitUntilReady();
    } finally {
      recovered = true;
    }
  }

  private void sendRequests(LinealClient client, RandomGenerator random)
      throws InterruptedException {
    while (!recovered) {
      try {
        if (records.isEmpty() || random.nextDouble() < WRITE_PROBABILITY) {
          writeRecord(client, random);
        } else {
          readRecord(client, random);
        }
      } catch (LinealException _) {
        failureCount.incrementAndGet();
      }
      Thread.sleep(REQUEST_INTERVAL);
    }
  }

  private void writeRecord(LinealClient client, RandomGenerator random) {
    String key = "expiring-" + Long.toHexString(random.nextLong());
    Instant expiryTime =
        Instant.ofEpochMilli(
            System.currentTimeMillis() + random.nextLong(MAX_TIME_TO_LIVE.toMillis()));
    Write write = Write.replace(Map.of("user", key)).withExpiryTime(expiryTime);
    records.add(new Written(key, client.write(key, write).version(), expiryTime));
  }

  private void readRecord(LinealClient client, RandomGenerator random) {
    int recordCount = records.size();
    Written written =
        records.get(random.nextInt(Math.max(recordCount - RECENT_RECORD_COUNT, 0), recordCount));
    ReadLevel level = LEVELS.get(random.nextInt(LEVELS.size()));
    Instant startTime = Instant.now();
    VersionedRecord record =
        client.get(written.key, ReadOptions.of(level).withMinVersion(written.version));
    ExpiryCheck.checkRead(record, written.expiryTime, startTime, Instant.now())
        .ifPresent(violations::add);
    (record.isPresent() ? presentCount : absentCount).incrementAndGet();
  }

  /** An {@code ANY} read causes no delete, so this checks that the masters found the records. */
  private void checkDeletes() throws IOException {
    for (SiteConfig site : context.config.sites()) {
      LinealClient client = context.endpoints.getClient(site.id());
      for (Written written : records) {
        ExpiryCheck.checkDeleted(
                client.get(written.key, ReadOptions.of(ReadLevel.ANY)), written.version)
            .ifPresent(violations::add);
      }
    }
    context.addViolations(violations.stream().limit(MAX_VIOLATION_COUNT).toList());
    context.addCount("expiring_records", records.size());
    context.addCount("reads_before_expiry", presentCount.get());
    context.addCount("reads_after_expiry", absentCount.get());
    context.addCount("failed_expiry_requests", failureCount.get());
    if (presentCount.get() == 0 || absentCount.get() == 0) {
      throw new IOException("expected reads both before and after an expiry time");
    }
  }
}
