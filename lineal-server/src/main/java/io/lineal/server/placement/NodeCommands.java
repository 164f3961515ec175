package io.lineal.server.placement;

import io.lineal.config.Address;
import io.lineal.config.Assignment;
import io.lineal.config.Checks;
import io.lineal.config.ClusterConfig;
import io.lineal.config.Placement;
import io.lineal.config.SitePlacement;
import io.lineal.config.StorageNodeConfig;
import io.lineal.config.Units;
import io.lineal.core.ReplicaStatus;
import io.lineal.protocol.Limits;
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
import java.util.Locale;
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

  /** Runs the command that {@code words} begins with. Blocks. */
  public MembershipReport runCommand(List<String> words) throws IOException {
    if (view.get().getLocalPlacement().version() == 0) {
      throw new IOException("this node has not yet read the placement from the queue");
    }
    String name = words.isEmpty() ? "" : words.getFirst();
    switch (name) {
      case "list-nodes" -> checkArgumentCount(words, 0);
      case "add-storage-node" -> addStorageNode(words);
      case "drain-storage-node" ->
          updateSite(current -> current.drainNode(getOnlyArgument(words), config.replicaCount()));
      case "remove-storage-node" ->
          updateSite(current -> current.removeNode(getOnlyArgument(words)));
      case "add-queue-node" -> addQueueNode(words);
      case "drain-queue-node" ->
          queue.updateMembership(current -> current.drainNode(getOnlyArgument(words)));
      case "remove-queue-node" ->
          queue.updateMembership(current -> current.removeNode(getOnlyArgument(words)));
      case "register-site" -> registerSite(words);
      case "unregister-site" -> unregisterSite(parseSiteId(getOnlyArgument(words)));
      default -> throw new IllegalArgumentException("the admin command is unknown");
    }
    return createReport();
  }

  public static int parseSiteId(String text) {
    int id = Units.parseInteger(text);
    Limits.checkRange("the site ID", id, 0, Limits.MAX_SITE_COUNT - 1);
    return id;
  }

  private void registerSite(List<String> words) throws IOException {
    checkArgumentCount(words, 2);
    var _ =
        placement.update(
            current -> current.addSite(parseSiteId(words.get(1)), Checks.checkName(words.get(2))));
  }

  /**
   * Removes site {@code id} from the placement. That cannot be undone, so a readable replica must
   * confirm that the site has left.
   */
  private void unregisterSite(int id) throws IOException {
    if (id == site) {
      throw new IllegalArgumentException("site " + id + " is this node's own");
    }
    List<ReplicaStatus> statuses =
        reports.get().stream().map(ReplicaReport::status).filter(ReplicaStatus::readable).toList();
    if (statuses.isEmpty()
        || statuses.stream()
            .anyMatch(status -> status.siteCondition().activeSites().contains(id))) {
      throw new IOException("this node has not logged that site " + id + " has left");
    }
    var _ = placement.update(current -> current.removeSite(id));
  }

  private void addStorageNode(List<String> words) throws IOException {
    checkArgumentCount(words, 8);
    List<Integer> ports = parsePorts(words.get(3), words.subList(4, 7));
    StorageNodeConfig node =
        new StorageNodeConfig(
            Units.parseInteger(words.get(1)),
            site,
            words.get(2),
            words.get(3),
            ports.get(0),
            ports.get(1),
            ports.get(2),
            Units.parseInteger(words.get(7)),
            Path.of(words.get(8)));
    var _ =
        placement.update(
            current -> {
              current.checkIdentity(node);
              return current.withSite(current.getSite(site).addNode(node));
            });
  }

  private void addQueueNode(List<String> words) throws IOException {
    checkArgumentCount(words, 6);
    List<Integer> ports = parsePorts(words.get(1), words.subList(2, 7));
    QueueNodeAddress node =
        new QueueNodeAddress(
            words.get(1), ports.get(0), ports.get(1), ports.get(2), ports.get(3), ports.get(4));
    queue.updateMembership(current -> current.addNode(node));
  }

  private List<Integer> parsePorts(String host, List<String> ports) {
    List<Address> addresses =
        ports.stream().map(port -> new Address(host, Units.parseInteger(port))).toList();
    if (!config.insecure()
        && config.securityDirectory().isEmpty()
        && !addresses.getFirst().isLoopback()) {
      throw new IllegalArgumentException(
          "host "
              + host
              + " is not a loopback address, and the cluster is neither secured nor insecure");
    }
    return addresses.stream().map(Address::port).toList();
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
        member.address().getBookieId(),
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
                        || current.getReplicaNodes(site, partition).contains(node.id()))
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

  private static String getOnlyArgument(List<String> words) {
    checkArgumentCount(words, 1);
    return words.get(1);
  }

  private static void checkArgumentCount(List<String> words, int expected) {
    if (words.size() - 1 != expected) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "%s has %d arguments; expected %d",
              words.getFirst(),
              words.size() - 1,
              expected));
    }
  }
}
