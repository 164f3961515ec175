package io.lineal.server.placement;

import io.lineal.config.Address;
import io.lineal.config.Assignment;
import io.lineal.config.Checks;
import io.lineal.config.ClusterConfig;
import io.lineal.config.Placement;
import io.lineal.config.QueueNodeConfig;
import io.lineal.config.SitePlacement;
import io.lineal.config.StorageNodeConfig;
import io.lineal.core.ReplicaStatus;
import io.lineal.core.SiteCondition;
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
import io.lineal.protocol.admin.MembershipCommand.SetClusterId;
import io.lineal.protocol.admin.MembershipCommand.UnregisterSite;
import io.lineal.queue.QueueClient;
import io.lineal.queue.QueueMember;
import io.lineal.queue.QueueMembership;
import io.lineal.queue.QueueNode;
import io.lineal.queue.QueueNodeAddress;
import io.lineal.queue.SharedValue;
import io.lineal.security.NodeTls;
import io.lineal.status.MembershipReport;
import io.lineal.status.ReplicaReport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The admin commands that change a site's members. Each is idempotent, returns once the change is
 * stored, and is refused with {@link IllegalArgumentException}. docs/wire-protocol.md lists them.
 */
public final class NodeCommands {
  private final ClusterConfig config;
  private final int site;
  private final SharedValue<Placement> placement;
  private final QueueClient queue;
  private final Supplier<SiteView> view;
  private final Supplier<List<ReplicaReport>> reports;
  private final @Nullable NodeTls tls;

  NodeCommands(
      ClusterConfig config,
      int site,
      SharedValue<Placement> placement,
      QueueClient queue,
      Supplier<SiteView> view,
      Supplier<List<ReplicaReport>> reports,
      @Nullable NodeTls tls) {
    this.config = config;
    this.site = site;
    this.placement = placement;
    this.queue = queue;
    this.view = view;
    this.reports = reports;
    this.tls = tls;
  }

  /** Blocks. */
  public MembershipReport runCommand(MembershipCommand command) throws IOException {
    if (view.get().getLocalPlacement().version() == 0) {
      throw new IOException("this node has not yet read the placement from the queue");
    }
    switch (command) {
      case ListNodes _ -> {}
      case AddStorageNode node -> addStorageNode(node);
      case DrainStorageNode(String name) ->
          updateSite(current -> current.drainNode(name, config.replicaCount()));
      case RemoveStorageNode(String name) -> updateSite(current -> current.removeNode(name));
      case AddQueueNode node -> addQueueNode(node);
      case DrainQueueNode(String address) ->
          queue.updateMembership(current -> current.drainNode(address));
      case DrainQueueGroup(int group) ->
          queue.updateMembership(current -> current.drainGroup(group));
      case RemoveQueueNode(String address) ->
          queue.updateMembership(current -> current.removeNode(address));
      case RegisterSite(int id, String name) ->
          placement.update(current -> current.addSite(id, Checks.checkName(name)));
      case SetClusterId(long id) -> placement.update(current -> current.withClusterId(id));
      case UnregisterSite(int id) -> unregisterSite(id);
    }
    return createReport();
  }

  /**
   * Removes site {@code id} from the placement. That cannot be undone, so a readable or copying
   * replica must acknowledge that the site has left.
   */
  private void unregisterSite(int id) throws IOException {
    if (id == site) {
      throw new IllegalArgumentException("site " + id + " is this node's own");
    }
    List<ReplicaStatus> statuses =
        reports.get().stream()
            .map(ReplicaReport::status)
            .filter(
                status ->
                    status.readable()
                        || status.siteCondition().state() == SiteCondition.State.COPYING)
            .toList();
    if (statuses.isEmpty()
        || statuses.stream()
            .anyMatch(status -> status.siteCondition().activeSites().contains(id))) {
      throw new IOException("this node has not logged that site " + id + " has left");
    }
    var _ = placement.update(current -> current.removeSite(id));
  }

  private void addStorageNode(AddStorageNode command) throws IOException {
    checkAddresses(command.host(), command.nativePort(), command.httpPort(), command.respPort());
    StorageNodeConfig node =
        new StorageNodeConfig(
            command.id(),
            site,
            command.name(),
            command.host(),
            command.nativePort(),
            command.httpPort(),
            command.respPort(),
            command.respPortCount(),
            Path.of(command.dataDirectory()));
    var _ =
        placement.update(
            current -> {
              current.checkIdentity(node);
              return current.withSite(current.getSite(site).addNode(node));
            });
  }

  private void addQueueNode(AddQueueNode command) throws IOException {
    checkAddresses(
        command.host(),
        command.bookiePort(),
        command.zookeeperPort(),
        command.quorumPort(),
        command.electionPort(),
        command.repairPort());
    QueueNodeAddress node =
        new QueueNodeAddress(
            command.host(),
            command.bookiePort(),
            command.zookeeperPort(),
            command.quorumPort(),
            command.electionPort(),
            command.repairPort());
    Checks.checkRange("the group", command.group(), 1, QueueNodeConfig.MAX_GROUP);
    queue.addNode(node, command.group());
  }

  private void checkAddresses(String host, int... ports) {
    List<Address> addresses =
        IntStream.of(ports).mapToObj(port -> new Address(host, port)).toList();
    if (!config.insecure()
        && config.securityDirectory().isEmpty()
        && !addresses.getFirst().isLoopback()) {
      throw new IllegalArgumentException(
          "host "
              + host
              + " is not a loopback address, and the cluster is neither secured nor insecure");
    }
  }

  private void updateSite(UnaryOperator<SitePlacement> change) throws IOException {
    var _ = placement.update(current -> current.withSite(change.apply(current.getSite(site))));
  }

  /**
   * Reads the members through an update that changes nothing. Unlike a cached read, that reflects
   * every earlier command, at any node.
   */
  private MembershipReport createReport() throws IOException {
    SitePlacement storage = placement.update(UnaryOperator.identity()).getSite(site);
    QueueMembership logs = queue.updateMembership(UnaryOperator.identity());
    SiteView current = view.get();
    return new MembershipReport(
        config.getSite(site).name(),
        storage.stable(),
        (int) storage.partitions().stream().filter(Assignment::isRelocating).count(),
        storage.nodes().stream().map(node -> describeStorageNode(node, storage, current)).toList(),
        logs.stable(),
        logs.members().stream()
            .gather(
                Gatherers.mapConcurrent(
                    logs.members().size(), member -> describeQueueNode(member, logs)))
            .toList());
  }

  /** Blocks for up to a second if the node is frozen. */
  private MembershipReport.QueueMember describeQueueNode(QueueMember member, QueueMembership logs) {
    return new MembershipReport.QueueMember(
        member.address().getQueueNodeId(),
        member.group(),
        member.isDraining(),
        QueueNode.isReady(member.address(), queue.getSiteIdentity(), tls),
        member.voter(),
        logs.countLogs(member));
  }

  private MembershipReport.StorageMember describeStorageNode(
      StorageNodeConfig node, SitePlacement storage, SiteView current) {
    long replicaCount =
        IntStream.range(0, config.partitionCount())
            .filter(
                partition ->
                    storage.partitions().get(partition).listNodes().contains(node.id())
                        || current.holdsReplica(partition, node.id()))
            .count();
    return new MembershipReport.StorageMember(
        node.id(),
        node.name(),
        node.getNativeAddress().toString(),
        storage.drainingNodes().contains(node.id()),
        current.isReady(node.id()),
        (int) replicaCount,
        Collections.frequency(current.leaders(), node.id()));
  }
}
