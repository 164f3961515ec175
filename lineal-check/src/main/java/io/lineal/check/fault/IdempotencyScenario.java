package io.lineal.check.fault;

import io.lineal.check.history.KeyedCall;
import io.lineal.check.history.KeyedCall.Kind;
import io.lineal.check.load.KeyedSender;
import io.lineal.check.verify.IdempotencyCheck;
import io.lineal.client.IdempotencyKey;
import io.lineal.client.LinealClient;
import io.lineal.client.LinealException;
import io.lineal.client.ReadOptions;
import io.lineal.client.VersionedRecord;
import io.lineal.cluster.fault.Concurrently;
import io.lineal.protocol.Limits;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * P33: increments counters with idempotency keys during faults and moves. Each write is repeated
 * through other interfaces and sites, at once and until after its key has expired.
 */
final class IdempotencyScenario {
  private static final int COUNTER_COUNT = 24;
  private static final int WRITER_COUNT = 16;
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(10);
  private static final Duration QUIET_DURATION = Duration.ofSeconds(8);

  /** Outlasts the retention of the first keys. */
  private static final Duration MIN_DURATION = Duration.ofSeconds(75);

  private static final int MAX_VIOLATION_COUNT = 20;
  private static final int RECENT_CALL_COUNT = 8;

  private final CheckContext context;
  private final KeyedSender sender;
  private final List<String> keys;
  private final List<KeyedCall> calls = Collections.synchronizedList(new ArrayList<>());
  private volatile boolean hasEnded;
  private volatile long lossMillis;

  IdempotencyScenario(CheckContext context, int siteCount) {
    this.context = context;
    this.sender = new KeyedSender(context.endpoints, siteCount);
    this.keys = IntStream.range(0, COUNTER_COUNT).mapToObj(index -> "keyed-" + index).toList();
  }

  static void failNodes(CheckContext context) throws IOException, InterruptedException {
    new IdempotencyScenario(context, /* siteCount= */ 1)
        .runTrafficDuring(
            () -> {
              NodeScenarios.killLeader(context);
              context.waitUntilReady();
              NodeScenarios.freezeLeader(context);
              context.waitUntilReady();
              context.wan.cutSite(context.drawSite(), () -> Thread.sleep(QUIET_DURATION));
              Thread.sleep(QUIET_DURATION);
              NodeScenarios.killCluster(context);
              context.waitUntilReady();
            });
  }

  /** The writes wait for two sites, so that the takeover loses none that was acknowledged. */
  static void takeOverSite(CheckContext context) throws IOException, InterruptedException {
    IdempotencyScenario scenario = new IdempotencyScenario(context, /* siteCount= */ 2);
    SiteTakeover takeover = new SiteTakeover(context, context.drawElement(context.config.sites()));
    scenario.runTrafficDuring(
        () -> {
          Instant lossTime = Instant.now();
          takeover.killSite();
          Thread.sleep(TakeoverScenarios.SILENCE_DURATION);
          takeover.takeOverSite(lossTime);
          scenario.lossMillis = System.currentTimeMillis();
          takeover.abandonSite();
        });
  }

  /** Returns true if a write has been applied, or has failed its condition. */
  boolean hasAnyResult() {
    return List.copyOf(calls).stream().anyMatch(call -> call.findResult() != null);
  }

  void runTrafficDuring(Concurrently.Step faults) throws IOException, InterruptedException {
    List<Concurrently.Step> steps = new ArrayList<>();
    for (int index = 0; index < WRITER_COUNT; index++) {
      RandomGenerator random = new SplittableRandom(context.random.nextLong());
      steps.add(() -> sendRequests(random));
    }
    steps.add(() -> injectFaults(faults));
    Concurrently.runSteps(steps);
    context.addFinalCheck(this::checkCounters);
  }

  private void injectFaults(Concurrently.Step faults) throws IOException, InterruptedException {
    Instant endTime = Instant.now().plus(MIN_DURATION);
    try {
      Thread.sleep(QUIET_DURATION);
      faults.run();
      Thread.sleep(
          Collections.max(List.of(Duration.between(Instant.now(), endTime), QUIET_DURATION)));
    } finally {
      hasEnded = true;
    }
  }

  private void sendRequests(RandomGenerator random) throws InterruptedException {
    while (!hasEnded) {
      double choice = random.nextDouble();
      try {
        if (calls.isEmpty() || choice < 0.3) {
          startCall(random);
        } else if (choice < 0.35) {
          drawClient(random).move(drawElement(keys, random), drawSite(random));
        } else {
          // The latest calls are still in progress on other threads.
          int callCount = calls.size();
          int firstIndex = choice < 0.6 ? Math.max(callCount - RECENT_CALL_COUNT, 0) : 0;
          KeyedCall call = calls.get(random.nextInt(firstIndex, callCount));
          sender.sendAttempt(
              call, /* hasOtherAmount= */ call.findResult() != null && choice > 0.95, random);
        }
      } catch (LinealException _) {
        // A move or a read may fail during a fault.
      }
      Thread.sleep(REQUEST_INTERVAL);
    }
  }

  /** A condition often names a later version, so that a repeat of a failed write could meet it. */
  private void startCall(RandomGenerator random) throws InterruptedException {
    String key = drawElement(keys, random);
    Long version =
        random.nextInt(3) == 0
            ? drawClient(random).get(key, ReadOptions.ANY).getVersion() + random.nextInt(3)
            : null;
    KeyedCall call =
        new KeyedCall(
            key, IdempotencyKey.generate().toString(), System.currentTimeMillis(), version);
    calls.add(call);
    do {
      sender.sendAttempt(call, /* hasOtherAmount= */ false, random);
    } while (call.findResult() == null && call.attempts().size() < 3);
  }

  private void checkCounters() throws IOException {
    LinealClient client = drawClient(context.random);
    for (String key : keys) {
      VersionedRecord record = client.get(key, ReadOptions.LATEST.withTimeout(Limits.MAX_TIMEOUT));
      long finalValue = Long.parseLong(record.toMap().getOrDefault(KeyedSender.FIELD_NAME, "0"));
      List<KeyedCall> counterCalls = calls.stream().filter(call -> call.key().equals(key)).toList();
      context.addViolations(
          IdempotencyCheck.checkCounter(counterCalls, finalValue, lossMillis).stream()
              .limit(MAX_VIOLATION_COUNT)
              .toList());
    }
    context.addCount("keyed_writes", calls.size());
    context.addCount(
        "keyed_writes_without_result",
        calls.stream().filter(call -> call.findResult() == null).count());
    for (Kind kind :
        List.of(Kind.APPLIED, Kind.CONDITION_FAILED, Kind.KEY_REUSED, Kind.KEY_EXPIRED)) {
      long repeatCount =
          calls.stream()
              .flatMap(call -> call.attempts().stream().skip(1))
              .filter(attempt -> attempt.answer().kind() == kind)
              .count();
      context.addCount("repeats_" + kind.name().toLowerCase(Locale.ROOT), repeatCount);
      if (repeatCount == 0) {
        throw new IOException("expected a repeat with the answer " + kind);
      }
    }
  }

  private LinealClient drawClient(RandomGenerator random) {
    return context.endpoints.getClient(drawSite(random));
  }

  private int drawSite(RandomGenerator random) {
    return drawElement(context.endpoints.listSiteIds(), random);
  }

  private static <T> T drawElement(List<T> elements, RandomGenerator random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
