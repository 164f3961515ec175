package io.lineal.cluster;

import static java.util.Objects.requireNonNull;

import io.lineal.admin.NodeProbe;
import io.lineal.cluster.wan.LinkStatus;
import io.lineal.cluster.wan.WanControl;
import io.lineal.config.ClusterConfig;
import io.lineal.config.NodeConfig;
import io.lineal.config.QueueNodeConfig;
import io.lineal.config.SiteConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.core.ReplicaStatus;
import io.lineal.core.ReplicaStatus.SiteLag;
import io.lineal.status.NodeStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Probes the running nodes once, in parallel, and derives a {@link ClusterStatus}. */
final class StatusCollector {
  private record Leader(String node, ReplicaStatus replica) {}

  private final ClusterConfig config;
  private final ClusterDirectory directory;
  private final Map<String, ProcessHandle> processes;
  private final Map<String, NodeStatus> reports = new ConcurrentHashMap<>();
  private final Set<String> readyNodes = ConcurrentHashMap.newKeySet();
  private final List<String> problems = new ArrayList<>();
  private List<LinkStatus> links = List.of();

  StatusCollector(
      ClusterConfig config, ClusterDirectory directory, Map<String, ProcessHandle> processes) {
    this.config = config;
    this.directory = directory;
    this.processes = processes;
  }

  ClusterStatus collectStatus() {
    probeNodes(config.getNodes());
    config.wanProxy().map(WanControl::new).ifPresent(this::probeProxy);
    config.getNodes().stream().filter(node -> !isFormerSite(node.site())).forEach(this::checkNode);
    List<ClusterStatus.Site> sites = config.sites().stream().map(this::describeSite).toList();
    return new ClusterStatus(
        problems.isEmpty(), problems, sites, findPid(LocalCluster.PROXY_NAME), links);
  }

  Optional<String> collectLeader(int site, int partition) {
    probeNodes(config.getSite(site).storageNodes());
    return findLeader(site, partition).map(Leader::node);
  }

  /** Adds pending handovers to the problems, so that leaders stay put once a start has returned. */
  List<String> collectStartupProblems() {
    List<ClusterStatus.Site> sites = collectStatus().sites();
    for (int site = 0; site < sites.size(); site++) {
      for (ClusterStatus.Partition partition : sites.get(site).partitions()) {
        if (!partition.ledByPreferredNode() && !isFormerSite(sites.get(site).id())) {
          problems.add(
              String.format(
                  Locale.ROOT,
                  "the preferred node does not lead partition %d at %s",
                  partition.partition(),
                  sites.get(site).name()));
        }
      }
    }
    return problems;
  }

  /** Returns the problems of the queue nodes alone. */
  List<String> collectQueueProblems() {
    probeNodes(config.getQueueNodes());
    config.getQueueNodes().forEach(this::checkNode);
    return problems;
  }

  List<String> collectProcessProblems(String name) {
    if (name.equals(LocalCluster.PROXY_NAME)) {
      config.wanProxy().map(WanControl::new).ifPresent(this::probeProxy);
    } else {
      probeNodes(List.of(config.getNode(name)));
      checkNode(config.getNode(name));
    }
    return problems;
  }

  /** Skips nodes that are down, because another cluster may be using their ports. */
  private void probeNodes(Collection<? extends NodeConfig> nodes) {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      nodes.stream()
          .filter(this::mayBeRunning)
          .forEach(node -> executor.execute(() -> probeNode(node)));
    }
  }

  /** Only a probe tells whether a node on another machine runs. */
  private boolean mayBeRunning(NodeConfig node) {
    return processes.containsKey(node.name()) || !node.getAddresses().getFirst().isLocal();
  }

  private void probeNode(NodeConfig node) {
    boolean ready =
        switch (node) {
          case QueueNodeConfig queueNode -> NodeProbe.isReady(config, queueNode);
          case StorageNodeConfig storageNode -> {
            Optional<NodeStatus> report = NodeProbe.fetchStatus(config, storageNode);
            report.ifPresent(value -> reports.put(node.name(), value));
            yield report.map(NodeStatus::ready).orElse(false);
          }
        };
    if (ready) {
      readyNodes.add(node.name());
    }
  }

  private void probeProxy(WanControl control) {
    if (!processes.containsKey(LocalCluster.PROXY_NAME)
        && config.wanProxy().orElseThrow().isLocal()) {
      problems.add(LocalCluster.PROXY_NAME + " is down");
      return;
    }
    try {
      links = control.getLinks();
    } catch (IOException e) {
      problems.add(LocalCluster.PROXY_NAME + " does not answer");
    }
  }

  private void checkNode(NodeConfig node) {
    if (!mayBeRunning(node)) {
      problems.add(node.name() + " is down");
    } else if (!readyNodes.contains(node.name())) {
      List<String> causes =
          streamReplicas(node.name())
              .map(ReplicaStatus::problem)
              .filter(problem -> !problem.isEmpty())
              .distinct()
              .toList();
      problems.add(node.name() + " is not ready" + (causes.isEmpty() ? "" : " " + causes));
    }
  }

  private ClusterStatus.Site describeSite(SiteConfig site) {
    return new ClusterStatus.Site(
        site.id(),
        site.name(),
        site.listNodes().stream().map(this::describeNode).toList(),
        IntStream.range(0, config.partitionCount())
            .mapToObj(partition -> describePartition(site, partition))
            .toList(),
        config.sites().stream()
            .filter(
                origin ->
                    origin.id() != site.id()
                        && !isFormerSite(origin.id())
                        && !isFormerSite(site.id()))
            .map(
                origin ->
                    LagSummary.summarizeLag(
                        origin.id(), origin.name(), listLeaders(site), listLeaders(origin)))
            .toList());
  }

  private List<ReplicaStatus> listLeaders(SiteConfig site) {
    return IntStream.range(0, config.partitionCount())
        .mapToObj(partition -> findLeader(site.id(), partition))
        .flatMap(Optional::stream)
        .map(Leader::replica)
        .toList();
  }

  private ClusterStatus.Node describeNode(NodeConfig node) {
    StorageNodeConfig storage = node instanceof StorageNodeConfig value ? value : null;
    return new ClusterStatus.Node(
        node.name(),
        ProcessRole.of(node),
        findPid(node.name()),
        readyNodes.contains(node.name()),
        node.dataDirectory().toString(),
        directory.getLogFile(node.name()).toString(),
        storage == null ? null : storage.getNativeAddress().toString(),
        storage == null ? null : storage.getHttpAddress().toString(),
        storage == null ? null : storage.getRespAddress().toString());
  }

  private ClusterStatus.Partition describePartition(SiteConfig site, int partition) {
    String subject = String.format(Locale.ROOT, "partition %d at %s", partition, site.name());
    Leader leader = findLeader(site.id(), partition).orElse(null);
    if (leader == null) {
      addProblem(site, subject + " has no leader");
      return new ClusterStatus.Partition(partition, null, false, 0, 0, 0, 0, 0, 0);
    }
    ReplicaStatus replica = leader.replica();
    if (replica.synchronizedStandbyCount() < config.replicaCount() - 1) {
      addProblem(site, subject + " has a standby that is not current");
    }
    for (SiteConfig other : config.sites()) {
      boolean reachable =
          replica.sites().stream().anyMatch(lag -> lag.site() == other.id() && lag.reachable());
      if (other.id() != site.id()
          && !reachable
          && !isFormerSite(other.id())
          && !isCut(site.id(), other.id())) {
        addProblem(site, subject + " does not reach " + other.name());
      }
    }
    return new ClusterStatus.Partition(
        partition,
        leader.node(),
        requireNonNull(reports.get(leader.node())).preferredPartitions().contains(partition),
        replica.epoch(),
        replica.synchronizedStandbyCount(),
        replica.sites().stream().mapToLong(SiteLag::lagMessages).max().orElse(0),
        replica.sites().stream().mapToLong(SiteLag::lagMillis).max().orElse(0),
        replica.logBytes(),
        replica.counters().copiedRecords());
  }

  private void addProblem(SiteConfig site, String problem) {
    if (!isFormerSite(site.id())) {
      problems.add(problem);
    }
  }

  /** The cluster is ready without a site that was removed or taken over. */
  private boolean isFormerSite(int site) {
    return reports.values().stream()
        .flatMap(NodeStatus::streamReplicas)
        .filter(ReplicaStatus::leader)
        .map(ReplicaStatus::siteCondition)
        .anyMatch(condition -> condition != null && condition.inactiveSites().contains(site));
  }

  /** A fenced leader may not know it yet, so the highest epoch wins. */
  private Optional<Leader> findLeader(int site, int partition) {
    return config.getSite(site).storageNodes().stream()
        .flatMap(node -> streamReplicas(node.name()).map(item -> new Leader(node.name(), item)))
        .filter(leader -> leader.replica().leader() && leader.replica().partition() == partition)
        .max(Comparator.comparingLong(leader -> leader.replica().epoch()));
  }

  private Stream<ReplicaStatus> streamReplicas(String nodeName) {
    NodeStatus report = reports.get(nodeName);
    return report == null ? Stream.empty() : report.streamReplicas();
  }

  private boolean isCut(int firstSite, int secondSite) {
    Set<Integer> pair = Set.of(firstSite, secondSite);
    return links.stream()
        .anyMatch(link -> link.cut() && pair.equals(Set.of(link.from(), link.to())));
  }

  private @Nullable Long findPid(String name) {
    ProcessHandle process = processes.get(name);
    return process == null ? null : process.pid();
  }
}
