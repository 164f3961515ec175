package io.lineal.admin;

import static java.util.Objects.requireNonNull;

import io.lineal.client.Admin;
import io.lineal.client.LinealClient;
import io.lineal.client.RefusedException;
import io.lineal.config.NodeConfig;
import io.lineal.config.QueueNodeConfig;
import io.lineal.config.SiteConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.Status;
import io.lineal.protocol.admin.MembershipCommand;
import io.lineal.protocol.admin.MembershipCommand.AddQueueNode;
import io.lineal.protocol.admin.MembershipCommand.AddStorageNode;
import io.lineal.protocol.admin.MembershipCommand.DrainQueueGroup;
import io.lineal.protocol.admin.MembershipCommand.DrainQueueNode;
import io.lineal.protocol.admin.MembershipCommand.DrainStorageNode;
import io.lineal.protocol.admin.MembershipCommand.ListNodes;
import io.lineal.protocol.admin.MembershipCommand.RegisterSite;
import io.lineal.protocol.admin.MembershipCommand.RemoveQueueNode;
import io.lineal.protocol.admin.MembershipCommand.RemoveStorageNode;
import io.lineal.protocol.admin.MembershipCommand.UnregisterSite;
import io.lineal.server.QueueAddresses;
import io.lineal.status.MembershipReport;
import io.lineal.status.MembershipReport.QueueMember;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Changes the members of the site to which {@code client} is connected. A command is repeated at
 * other nodes until one answers; a refusal is an {@link IllegalStateException}.
 *
 * @param progress receives a line whenever something has moved during a wait
 */
public record NodeAdmin(LinealClient client, Consumer<String> progress) {
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(60);

  public MembershipReport listNodes() throws IOException {
    return runCommand(new ListNodes());
  }

  /** Makes {@code node} a member, or ends its drain. */
  public MembershipReport addNode(NodeConfig node) throws IOException {
    return switch (node) {
      case StorageNodeConfig storage ->
          runCommand(
              new AddStorageNode(
                  storage.id(),
                  storage.name(),
                  storage.host(),
                  storage.nativePort(),
                  storage.httpPort(),
                  storage.respPort(),
                  storage.respPortCount(),
                  storage.dataDirectory().toString()));
      case QueueNodeConfig queue ->
          runCommand(
              new AddQueueNode(
                  queue.host(),
                  queue.bookiePort(),
                  queue.zookeeperPort(),
                  queue.quorumPort(),
                  queue.electionPort(),
                  queue.repairPort(),
                  queue.group()));
    };
  }

  public void addNodes(List<? extends NodeConfig> nodes) throws IOException {
    for (NodeConfig node : nodes) {
      var _ = addNode(node);
    }
  }

  public MembershipReport drainNode(NodeConfig node) throws IOException {
    return runCommand(
        node instanceof QueueNodeConfig
            ? new DrainQueueNode(getMemberName(node))
            : new DrainStorageNode(node.name()));
  }

  /** Drains {@code nodes}. If they include all of one of several queue groups, it drains that. */
  public void drainNodes(List<? extends NodeConfig> nodes) throws IOException {
    if (nodes.stream().anyMatch(QueueNodeConfig.class::isInstance)) {
      drainWholeGroups(nodes);
    }
    for (NodeConfig node : nodes) {
      var _ = drainNode(node);
    }
  }

  private void drainWholeGroups(List<? extends NodeConfig> nodes) throws IOException {
    List<String> names = nodes.stream().map(NodeAdmin::getMemberName).toList();
    Map<Integer, List<QueueMember>> membersByGroup =
        listNodes().queueNodes().stream().collect(Collectors.groupingBy(QueueMember::group));
    for (Map.Entry<Integer, List<QueueMember>> group : membersByGroup.entrySet()) {
      if (membersByGroup.size() > 1
          && group.getValue().stream()
              .allMatch(node -> node.draining() || names.contains(node.address()))) {
        var _ = runCommand(new DrainQueueGroup(group.getKey()));
      }
    }
  }

  /** Drains those of {@code nodes} that are members, waits for that, and removes them. */
  public MembershipReport removeNodes(List<? extends NodeConfig> nodes, Duration timeout)
      throws IOException {
    MembershipReport report = listNodes();
    List<? extends NodeConfig> members =
        nodes.stream().filter(node -> report.isMember(getMemberName(node))).toList();
    drainNodes(members);
    var _ = waitUntilSettled(members, timeout);
    for (NodeConfig node : members) {
      var _ =
          runCommand(
              node instanceof QueueNodeConfig
                  ? new RemoveQueueNode(getMemberName(node))
                  : new RemoveStorageNode(node.name()));
    }
    return listNodes();
  }

  /**
   * Waits until each of {@code nodes} is empty if it drains, or else has its share. An added queue
   * node has that only once the site has all its copies and votes.
   */
  public MembershipReport waitUntilSettled(List<? extends NodeConfig> nodes, Duration timeout)
      throws IOException {
    List<String> names = nodes.stream().map(NodeAdmin::getMemberName).toList();
    QueueGrowth growth = new QueueGrowth(System::nanoTime);
    return Polling.waitForReport(
        timeout,
        this::listNodes,
        MembershipReport::formatSummary,
        progress,
        report -> {
          boolean addsQueueNode =
              report.queueNodes().stream()
                  .anyMatch(node -> !node.draining() && names.contains(node.address()));
          return (!addsQueueNode || growth.isFinished(report))
              && names.stream().allMatch(report::isSettled);
        },
        _ -> "the change goes on");
  }

  /** Lets this site learn the nodes of {@code site}. */
  void registerSite(SiteConfig site) throws IOException {
    var _ = runCommand(new RegisterSite(site.id(), site.name()));
  }

  /** Makes this site forget the name and the nodes of {@code site}, which must have left. */
  void unregisterSite(SiteConfig site) throws IOException {
    var _ = runCommand(new UnregisterSite(site.id()));
  }

  /** Returns the name by which a {@link MembershipReport} knows {@code node}. */
  public static String getMemberName(NodeConfig node) {
    return node instanceof QueueNodeConfig queue
        ? QueueAddresses.convertNode(queue).getQueueNodeId()
        : node.name();
  }

  private MembershipReport runCommand(MembershipCommand command) throws IOException {
    AtomicInteger attemptCount = new AtomicInteger();
    AtomicReference<@Nullable String> reply = new AtomicReference<>();
    Polling.Condition isAnswered =
        () -> {
          reply.set(tryCommand(command, attemptCount.getAndIncrement()));
          return reply.get() != null;
        };
    if (!Polling.waitUntil(COMMAND_TIMEOUT, isAnswered)) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "%s got no answer in %d s; it needs a storage node and a majority of ZooKeeper's voters",
              command.toWords().getFirst(),
              COMMAND_TIMEOUT.toSeconds()));
    }
    return Json.parse(
        requireNonNull(reply.get()).getBytes(StandardCharsets.UTF_8), MembershipReport.class);
  }

  /**
   * Asks the leaders in turn, because they are up and are members. A client knows none at a site
   * that has not joined a cluster, so there it asks all nodes in turn.
   */
  private @Nullable String tryCommand(MembershipCommand command, int attempt) {
    Admin admin = client.getAdmin();
    List<Integer> nodeIds = admin.getNodeIds();
    int node =
        client.getClusterId() == 0 && !nodeIds.isEmpty()
            ? nodeIds.get(attempt % nodeIds.size())
            : admin.getLeader(attempt % admin.getPartitionCount());
    try {
      return admin.runCommandAsync(node, command).join();
    } catch (IllegalArgumentException noLeader) {
      return null;
    } catch (CompletionException e) {
      if (e.getCause() instanceof RefusedException refusal
          && (refusal.getStatus() == Status.INVALID || refusal.getStatus() == Status.FORBIDDEN)) {
        throw new IllegalStateException(refusal.getMessage(), e);
      }
      return null;
    }
  }
}
