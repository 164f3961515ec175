package io.lineal.client;

import static java.util.Objects.requireNonNullElse;

import io.lineal.protocol.wire.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Owns the connections, and chooses one for each attempt.
 *
 * <p>The client subscribes to every node, so a frozen node cannot hide a failover. A partition's
 * leader is the one with the highest epoch in the views of the connected nodes.
 */
final class ConnectionSelector {
  static final int NO_LEADER = -1;

  /** With a smaller gain, reads would take the capacity of two overloaded nodes from the writes. */
  private static final long MIN_STANDBY_GAIN_NANOS = Duration.ofMillis(20).toNanos();

  private record Endpoint(String address, int shard) {}

  /** {@code readers} starts with the leader, if there is one. */
  private record Route(int leaderNode, List<Connection> readers) {}

  private final BiFunction<String, Integer, Connection> connectionFactory;
  private final Map<Endpoint, Connection> connections = new HashMap<>();
  private final Map<Connection, Topology> views = new HashMap<>();
  private Map<Integer, String> nodeAddresses = Map.of();
  private List<Connection> connectionList = List.of();
  private boolean anyViewServing;
  private boolean clusterKnown;

  // Written by the I/O thread and read by any.
  private volatile List<Route> routes = List.of();
  private volatile Topology topology = new Topology(0, List.of(), 0, List.of(), List.of());

  ConnectionSelector(BiFunction<String, Integer, Connection> connectionFactory) {
    this.connectionFactory = connectionFactory;
  }

  /** Opens the connection on which the node at {@code address} pushes its view. */
  void subscribe(String address) {
    if (!connections.containsKey(new Endpoint(address, 0))) {
      getConnection(address, 0).prepareToSend();
    }
  }

  boolean hasReadableReplica() {
    return anyViewServing;
  }

  /** Returns false if serving nodes list only other nodes than {@code node} at {@code address}. */
  boolean isExpectedNode(String address, int node) {
    return !hasReadableReplica()
        || address.equals(nodeAddresses.get(node))
        || !nodeAddresses.containsValue(address);
  }

  /** Returns a copy, which later changes leave as it is. */
  Collection<Connection> getConnections() {
    if (connectionList.size() != connections.size()) {
      connectionList = List.copyOf(connections.values());
    }
    return connectionList;
  }

  Topology getTopology() {
    return topology;
  }

  int getLeader(int partition) {
    return routes.get(partition).leaderNode();
  }

  /** Returns true if the connection that a routed call tries first refuses it. For any thread. */
  boolean refusesCall(ClientCall<?> call) {
    Connection connection = findFirstConnection(call);
    return connection != null && connection.refusesCall(call);
  }

  /** O9: counts a call that the client's limit has refused. For any thread. */
  void countRefusal(ClientCall<?> call) {
    Connection connection = findFirstConnection(call);
    if (connection != null) {
      connection.countRefusal();
    }
  }

  /** O9: counts a new call that no connection could send. */
  void countUnsentCall(ClientCall<?> call) {
    Connection connection = findFirstConnection(call);
    if (connection != null) {
      connection.countUnsentCall();
    }
  }

  private @Nullable Connection findFirstConnection(ClientCall<?> call) {
    if (call.node != ClientCall.ROUTED) {
      return null;
    }
    List<Connection> readers = routes.get(call.partition).readers();
    return readers.isEmpty() ? null : readers.get(selectFirstReader(call, readers));
  }

  /**
   * Stores the topology that {@code source} has sent. Every node pushes its view after a change,
   * and a route depends on all views, so computing every route each time would cost partitions
   * times nodes squared (journal/scale-out.md).
   */
  void updateView(Connection source, Topology view) {
    Topology previous = views.put(source, view);
    updateServingState();
    boolean isServing = view.hasReadableReplica();
    boolean wasServing = previous != null && previous.hasReadableReplica();
    if (isServing || !hasReadableReplica()) {
      topology = view;
    }
    if (isServing && !wasServing) {
      getConnections().forEach(connection -> connection.closeIfSupersededBy(source));
    }
    boolean learnsCluster = !clusterKnown && view.clusterId() != 0;
    clusterKnown |= learnsCluster;
    if (learnsCluster
        || previous == null
        || isServing != wasServing
        || !previous.nodes().equals(view.nodes())) {
      updateRoutes();
      return;
    }
    Collection<Topology> selectedViews = selectViews();
    List<Route> newRoutes = new ArrayList<>(routes);
    for (int partition = 0; partition < view.getPartitionCount(); partition++) {
      if (!view.partitions().get(partition).equals(previous.partitions().get(partition))) {
        newRoutes.set(partition, computeRoute(partition, selectedViews));
      }
    }
    routes = newRoutes;
  }

  /**
   * Forgets the view of {@code source}. If {@code topology} was that view, another one replaces it,
   * since it may be that of a removed node, in which no replica is readable.
   */
  void removeView(Connection source) {
    if (views.remove(source) != null) {
      updateServingState();
      if (!views.isEmpty() && !views.containsValue(topology)) {
        topology = views.values().iterator().next();
      }
      updateRoutes();
    }
  }

  /** Returns the connection on which {@code call} should be sent now, or null if it must wait. */
  @Nullable Connection selectConnection(ClientCall<?> call) {
    if (call.node != ClientCall.ROUTED) {
      return selectNodeConnection(call.node, getShard(call));
    }
    Route route = routes.get(call.partition);
    List<Connection> readers = route.readers();
    int count = call.isStandbyAllowed() ? readers.size() : route.leaderNode() == NO_LEADER ? 0 : 1;
    // Adding retryCount passes over a replica that has just refused the call.
    int firstIndex = selectFirstReader(call, readers) + call.retryCount;
    for (int index = 0; index < count; index++) {
      Connection connection = readers.get((firstIndex + index) % count);
      if (connection.prepareToSend()) {
        // A new read avoids a node that is pausing, and then needs no hedge.
        return connection.isLate()
                && call.connection == null
                && call.retryCount == 0
                && call.isStandbyAllowed()
            ? requireNonNullElse(selectHedgeConnection(call, connection), connection)
            : connection;
      }
    }
    return null;
  }

  /** Returns a prompt replica other than {@code late} for a call that allows a standby, or null. */
  @Nullable Connection selectHedgeConnection(ClientCall<?> call, Connection late) {
    List<Connection> readers = routes.get(call.partition).readers();
    for (int index = 0; index < readers.size(); index++) {
      Connection other = readers.get(index);
      if (other != late
          && !other.isLate()
          && other.getQueueDelayNanos() == 0
          && other.prepareToSend()) {
        return other;
      }
    }
    return null;
  }

  /**
   * Returns the index in {@code readers} to try first: the standby's if {@code call} allows it and
   * its backlog is shorter. That relieves a leader with a hot key or a slow machine
   * (journal/scale-out.md). An overloaded standby would refuse it, and hide the leader's overload.
   */
  private static int selectFirstReader(ClientCall<?> call, List<Connection> readers) {
    boolean prefersStandby =
        call.isStandbyAllowed()
            && readers.size() > 1
            && !readers.get(1).isOverloaded()
            && readers.get(0).getQueueDelayNanos(readers.get(1))
                > readers.get(1).getQueueDelayNanos(readers.get(0)) + MIN_STANDBY_GAIN_NANOS;
    return prefersStandby ? 1 : 0;
  }

  /**
   * Returns the shard for a call to one node. A status request goes to shard 0, the only one to
   * which a node admits clients before it knows its cluster's ID.
   */
  private int getShard(ClientCall<?> call) {
    return call instanceof StatusCall
        ? 0
        : topology.partitions().get(call.partition).replicas().stream()
            .filter(replica -> replica.node() == call.node)
            .mapToInt(Topology.Replica::shard)
            .findFirst()
            .orElse(0);
  }

  private @Nullable Connection selectNodeConnection(int node, int shard) {
    String address = nodeAddresses.get(node);
    if (address == null) {
      return null;
    }
    Connection connection = getConnection(address, shard);
    return connection.prepareToSend() && connection.getNode() == node ? connection : null;
  }

  private void updateServingState() {
    anyViewServing = views.values().stream().anyMatch(Topology::hasReadableReplica);
  }

  private void updateRoutes() {
    if (!views.isEmpty()) {
      updateNodes();
    }
    Collection<Topology> selectedViews = selectViews();
    List<Route> newRoutes = new ArrayList<>();
    for (int partition = 0; partition < topology.getPartitionCount(); partition++) {
      newRoutes.add(computeRoute(partition, selectedViews));
    }
    routes = newRoutes;
  }

  /** Subscribes to the nodes that any view lists, and disconnects from all other addresses. */
  private void updateNodes() {
    nodeAddresses =
        selectViews().stream()
            .flatMap(view -> view.nodes().stream())
            .collect(
                Collectors.toMap(
                    Topology.Node::id, Topology.Node::nativeAddress, (first, second) -> first));
    Set<String> addresses = Set.copyOf(nodeAddresses.values());
    addresses.forEach(this::subscribe);
    for (Connection connection : getConnections()) {
      if (connection.getNode() != Connection.UNKNOWN_NODE
          && !isExpectedNode(connection.address, connection.getNode())) {
        connection.close();
      }
    }
    // A seed may be an alias of a listed address. Its view is needed until a listed node serves.
    if (views.entrySet().stream()
        .anyMatch(
            entry ->
                addresses.contains(entry.getKey().address)
                    && entry.getValue().hasReadableReplica())) {
      List<Connection> obsolete =
          connections.values().stream()
              .filter(connection -> !addresses.contains(connection.address))
              .toList();
      connections.values().removeAll(obsolete);
      connectionList = List.of();
      obsolete.forEach(Connection::close);
    }
  }

  /**
   * Returns the views that have a readable replica, or all if none has. A retired node has none,
   * and its view lists replaced addresses and the epochs of a replaced log (F10).
   */
  private Collection<Topology> selectViews() {
    List<Topology> serving = views.values().stream().filter(Topology::hasReadableReplica).toList();
    return serving.isEmpty() ? views.values() : serving;
  }

  private Route computeRoute(int partition, Collection<Topology> selectedViews) {
    if (!clusterKnown) {
      return new Route(NO_LEADER, List.of()); // F9: a session token could not name the cluster.
    }
    Topology.Replica leader = null;
    Set<Connection> readable = new LinkedHashSet<>();
    for (Topology view : selectedViews) {
      for (Topology.Replica replica : view.partitions().get(partition).replicas()) {
        if (replica.leader() && (leader == null || replica.epoch() > leader.epoch())) {
          leader = replica;
        }
        if (replica.readable()) {
          readable.add(getConnection(replica));
        }
      }
    }
    Set<Connection> readers = new LinkedHashSet<>();
    if (leader != null) {
      readers.add(getConnection(leader));
    }
    readers.addAll(readable);
    return new Route(leader == null ? NO_LEADER : leader.node(), new ArrayList<>(readers));
  }

  private Connection getConnection(Topology.Replica replica) {
    String address = nodeAddresses.get(replica.node());
    if (address == null) {
      throw new IllegalStateException("the topology does not list node " + replica.node());
    }
    return getConnection(address, replica.shard());
  }

  private Connection getConnection(String address, int shard) {
    return connections.computeIfAbsent(
        new Endpoint(address, shard), unused -> connectionFactory.apply(address, shard));
  }
}
