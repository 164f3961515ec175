package io.lineal.verify;

import io.lineal.client.LinealException;
import io.lineal.client.RefusedException;
import io.lineal.protocol.Status;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** Rebuilds suspect replicas, each from another replica of its site. */
public record Repairer(Verifier verifier, Consumer<String> progress) {
  private static final Duration REBUILD_TIMEOUT = Duration.ofHours(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration REQUEST_INTERVAL = Duration.ofSeconds(3);
  private static final int MAX_REQUEST_COUNT = 4;

  /** Rebuilds what it safely can, and returns a new report if it changed anything. */
  public PartitionReport repairPartition(PartitionReport report) throws InterruptedException {
    List<NodeReplica> replicas = NodeReplica.listReplicas(verifier.sites(), report.partition());
    boolean changed = false;
    for (NodeReplica replica : replicas) {
      if (report.suspects().contains(replica.getName())) {
        Optional<String> obstacle = findObstacle(replica, replicas, report);
        obstacle.ifPresent(cause -> printProgress(replica, "is not rebuilt: " + cause));
        changed |= obstacle.isEmpty() && rebuildReplica(replica);
      }
    }
    return changed ? verifier.verifyPartition(report.partition()) : report;
  }

  /**
   * Returns why {@code suspect} must not be rebuilt, if there is a reason. Any other replica of its
   * site may become the source of the copy, so all must be known to be right.
   */
  static Optional<String> findObstacle(
      ComparedReplica suspect, List<? extends ComparedReplica> replicas, PartitionReport report) {
    if (report.unattributedKeyCount() > 0) {
      return Optional.of(report.unattributedKeyCount() + " differing keys have no majority");
    }
    for (ComparedReplica source : replicas) {
      if (source.getSite() == suspect.getSite() && !source.equals(suspect)) {
        if (report.suspects().contains(source.getName())) {
          return Optional.of("its source %s differs too".formatted(source.getName()));
        }
        if (report.unavailable().containsKey(source.getName())) {
          return Optional.of("its source %s was not compared".formatted(source.getName()));
        }
      }
    }
    return Optional.empty();
  }

  private boolean rebuildReplica(NodeReplica replica) throws InterruptedException {
    Optional<String> refusal = requestRebuild(replica);
    if (refusal.isPresent()) {
      printProgress(replica, "is not rebuilt: " + refusal.get());
      return false;
    }
    printProgress(replica, "is deleted, and copies from its leader");
    long deadlineNanos = System.nanoTime() + REBUILD_TIMEOUT.toNanos();
    while (!replica.isReadable() && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(POLL_INTERVAL);
    }
    return true;
  }

  /**
   * Returns the cause if the node keeps its replica. It does if no standby takes over within
   * seconds, as on a busy machine, so the request is repeated.
   */
  static Optional<String> requestRebuild(NodeReplica replica) throws InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        replica.admin().rebuildReplicaAsync(replica.node(), replica.partition()).join();
        return Optional.empty();
      } catch (CompletionException e) {
        Throwable failure = LinealException.unwrap(e);
        if (attempt == MAX_REQUEST_COUNT
            || !(failure instanceof RefusedException refusal)
            || refusal.getStatus() != Status.INVALID) {
          return Optional.of(String.valueOf(failure.getMessage()));
        }
      }
      Thread.sleep(REQUEST_INTERVAL);
    }
  }

  private void printProgress(NodeReplica replica, String event) {
    progress.accept(
        String.format(
            Locale.ROOT, "Partition %d on %s %s", replica.partition(), replica.getName(), event));
  }
}
