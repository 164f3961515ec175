package io.lineal.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** All sites of one partition, with the checkers that observe them. */
final class Cluster {
  final Environment environment;
  final Configuration configuration;
  final Timelines timelines;
  final ReplyChecker replyChecker;
  final MessageObserver messageObserver;
  final SimulatedNetwork network;
  final List<Node> nodes = new ArrayList<>();

  private final List<SimulatedLog> logs = new ArrayList<>();
  private final List<List<Integer>> nodeIdsBySite = new ArrayList<>();

  Cluster(Environment environment, Configuration configuration) {
    this.environment = environment;
    this.configuration = configuration;
    this.timelines = new Timelines(environment, configuration.getSiteCount());
    this.replyChecker = new ReplyChecker(environment, timelines);
    this.messageObserver = new MessageObserver(environment);
    this.network = new SimulatedNetwork(environment, configuration, nodes);
    int firstId = 0;
    for (int replicaCount : configuration.replicaCounts()) {
      int site = logs.size();
      logs.add(
          new SimulatedLog(
              environment, configuration.rates(), entry -> timelines.recordEntry(site, entry)));
      nodeIdsBySite.add(IntStream.range(firstId, firstId + replicaCount).boxed().toList());
      firstId += replicaCount;
    }
    for (int site = 0; site < logs.size(); site++) {
      for (int id : getNodeIds(site)) {
        nodes.add(new Node(this, id, site));
      }
    }
  }

  int getSiteCount() {
    return logs.size();
  }

  SimulatedLog getLog(int site) {
    return logs.get(site);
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
}
