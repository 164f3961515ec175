package io.lineal.simulator;

import static java.util.Objects.requireNonNull;

import io.lineal.core.format.LogEntry;
import io.lineal.core.format.SiteSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** All sites of one partition, with the checkers that observe them. */
final class Cluster {
  final Environment environment;
  final Configuration configuration;
  final Timelines timelines;
  final ReplyChecker replyChecker;
  final MessageObserver messageObserver;
  final SimulatedNetwork network;
  final Operator operator;
  final PrefixOperator prefixOperator;
  final SiteChanger siteChanger;
  final TakeoverOperator takeoverOperator;
  final FormatLevelChecker formatLevelChecker = new FormatLevelChecker();
  final Prober prober = new Prober(this);

  /** The nodes of the sites that take part in the cluster. */
  final List<Node> nodes = new ArrayList<>();

  private final List<Node> nodesById = new ArrayList<>();

  private final List<SimulatedLog> logs = new ArrayList<>();
  private final List<List<Integer>> nodeIdsBySite = new ArrayList<>();
  private final Map<Integer, Long> queueIds = new HashMap<>();
  private SiteSet sites;
  private SiteSet surplusSites = SiteSet.EMPTY;
  private Consumer<Node> transitionListener = _ -> {};

  Cluster(Environment environment, Configuration configuration) {
    this.environment = environment;
    this.configuration = configuration;
    this.timelines = new Timelines(environment, configuration.getSiteCount());
    this.replyChecker = new ReplyChecker(environment, timelines, configuration.importsByValue());
    this.messageObserver = new MessageObserver(this);
    this.network = new SimulatedNetwork(environment, configuration, nodesById);
    this.sites = SiteSet.ofFirst(configuration.getSiteCount());
    configuration.replicaCounts().forEach(this::createSite);
    sites.stream().forEach(this::startNodes);
    this.operator = new Operator(this);
    this.prefixOperator = new PrefixOperator(this);
    this.takeoverOperator = new TakeoverOperator(this);
    this.siteChanger = new SiteChanger(this);
  }

  /** Starts the nodes of a further site, and returns its ID. */
  int addSite(int replicaCount) {
    int site = logs.size();
    sites = sites.with(site);
    network.connectSite(site);
    createSite(replicaCount);
    startNodes(site);
    return site;
  }

  /** Sets whether clients, faults and the checks of liveness include {@code site}. */
  void setActive(int site, boolean active) {
    sites = active ? sites.with(site) : sites.without(site);
    nodes.clear();
    nodesById.stream().filter(node -> sites.contains(node.site)).forEach(nodes::add);
  }

  /** Makes nodes that start from now on also list {@code surplus}, which are not in the cluster. */
  void setSurplusSites(SiteSet surplus) {
    surplusSites = surplus;
  }

  SiteSet getConfiguredSites() {
    return sites.union(surplusSites);
  }

  private void createSite(int replicaCount) {
    int firstId = nodeIdsBySite.stream().mapToInt(List::size).sum();
    logs.add(createLog(logs.size()));
    nodeIdsBySite.add(IntStream.range(firstId, firstId + replicaCount).boxed().toList());
  }

  private void startNodes(int site) {
    for (int id : getNodeIds(site)) {
      Node node = new Node(this, id, site);
      nodesById.add(node);
      nodes.add(node);
    }
  }

  private SimulatedLog createLog(int site) {
    queueIds.put(site, environment.random.nextLong() | 1);
    SimulatedLog log =
        new SimulatedLog(
            environment,
            configuration.rates(),
            entry -> {
              formatLevelChecker.checkEntry(entry);
              timelines.recordEntry(site, entry);
              timelines.purgeChecker.checkCompletion(this, site);
            },
            entry -> checkTrimmedEntry(site, entry));
    if (!configuration.importsByValue()) {
      log.converter.logImportsByReference(site);
    }
    return log;
  }

  /** F8: gives {@code site}, whose processes have all exited, an empty queue. */
  void replaceLog(int site) {
    logs.set(site, createLog(site)).destroy();
    timelines.replaceLog(site);
    network.closeLocalConnections(site);
  }

  void setTransitionListener(Consumer<Node> listener) {
    transitionListener = listener;
  }

  /** Reports that {@code node} is changing its role or taking a copy, where faults matter most. */
  void reportTransition(Node node) {
    transitionListener.accept(node);
  }

  /** Counts former sites too. */
  int getSiteCount() {
    return logs.size();
  }

  SiteSet getActiveSites() {
    return sites;
  }

  int drawSite() {
    return environment.drawElement(sites.toList());
  }

  int drawSiteCount() {
    return 1 + environment.random.nextInt(sites.size());
  }

  SimulatedLog getLog(int site) {
    return logs.get(site);
  }

  long getQueueId(int site) {
    return requireNonNull(queueIds.get(site));
  }

  /** Returns the site's node IDs, preferred leader first. */
  List<Integer> getNodeIds(int site) {
    return site < nodeIdsBySite.size() ? nodeIdsBySite.get(site) : List.of();
  }

  List<Node> getNodes(int site) {
    List<Integer> ids = getNodeIds(site);
    return List.copyOf(nodesById.subList(ids.getFirst(), ids.getLast() + 1));
  }

  /** Returns a node that considers itself the site's leader, perhaps wrongly, or else any node. */
  Node selectLeader(int site) {
    List<Node> leaders = getNodes(site).stream().filter(Node::isLeader).toList();
    return environment.drawElement(leaders.isEmpty() ? getNodes(site) : leaders);
  }

  /** S4, B9: a site's mutation leaves its log only after another site has checkpointed it. */
  private void checkTrimmedEntry(int site, byte[] entry) {
    long sequence = LogEntry.parse(entry).required().get(site);
    // F8: a rebuild has given up, or exported, all mutations of the earlier incarnations.
    Violation.require(
        timelines.membershipChecker.wasAlone(site, sequence)
            || timelines.getMembership(site).isRetired(site, sequence)
            || nodesById.stream()
                .anyMatch(node -> node.site != site && node.hasEverCheckpointed(site, sequence)),
        "trimmed too early",
        "site %d trimmed its sequence %d",
        site,
        sequence);
  }
}
