package io.lineal.check.fault;

import static io.lineal.check.verify.PurgeCheck.RETENTION;

import io.lineal.check.verify.Violation;
import io.lineal.client.LinealClient;
import io.lineal.client.LinealException;
import io.lineal.client.ReadOptions;
import io.lineal.client.Write;
import io.lineal.cluster.fault.Concurrently;
import io.lineal.cluster.fault.Concurrently.Step;
import io.lineal.cluster.fault.Fault;
import io.lineal.config.NodeConfig;
import io.lineal.config.Settings;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Faults while keys expire, are purged and are created again, with the shortest retention. */
final class PurgeScenario {
  static final Map<String, String> SETTINGS =
      Map.of(
          Settings.TOMBSTONE_RETENTION,
          RETENTION.toSeconds() + "s",
          Settings.FEED_RETENTION,
          RETENTION.toSeconds() + "s",
          "queue.retention_size",
          "8MiB",
          "replication.history_size",
          "4MiB",
          "storage.cache_size",
          "256MiB");

  private static final Duration PURGE_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration READER_INTERVAL = Duration.ofSeconds(2);
  private static final Duration CLOCK_STEP = Duration.ofDays(365);
  private static final int SENTINEL_KEY_COUNT = 32;
  private static final ReadOptions LATEST = ReadOptions.of(ReadLevel.LATEST);

  /** A round waits for checkpoints, which a log that fills makes ten times as frequent. */
  private static final Write FILLER_WRITE = Write.replace(Map.of("value", "x".repeat(8000)));

  private static final Duration FILLER_INTERVAL = Duration.ofMillis(50);

  private final CheckContext context;
  private final LinealClient client;
  private final PurgeTraffic traffic;
  private final PurgeReaders readers;
  private volatile boolean finished;
  private long fillerCount;

  private PurgeScenario(CheckContext context) {
    this.context = context;
    client = context.endpoints.getClient(0);
    traffic = new PurgeTraffic(context);
    readers = new PurgeReaders(context, traffic);
  }

  static void failNodes(CheckContext context) throws IOException, InterruptedException {
    PurgeScenario scenario = new PurgeScenario(context);
    scenario.runFaults(
        List.of(
            () -> {
              NodeScenarios.killLeader(context);
              context.waitUntilReady();
              NodeScenarios.freezeLeader(context);
            },
            () -> NodeScenarios.killCluster(context),
            () -> context.nodes.wipeNode(context.drawLeader(context.drawSite()))));
  }

  static void cutSiteOff(CheckContext context) throws IOException, InterruptedException {
    PurgeScenario scenario = new PurgeScenario(context);
    scenario.runFaults(List.of(scenario::cutLastSite, scenario::stopNodeDuringPurges));
  }

  static void stepClocks(CheckContext context) throws IOException, InterruptedException {
    PurgeScenario scenario = new PurgeScenario(context);
    List<String> keys = createSentinelKeys("long-lived-");
    Write write = FILLER_WRITE.withExpiry(ExpiryChange.after(Duration.ofDays(1)));
    keys.forEach(key -> scenario.client.write(key, write));
    scenario.runFaults(List.of(scenario::stepLeaderClock, scenario::stepAllClocks));
    context.addViolations(
        keys.stream()
            .filter(key -> !scenario.client.get(key, LATEST).isPresent())
            .map(key -> new Violation("P29", key + " has expired after a clock step", List.of()))
            .toList());
  }

  /** A purge precedes and follows each of {@code faults}. */
  private void runFaults(List<Step> faults) throws IOException, InterruptedException {
    context.addFinalCheck(this::addResults);
    Concurrently.runSteps(
        List.<Step>of(
            () -> repeatUntilFinished(FILLER_INTERVAL, this::writeFiller),
            () -> repeatUntilFinished(READER_INTERVAL, readers::verifyReplicas),
            () -> repeatUntilFinished(READER_INTERVAL, readers::advanceCurrentPair),
            () -> {
              try {
                Concurrently.runSteps(
                    List.<Step>of(traffic::runTraffic, () -> injectFaults(faults)));
                context.log.printProgress("Waiting until every tombstone is purged");
                context.waitForEvent(
                    "the purge of every tombstone", PURGE_TIMEOUT, readers::arePurgesFinished);
              } finally {
                finished = true;
              }
            }));
    readers.checkFinalState();
  }

  private void injectFaults(List<Step> faults) throws IOException, InterruptedException {
    try {
      Thread.sleep(RETENTION);
      readers.advanceStalePair();
      waitForPurge();
      for (Step fault : faults) {
        fault.run();
        context.waitUntilReady();
        waitForPurge();
      }
    } finally {
      traffic.stopTraffic();
    }
  }

  private void cutLastSite() throws IOException, InterruptedException {
    context.wan.cutSite(
        context.config.sites().getLast().id(),
        () -> {
          traffic.cutNanos = context.log.getElapsedNanos();
          Thread.sleep(RETENTION.multipliedBy(6));
          traffic.cutNanos = Long.MAX_VALUE;
        });
  }

  /** A round starts only after the previous one has completed, which the node then has missed. */
  private void stopNodeDuringPurges() throws IOException, InterruptedException {
    NodeConfig node = context.drawLeader(context.config.sites().getLast().id());
    context.nodes.failNodes(
        Fault.Kind.KILL,
        node.name(),
        node.site(),
        List.of(node),
        () -> {
          waitForPurge();
          waitForPurge();
        });
  }

  private void stepLeaderClock() throws IOException, InterruptedException {
    NodeConfig node = context.drawLeader(context.drawSite());
    for (Duration offset : List.of(CLOCK_STEP, CLOCK_STEP.negated(), Duration.ZERO)) {
      setClockOffset(node.name(), node.site(), List.of(node), offset);
    }
  }

  private void stepAllClocks() throws IOException, InterruptedException {
    traffic.mayExpireLate = true;
    for (Duration offset : List.of(CLOCK_STEP, Duration.ZERO)) {
      setClockOffset("all nodes", Fault.ALL_SITES, context.config.getNodes(), offset);
    }
  }

  private void setClockOffset(
      String target, int site, List<? extends NodeConfig> nodes, Duration offset)
      throws IOException, InterruptedException {
    context.log.recordFault(
        Fault.Kind.STEP_CLOCK,
        target + " to " + offset.toDays() + " days ahead",
        site,
        () -> {
          for (NodeConfig node : nodes) {
            context.getSandbox().getSuspender().setClockOffset(node.name(), offset);
          }
          Thread.sleep(RETENTION.multipliedBy(2));
        });
  }

  /** Deletes keys of all partitions, and waits until they have no version. */
  private void waitForPurge() throws IOException {
    List<String> keys = createSentinelKeys("sentinel-");
    for (String key : keys) {
      waitForCall(
          "a delete of " + key,
          () -> {
            client.write(key, FILLER_WRITE);
            return client.write(key, Write.delete()).version() > 0;
          });
    }
    for (String key : keys) {
      waitForCall("the purge of " + key, () -> client.get(key, LATEST).getVersion() == 0);
    }
    traffic.incrementCount("awaited_purges");
    context.log.printProgress("Deleted keys were purged");
  }

  private void waitForCall(String event, BooleanSupplier call) throws IOException {
    context.waitForEvent(
        event,
        PURGE_TIMEOUT,
        () -> {
          try {
            return call.getAsBoolean();
          } catch (LinealException _) {
            return false;
          }
        });
  }

  private static List<String> createSentinelKeys(String prefix) {
    return IntStream.range(0, SENTINEL_KEY_COUNT).mapToObj(index -> prefix + index).toList();
  }

  /** The outcome does not matter, and a record that a cut site masters must not delay the next. */
  private void writeFiller() {
    for (int site : context.endpoints.listSiteIds()) {
      String key = "filler-" + site + "-" + fillerCount % SENTINEL_KEY_COUNT;
      var _ = context.endpoints.getClient(site).writeAsync(Key.of(key), FILLER_WRITE);
    }
    fillerCount++;
  }

  private void repeatUntilFinished(Duration interval, Step step)
      throws IOException, InterruptedException {
    while (!finished) {
      step.run();
      Thread.sleep(interval);
    }
  }

  private void addResults() throws IOException {
    context.addViolations(List.copyOf(traffic.violations));
    traffic.counts.forEach(context::addCount);
    for (String name :
        List.of("inserts_before_purge", "inserts_after_purge", "expiries", "incremental_backups")) {
      if (!traffic.counts.containsKey(name)) {
        throw new IOException("the run has no " + name.replace('_', ' '));
      }
    }
  }
}
