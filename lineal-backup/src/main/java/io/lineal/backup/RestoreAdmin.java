package io.lineal.backup;

import io.lineal.client.Admin;
import io.lineal.client.LinealException;
import io.lineal.client.RefusedException;
import io.lineal.core.ReplicaStatus;
import io.lineal.core.SiteCondition;
import io.lineal.core.format.RestorePhase;
import io.lineal.protocol.Status;
import io.lineal.protocol.admin.ReplicaCommand;
import io.lineal.protocol.admin.ReplicaCommand.FinishRestore;
import io.lineal.protocol.admin.ReplicaCommand.StartRestore;
import io.lineal.status.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntFunction;

/** Reads a cluster's {@code restore.generation}, and reads and advances its restore phase (W7). */
record RestoreAdmin(Admin admin) {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** All nodes agree on the generation. */
  int fetchGeneration() throws IOException {
    return fetchStatuses().getFirst().generation();
  }

  /** Returns the latest phase of any partition. */
  RestorePhase fetchPhase() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      List<SiteCondition> conditions = fetchConditions();
      if (conditions.size() == admin.getPartitionCount()) {
        return conditions.stream()
            .map(SiteCondition::restorePhase)
            .max(RestorePhase::compareTo)
            .orElseThrow();
      }
      sleepUnlessExpired(startNanos, "a partition has no leader");
    }
  }

  /** Returns once every site refuses all requests except the writes of a restore. */
  void startRestore() throws IOException, InterruptedException {
    advancePhase(new StartRestore(), RestorePhase.STARTED);
  }

  /** Returns once every site serves. */
  void finishRestore() throws IOException, InterruptedException {
    advancePhase(new FinishRestore(), RestorePhase.FINISHED);
  }

  private void advancePhase(ReplicaCommand command, RestorePhase expected)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      var _ = callAllNodes(node -> admin.runCommandAsync(node, command));
      long confirmedCount =
          fetchConditions().stream()
              .filter(
                  condition ->
                      condition.restorePhase() == expected && condition.awaitedSites().isEmpty())
              .count();
      if (confirmedCount == admin.getPartitionCount()) {
        return;
      }
      sleepUnlessExpired(startNanos, "not every site has logged " + command.toWords().getFirst());
    }
  }

  private static void sleepUnlessExpired(long startNanos, String cause)
      throws IOException, InterruptedException {
    if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "after %d s, %s; see `site status`, and continue with --resume",
              TIMEOUT.toSeconds(),
              cause));
    }
    Thread.sleep(POLL_INTERVAL);
  }

  /** Returns the {@code site_condition} of each partition that has a leader. */
  private List<SiteCondition> fetchConditions() throws IOException {
    Map<Integer, SiteCondition> conditions = new HashMap<>();
    for (NodeStatus status : fetchStatuses()) {
      for (ReplicaStatus replica : status.streamReplicas().toList()) {
        if (replica.leader()) {
          conditions.put(replica.partition(), replica.siteCondition());
        }
      }
    }
    return List.copyOf(conditions.values());
  }

  private List<NodeStatus> fetchStatuses() throws IOException {
    List<NodeStatus> statuses = new ArrayList<>();
    for (String json : callAllNodes(admin::getNodeStatusAsync)) {
      statuses.add(NodeStatus.parseJson(json));
    }
    return statuses;
  }

  /** Returns the answers of the nodes that are up, of which there must be one. */
  private List<String> callAllNodes(IntFunction<CompletableFuture<String>> call)
      throws IOException {
    List<String> answers = new ArrayList<>();
    Throwable failure = null;
    for (CompletableFuture<String> answer : admin.getNodeIds().stream().map(call::apply).toList()) {
      try {
        answers.add(answer.join());
      } catch (CompletionException e) {
        failure = LinealException.unwrap(e);
        if (failure instanceof RefusedException refusal
            && refusal.getStatus() == Status.FORBIDDEN) {
          throw refusal;
        }
      }
    }
    if (answers.isEmpty()) {
      throw new IOException("no storage node answered: " + failure, failure);
    }
    return answers;
  }
}
