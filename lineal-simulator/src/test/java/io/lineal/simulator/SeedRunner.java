package io.lineal.simulator;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** Runs a range of seeds in parallel, and collects their failures and coverage. */
public final class SeedRunner {
  private static final int MAX_LISTED_SEEDS = 8;

  private final SortedMap<Long, Throwable> failures = new TreeMap<>();
  private final Map<Coverage, Long> seedCounts = new EnumMap<>(Coverage.class);

  SeedRunner(long firstSeed, long seedCount) {
    LongStream.range(firstSeed, firstSeed + seedCount).parallel().forEach(this::runSeed);
  }

  /** Takes the first seed and the seed count. Exits with status 1 if a seed fails. */
  public static void main(String[] arguments) {
    if (arguments.length != 2) {
      System.err.println("usage: SeedRunner FIRST_SEED SEED_COUNT");
      System.exit(2);
    }
    SeedRunner runner = new SeedRunner(Long.parseLong(arguments[0]), Long.parseLong(arguments[1]));
    System.out.println("Seeds that reached each path: " + runner.seedCounts);
    runner.printFailures();
    System.out.printf("%d of %s seeds failed%n", runner.failures.size(), arguments[1]);
    System.exit(runner.failures.isEmpty() ? 0 : 1);
  }

  SortedMap<Long, Throwable> getFailures() {
    return failures;
  }

  /** Returns, for each path that was reached, the number of seeds that reached it. */
  Map<Coverage, Long> getSeedCounts() {
    return seedCounts;
  }

  private void runSeed(long seed) {
    Simulation simulation = new Simulation(seed);
    try {
      simulation.run();
    } catch (Violation | RuntimeException failure) {
      synchronized (this) {
        failures.put(seed, failure);
      }
    }
    synchronized (this) {
      simulation.getCoverage().keySet().forEach(path -> seedCounts.merge(path, 1L, Long::sum));
    }
  }

  /** Prints the seeds that broke each property, and the first one's failure. */
  private void printFailures() {
    Map<String, List<Long>> seedsByCause = new TreeMap<>();
    failures.forEach(
        (seed, failure) -> {
          String cause =
              failure instanceof Violation violation
                  ? violation.getProperty()
                  : failure.getClass().getSimpleName();
          seedsByCause.computeIfAbsent(cause, _ -> new ArrayList<>()).add(seed);
        });
    seedsByCause.forEach(
        (cause, seeds) -> {
          List<Long> listed = seeds.subList(0, Math.min(seeds.size(), MAX_LISTED_SEEDS));
          System.out.printf("FAILED %s: %d seeds, first %s%n", cause, seeds.size(), listed);
          requireNonNull(failures.get(seeds.getFirst())).printStackTrace(System.out);
        });
  }
}
