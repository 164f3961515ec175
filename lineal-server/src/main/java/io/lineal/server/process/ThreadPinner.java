package io.lineal.server.process;

import io.lineal.queue.net.ThreadScheduling;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Gives each shard thread of this process a CPU of its own, and confines its background threads to
 * the CPUs of {@link #BACKGROUND_CPUS_PROPERTY} (journal/cpu-placement.md).
 *
 * <p>Both are off by default, because a pinned thread cannot leave a CPU that another process
 * takes. Turn them on where the CPUs are reserved for the node: pinning lowered the read p99 from
 * 11 to 30 ms to 4.4 ms, at 300,000 operations/s on 32 vCPUs.
 *
 * <p>It works from outside the threads and repeats, because a thread that a shard starts, as pools
 * do on demand, inherits the shard's CPU and has to be released again.
 */
public final class ThreadPinner {
  /** The system property that lists the background threads' CPUs, separated by commas. */
  public static final String BACKGROUND_CPUS_PROPERTY = "lineal.background.cpus";

  private static final Pattern SHARD_NAME = Pattern.compile("shard(\\d+)-");

  // These run for many milliseconds at a time, and a pinned shard cannot move out of their way.
  private static final Pattern BACKGROUND_NAME =
      Pattern.compile("C2 Compiler|ZWorker|store-write|store-prefault|journal-allocat");

  // A collector that falls behind stalls the shards, so it keeps its priority.
  private static final Pattern LOW_PRIORITY_NAME =
      Pattern.compile("C[12] Compiler|store-write|store-prefault");
  private static final int BACKGROUND_NICENESS = 15;

  private static final long INTERVAL_MILLIS = 500;

  private final List<Integer> shardCpus;
  private final List<Integer> processCpus = ThreadScheduling.getProcessCpus();
  private final List<Integer> backgroundCpus;
  private Set<Integer> knownThreads = Set.of();
  private Set<Integer> settledThreads = Set.of();

  private ThreadPinner(List<Integer> shardCpus) {
    this.shardCpus = shardCpus;
    String property = System.getProperty(BACKGROUND_CPUS_PROPERTY);
    this.backgroundCpus =
        property == null
            ? processCpus
            : Arrays.stream(property.split(",")).map(Integer::valueOf).toList();
  }

  /** Pins shard {@code i} to element {@code i} of {@code shardCpus}, if that is not empty. */
  public static void start(List<Integer> shardCpus, int shardCount) {
    if (shardCpus.isEmpty() && System.getProperty(BACKGROUND_CPUS_PROPERTY) == null) {
      return;
    }
    ThreadPinner pinner = new ThreadPinner(shardCpus);
    if (!shardCpus.isEmpty()
        && (shardCpus.size() != shardCount || !pinner.processCpus.containsAll(shardCpus))) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "--shard-cpus is %s; expected %d (storage.threads) of the CPUs %s",
              shardCpus,
              shardCount,
              pinner.processCpus));
    }
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("pinner").daemon().factory())
            .scheduleWithFixedDelay(
                pinner::placeNewThreads, 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Places each thread twice, because for a moment a new one still has the name of its parent. */
  private void placeNewThreads() {
    Set<Integer> threads = ThreadScheduling.listThreadIds();
    threads.stream().filter(thread -> !settledThreads.contains(thread)).forEach(this::placeThread);
    settledThreads = knownThreads;
    knownThreads = threads;
  }

  private void placeThread(int threadId) {
    String name = ThreadScheduling.getThreadName(threadId);
    Matcher shard = SHARD_NAME.matcher(name);
    if (BACKGROUND_NAME.matcher(name).lookingAt()) {
      ThreadScheduling.setCpus(threadId, backgroundCpus);
    } else if (!shardCpus.isEmpty()) {
      ThreadScheduling.setCpus(
          threadId,
          shard.lookingAt()
              ? List.of(shardCpus.get(Integer.parseInt(shard.group(1))))
              : processCpus);
    }
    if (LOW_PRIORITY_NAME.matcher(name).lookingAt()) {
      ThreadScheduling.setNiceness(threadId, BACKGROUND_NICENESS);
    }
  }
}
