package io.lineal.check.fault;

import io.lineal.check.verify.AliasCheck;
import io.lineal.check.verify.AliasCheck.Interval;
import io.lineal.check.verify.Violation;
import io.lineal.client.AliasTakenException;
import io.lineal.client.LinealClient;
import io.lineal.client.LinealException;
import io.lineal.client.ReadOptions;
import io.lineal.client.UnknownOutcomeException;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.cluster.fault.Concurrently;
import io.lineal.protocol.Key;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Writers that each own a record, and compete for a few aliases from changing sites; readers by
 * alias; and races of all sites for new aliases.
 */
final class AliasTraffic {
  private static final int WRITER_COUNT = 16;
  private static final int ALIAS_COUNT = 24;
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(20);
  private static final Duration RACE_INTERVAL = Duration.ofMillis(200);

  /** Each write repeats the record's aliases in this field, so that a read tests atomicity. */
  private static final String COPY_FIELD = "aliases";

  final List<String> keys;
  final List<String> aliases;
  final Queue<Violation> violations = new ConcurrentLinkedQueue<>();
  final Map<String, Long> counts = new ConcurrentSkipListMap<>();

  /** By alias, the keys of the races' winners. Each has asked for two sites, if there are two. */
  final Map<String, String> winners = new ConcurrentHashMap<>();

  private final CheckContext context;
  private final AliasCheck check = new AliasCheck();
  private final String prefix;
  private volatile List<Integer> sites;
  private volatile long checkedEndNanos = Long.MAX_VALUE;
  private volatile boolean isStopping;

  /** Several instances with one {@code context} use the same records and aliases, in turn. */
  AliasTraffic(CheckContext context, String phaseName) {
    this.context = context;
    this.prefix = context.runId + "-" + phaseName;
    this.sites = List.copyOf(context.endpoints.listSiteIds());
    this.keys = createNames("-user-", WRITER_COUNT);
    this.aliases = createNames("-email-", ALIAS_COUNT);
  }

  private List<String> createNames(String infix, int count) {
    return IntStream.range(0, count).mapToObj(index -> context.runId + infix + index).toList();
  }

  /** Sends requests during {@code faults}, after which all remaining sites must serve. */
  void runDuring(Concurrently.Step faults) throws IOException, InterruptedException {
    List<Concurrently.Step> steps = new ArrayList<>();
    steps.add(
        () -> {
          try {
            faults.run();
          } finally {
            isStopping = true;
          }
        });
    for (String key : keys) {
      Writer writer = new Writer(key, new SplittableRandom(context.random.nextLong()));
      writer.adoptRecord();
      steps.add(writer::sendRequests);
    }
    steps.add(this::runRaces);
    Concurrently.runSteps(steps);
    violations.addAll(check.findViolations(checkedEndNanos));
  }

  /** From now on writes can be lost, so no call is checked, except for a race's winner. */
  void startSiteLoss() {
    checkedEndNanos = System.nanoTime();
  }

  void removeSite(int site) {
    sites = sites.stream().filter(other -> other != site).toList();
  }

  private boolean isChecked() {
    return checkedEndNanos == Long.MAX_VALUE;
  }

  private void countEvent(String name) {
    counts.merge(name, 1L, Long::sum);
  }

  private void runRaces() throws InterruptedException {
    for (int round = 0; !isStopping; round++) {
      List<String> names = List.of(prefix + "-name-" + round, prefix + "-phone-" + round);
      List<Integer> raceSites = sites;
      Write claim =
          Write.replace(Map.of()).withAliases(names).withSiteCount(Math.min(2, raceSites.size()));
      List<CompletableFuture<String>> calls = new ArrayList<>();
      for (int site : raceSites) {
        String key = prefix + "-racer-" + round + "-" + site;
        calls.add(
            context
                .endpoints
                .getClient(site)
                .writeAsync(Key.of(key), claim)
                .handle(
                    (_, failure) -> {
                      if (failure == null) {
                        names.forEach(name -> winners.put(name, key));
                        return "won";
                      }
                      return LinealException.unwrap(failure) instanceof AliasTakenException
                          ? "taken"
                          : "failed";
                    }));
      }
      List<String> results = calls.stream().map(CompletableFuture::join).toList();
      long winnerCount = results.stream().filter("won"::equals).count();
      if (winnerCount > 1 || (winnerCount == 0 && !results.contains("failed"))) {
        violations.add(
            AliasCheck.createViolation("a race for " + names + " ended with " + results));
      }
      countEvent(winnerCount == 1 ? "alias_races_won" : "alias_races_failed");
      Thread.sleep(RACE_INTERVAL);
    }
  }

  /** The only writer of {@code key}, which so always knows the record's aliases. */
  private final class Writer {
    private final String key;
    private final RandomGenerator random;
    private Set<String> held = Set.of();

    Writer(String key, RandomGenerator random) {
      this.key = key;
      this.random = random;
    }

    void adoptRecord() {
      held = Set.copyOf(drawClient().get(key, ReadOptions.LATEST).getAliases());
      check.addWrite(key, held, new Interval(System.nanoTime(), System.nanoTime()));
      if (!held.isEmpty()) { // A repair may have removed one.
        drawClient().update(key, createCopy(held));
      }
    }

    void sendRequests() throws InterruptedException {
      while (!isStopping) {
        try {
          switch (random.nextInt(10)) {
            case 0 -> applyWrite(Write.delete(), Set.of());
            case 1 -> drawClient().move(key, drawSite());
            case 2, 3, 4, 5 -> changeAliases();
            default -> readByAlias();
          }
        } catch (LinealException _) {
          countEvent("failed_alias_requests");
        }
        Thread.sleep(REQUEST_INTERVAL);
      }
    }

    private void changeAliases() throws InterruptedException {
      Set<String> added = new TreeSet<>(List.of(drawAlias(), drawAlias()));
      Set<String> result = new TreeSet<>(added);
      boolean replaces = random.nextBoolean();
      held.stream().filter(_ -> !replaces && random.nextInt(3) == 0).forEach(result::add);
      Write write =
          replaces
              ? Write.replace(createCopy(result))
              : Write.update(createCopy(result))
                  .withoutAliases(held.stream().filter(alias -> !result.contains(alias)).toList());
      applyWrite(write.withAliases(added), result);
    }

    private void applyWrite(Write write, Set<String> result) throws InterruptedException {
      long startNanos = System.nanoTime();
      try {
        drawClient().write(key, write);
        countEvent("alias_writes");
      } catch (AliasTakenException taken) {
        check.addTakenAlias(taken.getAlias(), key, new Interval(startNanos, System.nanoTime()));
        countEvent("taken_aliases");
        return;
      } catch (UnknownOutcomeException _) {
        countEvent("unknown_alias_writes");
        if (!isApplied(result)) {
          return;
        }
      }
      held = result;
      check.addWrite(key, held, new Interval(startNanos, System.nanoTime()));
    }

    /**
     * T2: a read shows the outcome. Without one, the write counts as applied at any time so far.
     */
    private boolean isApplied(Set<String> result) throws InterruptedException {
      long deadlineNanos = System.nanoTime() + Duration.ofMinutes(3).toNanos();
      while (System.nanoTime() - deadlineNanos < 0 && isChecked()) {
        try {
          return Set.copyOf(drawClient().get(key, ReadOptions.LATEST).getAliases()).equals(result);
        } catch (LinealException _) {
          Thread.sleep(REQUEST_INTERVAL);
        }
      }
      return true;
    }

    private void readByAlias() {
      String alias = drawAlias();
      long startNanos = System.nanoTime();
      Optional<VersionedRecord> found = drawClient().getByAlias(alias, ReadOptions.LATEST);
      check.addLookup(
          alias,
          found.map(record -> record.getKey().toString()).orElse(null),
          new Interval(startNanos, System.nanoTime()));
      countEvent(found.isPresent() ? "found_aliases" : "absent_aliases");
      if (found.isPresent()
          && isChecked()
          && !found.get().toMap().equals(createCopy(Set.copyOf(found.get().getAliases())))) {
        violations.add(
            AliasCheck.createViolation(
                "the aliases and the fields are of different writes",
                found.get(),
                found.get().getAliases(),
                found.get().toMap()));
      }
    }

    private static Map<String, String> createCopy(Set<String> aliases) {
      return Map.of(COPY_FIELD, String.join(" ", new TreeSet<>(aliases)));
    }

    private String drawAlias() {
      return aliases.get(random.nextInt(aliases.size()));
    }

    private int drawSite() {
      List<Integer> current = sites;
      return current.get(random.nextInt(current.size()));
    }

    private LinealClient drawClient() {
      return context.endpoints.getClient(drawSite());
    }
  }
}
