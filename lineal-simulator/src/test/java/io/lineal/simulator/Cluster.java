package io.lineal.simulator;

import static java.util.Objects.requireNonNull;

import io.lineal.core.format.LogEntry;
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
  final Prober prober = new Prober(this);
  final List<Node> nodes = new ArrayList<>();

  private final List<SimulatedLog> logs = new ArrayList<>();
  private final List<List<Integer>> nodeIdsBySite = new ArrayList<>();
  private final Map<Integer, Long> queueIds = new HashMap<>();
  private Consumer<Node> transitionListener = _ -> {};

  Cluster(Environment environment, Configuration configuration) {
    this.environment = environment;
    this.configuration = configuration;
    this.timelines = new Timelines(environment, configuration.getSiteCount());
    this.replyChecker = new ReplyChecker(environment, timelines);
    this.messageObserver = new MessageObserver(this);
    this.network = new SimulatedNetwork(environment, configuration, nodes);
    int firstId = 0;
    for (int replicaCount : configuration.replicaCounts()) {
      int site = logs.size();
      logs.add(createLog(site));
      nodeIdsBySite.add(IntStream.range(firstId, firstId + replicaCount).boxed().toList());
      firstId += replicaCount;
    }
    for (int site = 0; site < logs.size(); site++) {
      for (int id : getNodeIds(site)) {
        nodes.add(new Node(this, id, site));
      }
    }
    this.operator = new Operator(this);
  }

  private SimulatedLog createLog(int site) {
    queueIds.put(site, environment.random.nextLong() | 1);
    return new SimulatedLog(
        environment,
        configuration.rates(),
        entry -> timelines.recordEntry(site, entry),
        entry -> checkTrimmedEntry(site, entry));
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

  int getSiteCount() {
    return logs.size();
  }

  SimulatedLog getLog(int site) {
    return logs.get(site);
  }

  long getQueueId(int site) {
    return requireNonNull(queueIds.get(site));
  }

  /** Returns the site's node IDs, preferred leader first. */
  List<Integer> getNodeIds(int site) {
    return nodeIdsBySite.get(site);
  }

  List<Node> getNodes(int site) {
    List<Integer> ids = getNodeIds(site);
    return nodes.subList(ids.getFirst(), ids.getLast() + 1);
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
        getSiteCount() == 1
            || timelines.getMembership(site).isRetired(site, sequence)
            || nodes.stream()
                .anyMatch(node -> node.site != site && node.hasEverCheckpointed(site, sequence)),
        "trimmed too early",
        "site %d trimmed its sequence %d",
        site,
        sequence);
  }
}
