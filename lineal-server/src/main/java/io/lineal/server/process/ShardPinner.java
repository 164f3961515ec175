package io.lineal.server.process;

import io.lineal.queue.net.ThreadScheduling;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Gives each shard thread of this process a CPU of its own (journal/cpu-placement.md).
 *
 * <p>It works from outside the threads and repeats, because a thread that a shard starts, as pools
 * do on demand, inherits the shard's CPU and has to be released again.
 */
public final class ShardPinner {
  private static final Pattern SHARD_NAME = Pattern.compile("shard(\\d+)-");

  // These run for many milliseconds at a time, and a pinned shard cannot move out of their way.
  private static final Pattern BACKGROUND_NAME =
      Pattern.compile("C[12] Compiler|store-write|store-prefault");
  private static final int BACKGROUND_NICENESS = 15;

  private static final long INTERVAL_MILLIS = 500;

  private final List<Integer> shardCpus;
  private final List<Integer> processCpus = ThreadScheduling.getProcessCpus();
  private Set<Integer> knownThreads = Set.of();
  private Set<Integer> settledThreads = Set.of();

  private ShardPinner(List<Integer> shardCpus) {
    this.shardCpus = shardCpus;
  }

  /** Pins shard {@code i} to element {@code i} of {@code shardCpus}, from now on. */
  public static void start(List<Integer> shardCpus, int shardCount) {
    ShardPinner pinner = new ShardPinner(shardCpus);
    if (shardCpus.size() != shardCount || !pinner.processCpus.containsAll(shardCpus)) {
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
    ThreadScheduling.setCpus(
        threadId,
        shard.lookingAt() ? List.of(shardCpus.get(Integer.parseInt(shard.group(1)))) : processCpus);
    if (BACKGROUND_NAME.matcher(name).lookingAt()) {
      ThreadScheduling.setNiceness(threadId, BACKGROUND_NICENESS);
    }
  }
}
