package io.lineal.check.fault;

import io.lineal.admin.NodeAdmin;
import io.lineal.cluster.ProcessRole;
import io.lineal.cluster.fault.MembershipFaults;
import io.lineal.cluster.fault.MembershipFaults.Interruption;
import io.lineal.config.NodeConfig;
import io.lineal.config.QueueNodeConfig;
import io.lineal.config.SiteConfig;
import io.lineal.status.MembershipReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** One round of each scenario that changes the nodes of a site. */
final class MembershipScenarios {
  private static final int ADDED_NODE_COUNT = 3;
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  private final CheckContext context;
  private final int site;
  private final NodeAdmin admin;
  private final MembershipFaults membership;

  private MembershipScenarios(CheckContext context) {
    this.context = context;
    site = context.drawSite();
    admin = new NodeAdmin(context.endpoints.getClient(site), _ -> {});
    membership = new MembershipFaults(context.cluster, context.log, admin, TIMEOUT);
  }

  static void resizeSite(CheckContext context) throws IOException, InterruptedException {
    MembershipScenarios round = new MembershipScenarios(context);
    round.membership.removeNodes(round.addNodes(ProcessRole.STORAGE, ADDED_NODE_COUNT, _ -> {}));
    NodeConfig replaced = context.drawElement(round.getSite().queueNodes());
    var _ = round.addNodes(ProcessRole.QUEUE, 1, _ -> {});
    round.membership.removeNodes(List.of(replaced));
  }

  static void interruptMoves(CheckContext context) throws IOException, InterruptedException {
    MembershipScenarios round = new MembershipScenarios(context);
    round.interruptStorageMoves();
    round.interruptLogMoves();
  }

  /**
   * Kills a move's target, then the coordinator (the site's first node), and then a move's source,
   * which is not restarted.
   */
  private void interruptStorageMoves() throws IOException, InterruptedException {
    List<NodeConfig> added =
        addNodes(
            ProcessRole.STORAGE,
            1,
            target -> {
              for (NodeConfig node : List.of(target, getSite().storageNodes().getFirst())) {
                waitForReplicaMove();
                context.nodes.killNode(node, Duration.ofSeconds(1));
              }
            });
    var _ = admin.drainNode(added.getFirst());
    waitForReplicaMove();
    context.nodes.sendKill(added);
    membership.removeNodes(added);
  }

  private void interruptLogMoves() throws IOException, InterruptedException {
    List<QueueNodeConfig> original = getSite().queueNodes();
    var _ =
        addNodes(
            ProcessRole.QUEUE,
            1,
            target -> {
              context.waitForEvent(
                  "a log on " + target.name(),
                  () -> admin.listNodes().queueNodes().getLast().logCount() > 0);
              context.nodes.wipeNode(target);
            });
    NodeConfig leader = context.findZooKeeperLeader(site);
    List<QueueNodeConfig> killed = original.stream().filter(leader::equals).toList();
    var _ = admin.drainNode(killed.getFirst());
    context.nodes.sendKill(killed);
    membership.removeNodes(killed);
  }

  private void waitForReplicaMove() throws IOException {
    context.waitForEvent(
        "a replica to be moving", () -> admin.listNodes().movingReplicaCount() > 0);
  }

  private List<NodeConfig> addNodes(ProcessRole role, int count, Interruption interruption)
      throws IOException, InterruptedException {
    List<NodeConfig> nodes = membership.addNodes(role, count, interruption);
    checkDataMoved(admin.listNodes(), nodes);
    return nodes;
  }

  /**
   * Fails unless data moved to one of {@code addedNodes}, because a site that moves nothing also
   * settles.
   */
  private static void checkDataMoved(MembershipReport report, List<NodeConfig> addedNodes)
      throws IOException {
    List<String> names = addedNodes.stream().map(NodeAdmin::getMemberName).toList();
    if (report.storageNodes().stream()
            .noneMatch(node -> names.contains(node.name()) && node.replicaCount() > 0)
        && report.queueNodes().stream()
            .noneMatch(node -> names.contains(node.address()) && node.logCount() > 0)) {
      throw new IOException("nothing moved to %s: %s".formatted(names, report.formatSummary()));
    }
  }

  private SiteConfig getSite() {
    return context.cluster.getConfig().getSite(site);
  }
}
