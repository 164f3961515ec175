package io.lineal.cli;

import io.lineal.client.Admin;
import io.lineal.client.LinealClient;
import io.lineal.client.RefusedException;
import io.lineal.config.ConfigException;
import io.lineal.config.SiteConfig;
import io.lineal.core.ReplicaStatus;
import io.lineal.core.SiteCondition;
import io.lineal.protocol.SiteNames;
import io.lineal.protocol.wire.Topology;
import io.lineal.status.NodeStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One site in the output of {@code lineal status}, as its storage nodes report it to a client.
 *
 * @param lagMillis the highest lag behind any site, or null if a partition has no known leader
 */
record SiteOverview(
    String name,
    List<Node> nodes,
    @Nullable Long lagMillis,
    SiteEncryption encryption,
    List<String> problems) {
  private static final String READY = "ready";
  private static final String UNREACHABLE = "unreachable";
  private static final String NOT_READY = "not ready";

  /** The addresses of a queue node are empty. */
  record Node(
      String name,
      String state,
      String nativeAddress,
      String httpAddress,
      String respAddress,
      List<Integer> ledPartitions) {}

  static List<SiteOverview> collectAll(ClusterSelector cluster) throws IOException {
    List<SiteOverview> sites = new ArrayList<>();
    for (SiteConfig site : cluster.readSites()) {
      try (LinealClient client = cluster.connectToSite(site)) {
        sites.add(collect(client));
      } catch (RefusedException | ConfigException e) {
        sites.add(
            new SiteOverview(
                site.name(),
                List.of(),
                null,
                SiteEncryption.collect(List.of(), site.storageNodes().size()),
                List.of(site.name() + ": " + e.getMessage())));
      }
    }
    return sites;
  }

  /** Returns true if every storage node has answered. */
  boolean hasAllStatuses() {
    return !nodes.isEmpty() && nodes.stream().noneMatch(node -> node.state().equals(UNREACHABLE));
  }

  static SiteOverview collect(LinealClient client) throws IOException {
    Admin admin = client.getAdmin();
    String name = SiteNames.getName(client.getSiteNames(), client.getSite());
    List<Topology.Node> members = admin.getTopology().nodes();
    Map<Integer, NodeStatus> statuses = fetchStatuses(admin, members);
    List<Node> nodes = new ArrayList<>();
    members.forEach(member -> nodes.add(describeStorageNode(member, statuses.get(member.id()))));
    nodes.addAll(describeQueueNodes(statuses));

    Set<String> problems = new LinkedHashSet<>();
    nodes.stream()
        .filter(node -> !node.state().equals(READY))
        .forEach(node -> problems.add(node.name() + " is " + node.state()));
    List<ReplicaStatus> leaders = new ArrayList<>();
    for (NodeStatus status : statuses.values()) {
      status.streamReplicas().filter(ReplicaStatus::leader).forEach(leaders::add);
      status
          .streamReplicas()
          .filter(replica -> !replica.problem().isEmpty())
          .forEach(replica -> problems.add(status.node() + ": " + replica.problem()));
    }
    leaders.forEach(
        leader ->
            findLeaderProblems(client, leader).forEach(text -> problems.add(name + " " + text)));
    problems.addAll(
        new AlertConditions(
                name, client.getSiteNames(), statuses.values(), System.currentTimeMillis())
            .listProblems());
    SiteEncryption encryption = SiteEncryption.collect(statuses.values(), members.size());
    problems.addAll(encryption.listProblems(statuses.values()));
    if (leaders.stream().map(ReplicaStatus::partition).distinct().count()
        < admin.getPartitionCount()) {
      problems.add(name + " has a partition without a known leader");
      return new SiteOverview(name, nodes, null, encryption, List.copyOf(problems));
    }
    long lagMillis =
        leaders.stream()
            .flatMap(leader -> leader.sites().stream())
            .mapToLong(ReplicaStatus.SiteLag::lagMillis)
            .max()
            .orElse(0);
    return new SiteOverview(name, nodes, lagMillis, encryption, List.copyOf(problems));
  }

  /** Omits the nodes that do not answer. */
  private static Map<Integer, NodeStatus> fetchStatuses(Admin admin, List<Topology.Node> members)
      throws IOException {
    Map<Integer, CompletableFuture<String>> replies = new TreeMap<>();
    members.forEach(
        member ->
            replies.put(member.id(), admin.getNodeStatusAsync(member.id()).exceptionally(_ -> "")));
    Map<Integer, NodeStatus> statuses = new TreeMap<>();
    for (Map.Entry<Integer, CompletableFuture<String>> reply : replies.entrySet()) {
      String json = reply.getValue().join();
      if (!json.isEmpty()) {
        statuses.put(reply.getKey(), NodeStatus.parseJson(json));
      }
    }
    return statuses;
  }

  private static Node describeStorageNode(Topology.Node member, @Nullable NodeStatus status) {
    String readiness = status != null && status.ready() ? READY : NOT_READY;
    return new Node(
        member.name(),
        status == null ? UNREACHABLE : readiness,
        member.nativeAddress(),
        member.httpAddress(),
        member.respAddress(),
        status == null
            ? List.of()
            : status
                .streamReplicas()
                .filter(ReplicaStatus::leader)
                .map(ReplicaStatus::partition)
                .toList());
  }

  /** As in the alert, a queue node is ready if any storage node finds it so. */
  private static List<Node> describeQueueNodes(Map<Integer, NodeStatus> statuses) {
    Map<String, Boolean> readiness = new TreeMap<>();
    for (NodeStatus status : statuses.values()) {
      status
          .queueNodes()
          .forEach(node -> readiness.merge(node.node(), node.ready(), Boolean::logicalOr));
    }
    return readiness.entrySet().stream()
        .map(
            node ->
                new Node(node.getKey(), node.getValue() ? READY : NOT_READY, "", "", "", List.of()))
        .toList();
  }

  private static List<String> findLeaderProblems(LinealClient client, ReplicaStatus leader) {
    List<String> problems = new ArrayList<>();
    if (leader.synchronizedStandbyCount()
        < client.getAdmin().getReplicas(leader.partition()).size() - 1) {
      problems.add("has a standby that is not current");
    }
    if (leader.siteCondition().state() != SiteCondition.State.SERVING) {
      problems.add("is " + leader.siteCondition().state().name().toLowerCase(Locale.ROOT));
    }
    leader.sites().stream()
        .filter(lag -> !lag.reachable())
        .forEach(
            lag ->
                problems.add(
                    "does not reach " + SiteNames.getName(client.getSiteNames(), lag.site())));
    return problems;
  }
}
