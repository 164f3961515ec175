package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.simulator.AliasWorkload.PlantedBug;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The alias protocol on real replicas, under the faults of {@link Simulation}. */
class AliasSimulationTest {
  private static final long FIRST_SEED = Long.getLong("simulator.seed", 0);
  private static final int SEED_COUNT = Integer.getInteger("simulator.aliasSeedCount", 150);

  private final Map<String, Integer> resultCounts = new ConcurrentSkipListMap<>();

  @Test
  void fixedSeedsKeepEveryProperty() {
    Map<Long, String> failures = new ConcurrentSkipListMap<>();
    LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
        .parallel()
        .forEach(
            seed -> {
              try {
                runSeed(seed, PlantedBug.NONE);
              } catch (Violation | RuntimeException failure) {
                failures.put(seed, "\n" + failure);
              }
            });

    System.out.println("Alias results: " + resultCounts);
    assertThat(failures).isEmpty();
    assertThat(
            Stream.of(
                "OK",
                "ALIAS_TAKEN",
                "CONDITION_FAILED",
                "UNKNOWN",
                "found",
                "not found",
                "invalidation",
                "seeds with lost writes"))
        .allMatch(name -> resultCounts.getOrDefault(name, 0) > 0);
  }

  @ParameterizedTest
  @CsvSource({
    "UNCONDITIONAL_COMMIT, alias lost",
    "UNCONDITIONAL_ENTRY_WRITE, alias lost",
    "STALE_READS, wrong lookup"
  })
  void checkerFindsPlantedBug(PlantedBug bug, String property) {
    assertThat(LongStream.range(0, 100).anyMatch(seed -> violatesProperty(seed, bug, property)))
        .isTrue();
  }

  private boolean violatesProperty(long seed, PlantedBug bug, String property) {
    try {
      runSeed(seed, bug);
      return false;
    } catch (Violation violation) {
      return violation.getProperty().equals(property);
    }
  }

  private void runSeed(long seed, PlantedBug bug) {
    Environment environment = new Environment(seed);
    boolean purges = environment.drawBoolean(0.15);
    Configuration configuration =
        new Configuration(
                Stream.generate(() -> environment.random.nextInt(1, 3))
                    .limit(environment.drawElement(List.of(1, 2, 3, 3, 5)))
                    .toList(),
                /* importsByValue= */ true,
                /* suspicionTimeout= */ Duration.ofMillis(250),
                /* historyBytes= */ 1 << 20,
                /* memoryBytes= */ 1L << 30,
                /* retentionBytes= */ environment.drawElement(List.of(4000L, 1L << 20)),
                /* maxLogBytes= */ 1L << 30,
                FaultRates.draw(environment))
            .withTombstoneRetention(
                purges ? Configuration.SHORT_TOMBSTONE_RETENTION : Duration.ofDays(1));
    Cluster cluster = new Cluster(environment, configuration);
    Client client = new Client(cluster);
    LivenessChecker liveness = new LivenessChecker(cluster, client);
    FaultInjector faults = new FaultInjector(cluster);
    AliasWorkload workload = new AliasWorkload(cluster, bug);
    liveness.checkConvergence();

    boolean losesSite = environment.drawBoolean(0.3);
    long durationNanos = (purges ? 90 : losesSite ? 40 : 8) * SECOND;
    environment.setFaultsEnabled(true);
    for (int burstCount = 8; burstCount > 0; burstCount--) {
      environment.loop.schedule(
          environment.random.nextLong(durationNanos - SECOND),
          () -> {
            workload.scheduleOperations(environment.drawElement(List.of(5, 20, 40)), SECOND);
            if (environment.drawBoolean(0.5)) {
              environment.loop.schedule(environment.random.nextLong(SECOND), faults::injectFault);
            }
          });
    }
    TakeoverInjector takeovers =
        new TakeoverInjector(cluster, faults, new Workload(cluster, client));
    if (losesSite) {
      long lossNanos = environment.random.nextLong(2 * SECOND, 10 * SECOND);
      environment.loop.schedule(
          lossNanos - 500 * MILLISECOND, () -> workload.scheduleOperations(60, 3 * SECOND));
      environment.loop.schedule(
          lossNanos,
          environment.drawBoolean(0.7)
              ? takeovers::startRandomLoss
              : () -> faults.destroySite(cluster.drawSite()));
    }
    environment.loop.runFor(durationNanos);
    environment.setFaultsEnabled(false);
    faults.repairAll();
    liveness.checkSitesServing();
    liveness.checkConvergence();
    takeovers.rejoinSomeSites(liveness);
    liveness.checkConvergence();
    environment.loop.runFor(2 * AliasWorkload.TIMEOUT);

    checkRecovery(environment, workload);
    workload.resultCounts.forEach((name, count) -> resultCounts.merge(name, count, Integer::sum));
    resultCounts.merge(
        "seeds with lost writes", workload.checker.hasLostWrites() ? 1 : 0, Integer::sum);
  }

  /** No crash has left an alias blocked, or an entry that a sweep cannot delete. */
  private static void checkRecovery(Environment environment, AliasWorkload workload) {
    if (environment.random.nextBoolean()) {
      workload.checkSweep();
    }
    workload.deleteAllRecords();
    workload.checkRace(
        AliasWorkload.KEYS.stream()
            .map(
                _ ->
                    Stream.generate(() -> environment.drawElement(AliasWorkload.ALIASES))
                        .limit(3)
                        .toList())
            .toList());
    environment.loop.runFor(2 * SECOND);
    workload.checkSweep();
    workload.deleteAllRecords();
    workload.checkSweep();
  }
}
