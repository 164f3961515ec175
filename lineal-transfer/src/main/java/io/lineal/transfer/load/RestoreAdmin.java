package io.lineal.transfer.load;

import io.lineal.client.Admin;
import io.lineal.client.LinealException;
import io.lineal.client.RefusedException;
import io.lineal.core.ReplicaStatus;
import io.lineal.core.SiteCondition;
import io.lineal.core.format.LogEntry;
import io.lineal.core.format.RestorePhase;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.ChangePage;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.PullRequest;
import io.lineal.protocol.Status;
import io.lineal.protocol.admin.ReplicaCommand;
import io.lineal.protocol.admin.ReplicaCommand.CloseForRestore;
import io.lineal.protocol.admin.ReplicaCommand.FinishRestore;
import io.lineal.protocol.admin.ReplicaCommand.StartLoad;
import io.lineal.protocol.admin.ReplicaCommand.StartRestore;
import io.lineal.status.EncryptionStatus;
import io.lineal.status.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads a cluster's {@code restore.generation}, and reads and advances its restore phase (W7). */
public record RestoreAdmin(Admin admin) {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration UNDRAIN_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** All nodes agree on the generation. */
  public int fetchGeneration() throws IOException, InterruptedException {
    return fetchStatuses().getFirst().generation();
  }

  /** Returns {@code CURRENT} once any node has it, after which there is no rollback. */
  public FormatLevel fetchFormatLevel() throws IOException, InterruptedException {
    int currentVersion = LogEntry.getFormatVersion(FormatLevel.CURRENT);
    return fetchStatuses().stream()
            .anyMatch(status -> status.formats().getOrDefault("log_entry", 0) >= currentVersion)
        ? FormatLevel.CURRENT
        : FormatLevel.PREVIOUS;
  }

  /** Returns true if a node of this site encrypts the data that it stores. */
  public boolean isEncrypting() throws IOException, InterruptedException {
    return fetchStatuses().stream()
        .map(NodeStatus::encryption)
        .anyMatch(node -> node != null && !node.activeKey().equals(EncryptionStatus.NO_KEY));
  }

  /** Returns the latest phase of any partition. */
  public RestorePhase fetchPhase() throws IOException, InterruptedException {
    return Collections.max(fetchPhases());
  }

  /** Returns the phase of each partition, in any order. */
  List<RestorePhase> fetchPhases() throws IOException, InterruptedException {
    return fetchAllConditions().stream().map(SiteCondition::restorePhase).toList();
  }

  private List<SiteCondition> fetchAllConditions() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      List<SiteCondition> conditions = fetchConditions();
      if (conditions.size() == admin.getPartitionCount()) {
        return conditions;
      }
      sleepUnlessExpired(startNanos, "a partition has no leader");
    }
  }

  /** L4: returns the origin of loaded rows. */
  int fetchLowestSite() throws IOException, InterruptedException {
    SiteCondition condition = fetchAllConditions().getFirst();
    return Stream.concat(condition.activeSites().stream(), condition.inactiveSites().stream())
        .min(Integer::compare)
        .orElseThrow();
  }

  /** L1: returns why the cluster cannot start a bulk load, if it cannot. */
  public Optional<String> findLoadObstacle() throws IOException, InterruptedException {
    // The connected site's own cursors need no answer of another site.
    if (fetchLeaders().stream()
            .flatMap(leader -> leader.cursor().stream())
            .anyMatch(sequence -> sequence > 0)
        || !fetchEnds().isZero()) {
      return Optional.of("it has been written to, or has lost a site");
    }
    if (fetchFormatLevel() != FormatLevel.CURRENT) {
      return Optional.of("its upgrade has not been finalized");
    }
    return fetchAllConditions().stream().anyMatch(condition -> !condition.drainedSites().isEmpty())
            || fetchInactiveSites().contains(fetchLowestSite())
        ? Optional.of("a site is drained, or its first site was removed")
        : Optional.empty();
  }

  /** A drained site takes no records. The news of an undrain takes a moment to arrive. */
  public void checkUndrained() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (fetchConditions().stream().anyMatch(condition -> !condition.drainedSites().isEmpty())) {
      if (System.nanoTime() - startNanos > UNDRAIN_TIMEOUT.toNanos()) {
        throw new IOException(
            "a site of the cluster is drained; run `site undrain` for it, and then this command again");
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Returns the sites that were removed or taken over, and so can master no record. */
  public Set<Integer> fetchInactiveSites() throws IOException, InterruptedException {
    return fetchConditions().stream()
        .flatMap(condition -> condition.inactiveSites().stream())
        .collect(Collectors.toSet());
  }

  /** Returns once every site refuses the requests of clients. */
  public void closeCluster() throws IOException, InterruptedException {
    advancePhase(RestorePhase.CLOSING);
  }

  /** Returns once every site has logged that a restore may have written to the closed cluster. */
  public void startRestore() throws IOException, InterruptedException {
    advancePhase(RestorePhase.STARTED);
  }

  /** Returns once every site serves. */
  public void finishRestore() throws IOException, InterruptedException {
    advancePhase(RestorePhase.FINISHED);
  }

  /** W6: returns cursors that cover every write that any site had ordered before the call. */
  public ClusterCursors fetchEnds() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Map<Integer, ChangePage> ends = new TreeMap<>();
    while (true) {
      Map<Integer, CompletableFuture<ChangePage>> pulls = new HashMap<>();
      IntStream.range(0, admin.getPartitionCount())
          .filter(partition -> !ends.containsKey(partition))
          .forEach(partition -> pulls.put(partition, pullEnd(partition)));
      for (Map.Entry<Integer, CompletableFuture<ChangePage>> pull : pulls.entrySet()) {
        try {
          ChangePage end = pull.getValue().join();
          if (end.current()) {
            ends.put(pull.getKey(), end);
          }
        } catch (CompletionException e) {
          throwIfForbidden(LinealException.unwrap(e));
        }
      }
      if (ends.size() == admin.getPartitionCount()) {
        return ClusterCursors.fromPages(List.copyOf(ends.values()));
      }
      sleepUnlessExpired(startNanos, "not every site has told where its logs end");
    }
  }

  private CompletableFuture<ChangePage> pullEnd(int partition) {
    return admin.pullChangesAsync(
        new PullRequest(partition, Bytes.EMPTY, PullRequest.Start.END, /* forBackup= */ false));
  }

  /**
   * Returns once every site of the closed cluster has applied {@code ends}. It waits for as long as
   * all sites are reachable, and passes those that are behind to {@code onWait}.
   */
  public void awaitReplication(ClusterCursors ends, Consumer<List<Integer>> onWait)
      throws IOException, InterruptedException {
    long reachableNanos = System.nanoTime();
    BitSet finishedPartitions = new BitSet();
    while (true) {
      Collection<ReplicaStatus> leaders = fetchLeaders();
      for (ReplicaStatus leader : leaders) {
        // A leader awaits each site that has not applied its own cursor.
        if (isRestoring(leader)
            && ends.isCoveredBy(leader.partition(), leader.cursor())
            && leader.siteCondition().awaitedSites().isEmpty()) {
          finishedPartitions.set(leader.partition());
        }
      }
      if (finishedPartitions.cardinality() == admin.getPartitionCount()) {
        return;
      }
      if (leaders.size() == admin.getPartitionCount()
          && leaders.stream().allMatch(leader -> isRestoring(leader) && reachesAllSites(leader))) {
        reachableNanos = System.nanoTime();
      }
      onWait.accept(
          leaders.stream()
              .flatMap(leader -> leader.siteCondition().awaitedSites().stream())
              .distinct()
              .sorted()
              .toList());
      sleepUnlessExpired(reachableNanos, "a site that lacks restored records is unavailable");
    }
  }

  private static boolean isRestoring(ReplicaStatus leader) {
    return leader.siteCondition().state() == SiteCondition.State.RESTORING;
  }

  private static boolean reachesAllSites(ReplicaStatus leader) {
    return leader.sites().stream().allMatch(ReplicaStatus.SiteLag::reachable);
  }

  private void advancePhase(RestorePhase expected) throws IOException, InterruptedException {
    reachPhase(expected);
    checkNotPassed(fetchPhase(), expected);
  }

  /** Returns once every site has logged {@code phase} or a later one. */
  void reachPhase(RestorePhase phase) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (!tryReachPhase(phase)) {
      sleepUnlessExpired(
          startNanos, "not every site has logged " + createCommand(phase).toWords().getFirst());
    }
  }

  /** Orders {@code phase}, and returns true if every site has logged it or a later one. */
  boolean tryReachPhase(RestorePhase phase) throws IOException, InterruptedException {
    ReplicaCommand command = createCommand(phase);
    var _ = callAllNodes(node -> admin.runCommandAsync(node, command));
    long acknowledgedCount =
        fetchConditions().stream()
            .filter(
                condition ->
                    condition.restorePhase().compareTo(phase) > 0
                        || (condition.restorePhase() == phase
                            && condition.awaitedSites().isEmpty()))
            .count();
    return acknowledgedCount == admin.getPartitionCount();
  }

  private static ReplicaCommand createCommand(RestorePhase phase) {
    return switch (phase) {
      case CLOSING -> new CloseForRestore();
      case LOADING -> new StartLoad();
      case STARTED -> new StartRestore();
      case FINISHED -> new FinishRestore();
      case NONE -> throw new IllegalArgumentException("no command orders the phase NONE");
    };
  }

  /** Throws if {@code phase} is beyond the one that this restore has ordered. */
  public static void checkNotPassed(RestorePhase phase, RestorePhase ordered) throws IOException {
    if (phase.compareTo(ordered) > 0) {
      throw new IOException(
          phase == RestorePhase.FINISHED
              ? "another restore has opened the cluster"
              : "another restore has closed the cluster and written to it; continue that one from its own directory");
    }
  }

  private static void sleepUnlessExpired(long startNanos, String cause)
      throws IOException, InterruptedException {
    if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "after %d s, %s; see `site status`, and then resume",
              TIMEOUT.toSeconds(),
              cause));
    }
    Thread.sleep(POLL_INTERVAL);
  }

  /** Returns the {@code site_condition} of each partition that has a leader. */
  private List<SiteCondition> fetchConditions() throws IOException, InterruptedException {
    return fetchLeaders().stream().map(ReplicaStatus::siteCondition).toList();
  }

  private Collection<ReplicaStatus> fetchLeaders() throws IOException, InterruptedException {
    Map<Integer, ReplicaStatus> leaders = new HashMap<>();
    for (NodeStatus status : fetchStatuses()) {
      for (ReplicaStatus replica : status.streamReplicas().toList()) {
        if (replica.leader()) {
          leaders.merge(
              replica.partition(),
              replica,
              (first, second) -> first.epoch() > second.epoch() ? first : second);
        }
      }
    }
    return leaders.values();
  }

  private List<NodeStatus> fetchStatuses() throws IOException, InterruptedException {
    List<NodeStatus> statuses = new ArrayList<>();
    for (String json : callAllNodes(admin::getNodeStatusAsync)) {
      statuses.add(NodeStatus.parseJson(json));
    }
    return statuses;
  }

  /** Returns the answers of the nodes that are up, and repeats the call until there is one. */
  private List<String> callAllNodes(IntFunction<CompletableFuture<String>> call)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      List<String> answers = new ArrayList<>();
      Throwable failure = null;
      for (CompletableFuture<String> answer :
          admin.getNodeIds().stream().map(call::apply).toList()) {
        try {
          answers.add(answer.join());
        } catch (CompletionException e) {
          failure = LinealException.unwrap(e);
          throwIfForbidden(failure);
        }
      }
      if (!answers.isEmpty()) {
        return answers;
      }
      if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
        throw new IOException("no storage node answered: " + failure, failure);
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static void throwIfForbidden(Throwable failure) {
    if (failure instanceof RefusedException refusal && refusal.getStatus() == Status.FORBIDDEN) {
      throw refusal;
    }
  }
}
