package io.lineal.bench.generator;

import io.lineal.bench.driver.Connection;
import io.lineal.bench.driver.Driver;
import io.lineal.bench.driver.ExclusiveConnectionPool;
import io.lineal.bench.verify.ExpectedState;
import io.lineal.bench.workload.RequestStream;
import io.lineal.bench.workload.ShareSelection;
import io.lineal.bench.workload.Workload;
import io.lineal.cluster.CpuPlan;
import io.lineal.queue.net.ThreadScheduling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/** The generator threads of all sites for one run. One thread controls it. */
public final class Traffic implements AutoCloseable {
  /**
   * The operations per second for which a site gets one thread without pipelining, where each
   * request has system calls of its own.
   */
  private static final double UNPIPELINED_RATE_PER_THREAD = 10_000;

  private static final long RELOCATION_TICK_NANOS = 5_000_000;
  private static final long QUERY_TIMEOUT_SECONDS = 30;

  private final Driver driver;
  private final ExpectedState state;
  private final Workload workload;
  private final double rate;
  private final List<Worker> workers = new ArrayList<>();
  private final CompletableFuture<?> fatalFailure = new CompletableFuture<>();
  private List<Generator> generators = List.of();
  private long relocationCount;

  public Traffic(Driver driver, ExpectedState state, double rate) {
    this.driver = driver;
    this.state = state;
    this.rate = rate;
    workload = state.getWorkload();
  }

  /**
   * Opens the connections.
   *
   * @param exclusiveConnectionCount the number of connections that each have one request in flight,
   *     or 0 for one pipelined connection per thread
   */
  public void connectGenerators(int exclusiveConnectionCount, Duration tick) {
    List<RequestStream> streams = connectWorkers(exclusiveConnectionCount);
    SharedCounters counters = new SharedCounters(driver, state.getViolations());
    generators =
        IntStream.range(0, workers.size())
            .mapToObj(
                index ->
                    new Generator(
                        workers.get(index),
                        workers,
                        streams.get(index),
                        driver,
                        state,
                        counters,
                        tick.toNanos()))
            .toList();
    driver.getCpuPlan().ifPresent(this::pinThreads);
  }

  /** Returns the {@link System#nanoTime} at which the warm-up starts. */
  public long startSending() {
    long startNanos = System.nanoTime();
    workers.forEach(worker -> worker.setStartNanos(startNanos));
    for (int index = 0; index < workers.size(); index++) {
      workers.get(index).submitTask(generators.get(index)::runTick);
    }
    workers.getFirst().submitTask(this::relocateUsers);
    return startNanos;
  }

  public int getThreadCount() {
    return workers.size();
  }

  /** Returns true if the schedule has ended, and so has every request and probe. */
  public boolean isFinished() {
    // Two passes: a worker can hand a lag probe to another one that the first pass found idle.
    return IntStream.range(0, 2).noneMatch(pass -> queryWorkers(Worker::isIdle).contains(false));
  }

  /** Removes the results of the requests scheduled before {@code endSecond}, each with its site. */
  public void collectTallies(int endSecond, ObjIntConsumer<Tally> consumer) {
    List<List<Tally>> tallies = queryWorkers(worker -> worker.removeTallies(endSecond));
    for (int index = 0; index < workers.size(); index++) {
      int site = workers.get(index).getSite();
      tallies.get(index).forEach(tally -> consumer.accept(tally, site));
    }
  }

  @Override
  public void close() {
    workers.forEach(worker -> worker.getConnection().close());
  }

  /** Creates the workers, and returns the stream of each. */
  private List<RequestStream> connectWorkers(int exclusiveConnectionCount) {
    int[] threadCounts =
        computeThreadCounts(
            exclusiveConnectionCount == 0
                ? driver.getRatePerThread()
                : UNPIPELINED_RATE_PER_THREAD);
    int totalThreadCount = IntStream.of(threadCounts).sum();
    List<RequestStream> streams = new ArrayList<>();
    ShareSelection selection = new ShareSelection(driver.getShare());
    for (int site = 0; site < threadCounts.length; site++) {
      for (int index = 0; index < threadCounts[site]; index++) {
        int connectionShare = (exclusiveConnectionCount + workers.size()) / totalThreadCount;
        Connection connection =
            exclusiveConnectionCount == 0
                ? driver.connect(site)
                : new ExclusiveConnectionPool(
                    driver.connectGroup(site, Math.max(1, connectionShare)), driver.getTimeout());
        workers.add(new Worker(site, connection, workload.warmupSeconds(), fatalFailure));
        streams.add(
            new RequestStream(
                workload,
                rate,
                state.getHomes(),
                state.getOwnership(),
                selection,
                site,
                index,
                threadCounts[site]));
      }
    }
    return streams;
  }

  /** Gives each site a thread, then adds threads where the rate per thread is highest. */
  private int[] computeThreadCounts(double ratePerThread) {
    int siteCount = workload.getSiteCount();
    int reservedCount = driver.getCpuPlan().map(plan -> plan.getGeneratorCpus().size()).orElse(0);
    int limit = reservedCount > 0 ? reservedCount : Runtime.getRuntime().availableProcessors();
    double peakRate = rate * workload.burst().factor();
    double[] siteRates =
        IntStream.range(0, siteCount)
            .mapToDouble(
                site ->
                    peakRate * RequestStream.estimateSiteShare(workload, site, driver.getShare()))
            .toArray();
    int[] counts = new int[siteCount];
    Arrays.fill(counts, 1);
    for (int total = siteCount; total < limit; total++) {
      int busiest =
          IntStream.range(0, siteCount)
              .boxed()
              .max(Comparator.comparingDouble(site -> siteRates[site] / counts[site]))
              .orElseThrow();
      if (siteRates[busiest] / counts[busiest] > ratePerThread) {
        counts[busiest]++;
      }
    }
    return counts;
  }

  private void pinThreads(CpuPlan plan) {
    for (int threadId : ThreadScheduling.listThreadIds()) {
      if (ThreadScheduling.getThreadName(threadId).startsWith("ZWorker")) {
        ThreadScheduling.setCpus(threadId, plan.getCollectorCpus());
      }
    }
    List<Integer> cpus = plan.getGeneratorCpus();
    for (int index = 0; index < Math.min(workers.size(), cpus.size()); index++) {
      List<Integer> cpu = List.of(cpus.get(index));
      workers
          .get(index)
          .submitTask(() -> ThreadScheduling.setCpus(ThreadScheduling.CURRENT_THREAD, cpu));
    }
  }

  private void relocateUsers() {
    Worker worker = workers.getFirst();
    double elapsedSeconds = worker.getElapsedNanos() / 1e9;
    double relocationRate = workload.sites().relocationsPerSecond();
    if (elapsedSeconds < workload.warmupSeconds() + workload.durationSeconds()
        && relocationRate > 0
        && workload.getSiteCount() > 1) {
      for (; relocationCount < (long) (elapsedSeconds * relocationRate); relocationCount++) {
        state.getHomes().relocateUser();
      }
      worker.scheduleTask(this::relocateUsers, RELOCATION_TICK_NANOS);
    }
  }

  private <T> List<T> queryWorkers(Function<Worker, T> query) {
    List<CompletableFuture<T>> results =
        workers.stream()
            .map(worker -> worker.submitQuery(() -> query.apply(worker)))
            .map(result -> result.orTimeout(QUERY_TIMEOUT_SECONDS, TimeUnit.SECONDS))
            .toList();
    try {
      List<T> values = results.stream().map(CompletableFuture::join).toList();
      if (fatalFailure.isDone()) {
        fatalFailure.join();
      }
      return values;
    } catch (CompletionException e) {
      throw new IllegalStateException("a generator thread failed: " + e.getCause(), e);
    }
  }
}
