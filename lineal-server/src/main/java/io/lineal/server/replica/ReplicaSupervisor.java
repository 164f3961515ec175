package io.lineal.server.replica;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lineal.server.placement.ReplicaState;
import io.lineal.server.placement.SiteView;
import io.lineal.status.ReplicaReport;
import io.lineal.store.disk.CorruptStoreException;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one partition's replica running: restarts it from its checkpoint after a failure, and from
 * an empty store after corruption or on request. {@link #run} has a thread of its own, because
 * opening a store blocks.
 */
final class ReplicaSupervisor {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaSupervisor.class);
  private static final Duration MIN_RESTART_DELAY = Duration.ofMillis(500);
  private static final Duration MAX_RESTART_DELAY = Duration.ofSeconds(30);

  /** Long enough for a stale announcement of a leader to expire. */
  private static final Duration REBUILD_DELAY = Duration.ofSeconds(1);

  private static final int MAX_REBUILD_DELAY_COUNT = 5;

  private final AtomicReference<@Nullable CompletableFuture<Optional<String>>> rebuildRequest =
      new AtomicReference<>();
  private final CompletableFuture<@Nullable Void> stopRequest = new CompletableFuture<>();
  private final ReplicaEnvironment environment;
  private final int partition;
  private volatile @Nullable ReplicaRunner runner;
  private volatile String problem = "opening the store";

  ReplicaSupervisor(ReplicaEnvironment environment, int partition) {
    this.environment = environment;
    this.partition = partition;
  }

  /** Returns after {@link #requestStop}, when the replica has stopped. */
  void run() {
    environment.publishState(ReplicaState.createUnavailable(partition));
    Duration restartDelay = MIN_RESTART_DELAY;
    while (!stopRequest.isDone()) {
      long startNanos = System.nanoTime();
      Throwable failure = runOnce();
      CompletableFuture<Optional<String>> rebuild = rebuildRequest.getAndSet(null);
      if (rebuild != null) {
        rebuild.complete(replaceStoreOnRequest());
      }
      if (failure == null) {
        problem = "stopped";
        continue;
      }
      LOG.error("The replica of partition {} has stopped", partition, failure);
      problem = "stopped by " + failure;
      if (failure instanceof CorruptStoreException corruption) {
        replaceCorruptStore(corruption);
      }
      if (System.nanoTime() - startNanos > MAX_RESTART_DELAY.toNanos()) {
        restartDelay = MIN_RESTART_DELAY;
      }
      waitUnlessStopped(restartDelay);
      restartDelay = Collections.min(List.of(restartDelay.multipliedBy(2), MAX_RESTART_DELAY));
    }
  }

  void requestStop() {
    stopRequest.complete(null);
    ReplicaRunner current = runner;
    if (current != null) {
      current.stop();
    }
  }

  /** Returns, once the store is set aside or kept, the cause of a refusal if there is one. */
  CompletableFuture<Optional<String>> requestRebuild() {
    ReplicaRunner current = runner;
    CompletableFuture<Optional<String>> result = new CompletableFuture<>();
    if (!hasOtherReadableReplica()) {
      result.complete(Optional.of("the site has no other readable replica to copy from"));
    } else if (current == null || !rebuildRequest.compareAndSet(null, result)) {
      result.complete(Optional.of("the replica is restarting"));
    } else {
      current.stop();
    }
    return result;
  }

  @Nullable ReplicaRunner getRunner() {
    return runner;
  }

  CompletableFuture<ReplicaReport> collectReport() {
    ReplicaRunner current = runner;
    return current != null
        ? current.collectReport()
        : CompletableFuture.completedFuture(ReplicaReport.createStopped(partition, problem));
  }

  private @Nullable Throwable runOnce() {
    try {
      ReplicaRunner started = new ReplicaRunner(environment, partition);
      CompletableFuture<@Nullable Throwable> termination = started.start();
      runner = started;
      if (stopRequest.isDone()) {
        started.stop();
      }
      CompletableFuture.anyOf(termination, started.getDurability()).join();
      if (started.getDurability().isDone()) {
        deleteReplacedStore();
      }
      return termination.join();
    } catch (IOException | RuntimeException | LinkageError e) {
      return e;
    } finally {
      runner = null;
    }
  }

  /** Without a replica to copy from, the store is opened again: its disk may have recovered. */
  private void replaceCorruptStore(CorruptStoreException cause) {
    problem = "waiting for a readable replica at this site to rebuild from: " + cause.getMessage();
    long startNanos = System.nanoTime();
    while (!hasOtherReadableReplica()) {
      if (stopRequest.isDone() || System.nanoTime() - startNanos > MAX_RESTART_DELAY.toNanos()) {
        return;
      }
      waitUnlessStopped(MIN_RESTART_DELAY);
    }
    var _ = startReplacement();
  }

  /**
   * Requires that another node leads after this replica has stopped, so that concurrent requests
   * cannot empty all replicas of the site.
   */
  private Optional<String> replaceStoreOnRequest() {
    problem = "rebuilding on request";
    for (int count = 0; count < MAX_REBUILD_DELAY_COUNT; count++) {
      waitUnlessStopped(REBUILD_DELAY);
      int leader = environment.monitor().getView().leaders().get(partition);
      if (!stopRequest.isDone()
          && leader != SiteView.NO_LEADER
          && leader != environment.self().id()
          && hasOtherReadableReplica()) {
        return startReplacement();
      }
    }
    return Optional.of("no other replica of the site took over as the leader");
  }

  /** Returns the cause of a failure, if any. */
  private Optional<String> startReplacement() {
    try {
      environment.stores().startReplacement(partition);
      LOG.warn(
          "The replica of partition {} is copied from a peer; its files are kept until then",
          partition);
      return Optional.empty();
    } catch (IOException e) {
      LOG.error("Cannot replace the replica of partition {}", partition, e);
      return Optional.of("cannot replace the replica: " + e);
    }
  }

  private void deleteReplacedStore() {
    try {
      environment.stores().deleteReplaced(partition);
    } catch (IOException e) {
      LOG.error("Cannot delete the replaced files of partition {}", partition, e);
    }
  }

  private boolean hasOtherReadableReplica() {
    return environment
        .monitor()
        .getView()
        .hasOtherReadableReplica(partition, environment.self().id());
  }

  private void waitUnlessStopped(Duration duration) {
    stopRequest.copy().completeOnTimeout(null, duration.toNanos(), NANOSECONDS).join();
  }
}
