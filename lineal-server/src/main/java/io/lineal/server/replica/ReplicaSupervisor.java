package io.lineal.server.replica;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lineal.server.placement.ReplicaState;
import io.lineal.store.CorruptStoreException;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one partition's replica running: restarts it from its checkpoint after a failure, and from
 * an empty store after corruption. {@link #run} has a thread of its own, because opening a store
 * blocks.
 */
final class ReplicaSupervisor {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaSupervisor.class);
  private static final Duration MIN_RESTART_DELAY = Duration.ofMillis(500);
  private static final Duration MAX_RESTART_DELAY = Duration.ofSeconds(30);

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
      if (failure == null) {
        return;
      }
      LOG.error("The replica of partition {} has stopped", partition, failure);
      problem = "stopped by " + failure;
      if (failure instanceof CorruptStoreException corruption) {
        discardStore(corruption);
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
      return termination.join();
    } catch (IOException | RuntimeException e) {
      return e;
    } finally {
      runner = null;
    }
  }

  /** Damaged files may still be the site's only copy, so they are kept until there is another. */
  private void discardStore(CorruptStoreException cause) {
    problem = "waiting for a readable replica at this site to rebuild from: " + cause.getMessage();
    while (!environment
        .monitor()
        .getView()
        .hasOtherReadableReplica(partition, environment.self().id())) {
      if (stopRequest.isDone()) {
        return;
      }
      waitUnlessStopped(MIN_RESTART_DELAY);
    }
    try {
      environment.stores().destroy(partition);
      LOG.warn(
          "Deleted the corrupt replica of partition {}; it will be copied from a peer", partition);
    } catch (IOException e) {
      LOG.error("Cannot delete the corrupt replica of partition {}", partition, e);
    }
  }

  private void waitUnlessStopped(Duration duration) {
    stopRequest.copy().completeOnTimeout(null, duration.toNanos(), NANOSECONDS).join();
  }
}
