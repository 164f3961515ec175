package io.lineal.admin;

import io.lineal.admin.SiteReport.Loss;
import io.lineal.admin.SiteReport.PartitionReport;
import io.lineal.admin.SiteReport.State;
import io.lineal.client.LinealClient;
import io.lineal.core.ReplicaStatus;
import io.lineal.core.SiteCondition;
import io.lineal.core.format.Member;
import io.lineal.protocol.SiteNames;
import io.lineal.protocol.admin.ReplicaCommand;
import io.lineal.protocol.admin.ReplicaCommand.ConfirmSite;
import io.lineal.protocol.admin.ReplicaCommand.DrainSite;
import io.lineal.protocol.admin.ReplicaCommand.RebuildSite;
import io.lineal.protocol.admin.ReplicaCommand.UndrainSite;
import io.lineal.status.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Drains and rebuilds the site of a client. An order is repeated until every partition has logged
 * it, and the site then carries it out by itself.
 */
public final class SiteAdmin {
  private final LinealClient client;
  private final SiteNodes nodes;
  private final Duration timeout;
  private final Consumer<String> onProgress;

  /** Creates an instance that is only for {@link #fetchReport}. */
  public SiteAdmin(LinealClient client) {
    this(client, Duration.ZERO, _ -> {});
  }

  /** {@code onProgress} gets a summary of the site whenever it changes during a wait. */
  public SiteAdmin(LinealClient client, Duration timeout, Consumer<String> onProgress) {
    this.client = client;
    this.nodes = new SiteNodes(client.getAdmin());
    this.timeout = timeout;
    this.onProgress = onProgress;
  }

  /** Returns once the site masters nothing, and every other site knows the new masters. */
  public SiteReport drainSite() throws IOException {
    requireOtherSite();
    requireOpen(fetchReport());
    return runOrder(new DrainSite(), State.SERVING::equals, State.DRAINED::equals, State.DRAINING);
  }

  public SiteReport undrainSite() throws IOException {
    return runOrder(
        new UndrainSite(),
        state -> state.isServing() && state != State.SERVING,
        state -> state == State.SERVING || state == State.RESTORING);
  }

  /** A restore needs every site as a master, so a closed cluster is not drained. */
  static void requireOpen(SiteReport report) throws IOException {
    if (report.hasPartitionIn(State.RESTORING)) {
      throw new IOException(
          "%s cannot be drained or removed until the restore has finished"
              .formatted(report.site()));
    }
  }

  /** F11: lets the site serve without an answer from the other sites, until it stops again. */
  public SiteReport confirmSite() throws IOException {
    return runOrder(
        new ConfirmSite(),
        state -> state == State.UNCONFIRMED || state == State.RESTORING, // RESTORING hides it.
        state -> state != State.UNCONFIRMED && state != State.LEADERLESS);
  }

  /** Rebuilds the partitions that are {@code LOST}, and returns once all partitions serve. */
  public SiteReport rebuildSite() throws IOException {
    requireOtherSite();
    return runOrder(
        new RebuildSite(), State.LOST::equals, State::hasJoined, State.EXPORTING, State.REBUILDING);
  }

  public SiteReport fetchReport() throws IOException {
    List<ReplicaStatus> replicas =
        nodes.fetchStatuses(this::hasAllLeaders).stream()
            .flatMap(NodeStatus::streamReplicas)
            .toList();
    return SiteReport.create(
        client.getSiteName(client.getSite()),
        IntStream.range(0, client.getAdmin().getPartitionCount())
            .mapToObj(partition -> describePartition(partition, replicas))
            .toList(),
        replicas.stream().filter(ReplicaStatus::leader).toList());
  }

  /**
   * Like {@link #fetchReport}, but lets a failover or a confirmation end, which hides the state.
   */
  public SiteReport awaitSettledReport() throws IOException {
    return Polling.waitForReport(
        timeout,
        this::fetchReport,
        SiteReport::summarize,
        onProgress,
        SiteReport::isSettled,
        _ -> "the site does not serve");
  }

  /** Returns the sites that are drained or draining in any partition, and so take no records. */
  public List<Integer> fetchDrainedSites() throws IOException {
    return nodes.fetchStatuses(this::hasAllLeaders).stream()
        .flatMap(NodeStatus::streamReplicas)
        .filter(ReplicaStatus::leader)
        .flatMap(leader -> leader.siteCondition().drainedSites().stream())
        .distinct()
        .toList();
  }

  /**
   * Returns, by partition, the incarnation of {@code site} that this site's replicas have reached.
   */
  List<Integer> fetchIncarnations(int site) throws IOException {
    int[] incarnations = new int[client.getAdmin().getPartitionCount()];
    nodes.fetchStatuses(this::hasAllLeaders).stream()
        .flatMap(NodeStatus::streamReplicas)
        .filter(replica -> site < replica.cursor().size())
        .forEach(
            replica ->
                incarnations[replica.partition()] =
                    Math.max(
                        incarnations[replica.partition()],
                        Member.getIncarnationOf(replica.cursor().get(site))));
    return IntStream.of(incarnations).boxed().toList();
  }

  /** Returns the shortest {@code storage.tombstone_retention} of the nodes that answer. */
  public Duration fetchTombstoneRetention() throws IOException {
    return Duration.ofMillis(
        nodes.fetchStatuses(statuses -> !statuses.isEmpty()).stream()
            .mapToLong(NodeStatus::tombstoneRetentionMillis)
            .min()
            .orElseThrow(() -> new IOException("no storage node answers a status request")));
  }

  private boolean hasAllLeaders(List<NodeStatus> statuses) {
    return statuses.stream()
            .flatMap(NodeStatus::streamReplicas)
            .filter(ReplicaStatus::leader)
            .map(ReplicaStatus::partition)
            .distinct()
            .count()
        == client.getAdmin().getPartitionCount();
  }

  private void requireOtherSite() throws IOException {
    if (SiteNames.countSites(client.getSiteNames()) == 1) {
      throw new IOException("the cluster has no other site");
    }
  }

  /** A partition in one of {@code runningStates} has logged the order, and continues by itself. */
  private SiteReport runOrder(
      ReplicaCommand command,
      Predicate<State> needsOrder,
      Predicate<State> isDone,
      State... runningStates)
      throws IOException {
    Predicate<State> hasLoggedOrder = isDone.or(List.of(runningStates)::contains);
    return Polling.waitForReport(
        timeout,
        this::fetchReport,
        SiteReport::summarize,
        onProgress,
        report -> advanceCommand(report, command, needsOrder, isDone),
        report ->
            report.partitions().stream().map(PartitionReport::state).allMatch(hasLoggedOrder)
                ? "the order stays in effect"
                : "not every partition has accepted the order, so run the command again");
  }

  private boolean advanceCommand(
      SiteReport report,
      ReplicaCommand command,
      Predicate<State> needsOrder,
      Predicate<State> isDone)
      throws IOException {
    List<State> states = report.partitions().stream().map(PartitionReport::state).toList();
    if (states.contains(State.RETIRED)) {
      throw new IOException(
          "the disks of %s are from before its last rebuild or takeover".formatted(report.site()));
    }
    if (states.contains(State.EXHAUSTED)) {
      throw new IOException(
          "%s cannot be rebuilt: earlier rebuilds have used up the versions of this restore.generation; back up another site, and restore into a new cluster"
              .formatted(report.site()));
    }
    if (states.contains(State.SOURCELESS)) {
      throw new IOException(
          "%s cannot be rebuilt: all other sites are still being added, and lack records; start it on its earlier disks, or restore a backup into a new cluster"
              .formatted(report.site()));
    }
    if (states.stream().anyMatch(needsOrder)) {
      nodes.sendCommand(command);
    }
    return states.stream().allMatch(isDone);
  }

  /** A replica that cannot replay the log reports the loss, which matters if nobody leads. */
  private PartitionReport describePartition(int partition, List<ReplicaStatus> replicas) {
    return replicas.stream()
        .filter(replica -> replica.partition() == partition)
        .filter(
            replica ->
                replica.leader() || replica.siteCondition().state() == SiteCondition.State.LOST)
        .max(Comparator.comparing(ReplicaStatus::leader).thenComparingLong(ReplicaStatus::epoch))
        .map(replica -> describeCondition(partition, replica.siteCondition()))
        .orElse(PartitionReport.createLeaderless(partition));
  }

  private PartitionReport describeCondition(int partition, SiteCondition condition) {
    // A drain stops a restore, so it is the more useful of the two states.
    State state =
        condition.state() == SiteCondition.State.RESTORING && condition.drainOrdered()
            ? State.DRAINING
            : State.valueOf(condition.state().name());
    return new PartitionReport(
        partition,
        state,
        state.isServing() ? client.getSiteName(condition.insertSite()) : null,
        condition.progress(),
        condition.awaitedSites().stream().map(client::getSiteName).toList(),
        condition.lostRanges().stream()
            .map(range -> Loss.create(range.lastSequence(), range.lastCommitMillis()))
            .toList(),
        condition.takeover().heardSites().stream().map(client::getSiteName).toList(),
        TakeoverReport.createReports(condition.takeover(), partition, client::getSiteName),
        TakeoverRefusals.describeRefusal(condition.takeover().refusal(), client::getSiteName),
        condition.activeSites());
  }
}
