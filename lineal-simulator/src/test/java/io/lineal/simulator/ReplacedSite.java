package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;

import io.lineal.core.PartitionReplica;
import io.lineal.core.Replica;
import io.lineal.core.ReplicaStatus;
import io.lineal.core.format.Membership;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SiteSet;
import io.lineal.core.message.Message.MembershipReply;
import io.lineal.core.message.Message.MembershipRequest;
import io.lineal.core.message.MessageCodec;
import io.lineal.core.spi.Transport;
import io.lineal.core.tick.ShardTicker;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The disks of site 0 from before its rebuild, on nodes at addresses that no other site sends to.
 * No checker observes them.
 */
final class ReplacedSite {
  private static final long LATENCY = 20 * MILLISECOND;

  private final Cluster cluster;
  private final Environment environment;
  private final SimulatedLog log;
  private final long queueId;
  private final List<SimulatedDisk> disks = new ArrayList<>();
  private final List<SimulatedProcess> processes = new ArrayList<>();
  private final List<Replica> replicas = new ArrayList<>();
  private final Map<Integer, MembershipRequest> lastMembershipRequests = new TreeMap<>();
  private Set<Integer> reachableSites = Set.of();

  /** Crashes the nodes of site 0, and takes their disks. */
  ReplacedSite(Cluster cluster) {
    this.cluster = cluster;
    this.environment = cluster.environment;
    for (Node node : cluster.getNodes(0)) {
      node.crash();
      disks.add(node.getDisk());
    }
    log = cluster.getLog(0).createCopy();
    queueId = cluster.getQueueId(0);
  }

  void setReachableSites(Set<Integer> sites) {
    reachableSites = sites;
  }

  /** Starts every node, after a crash if it is running. */
  void restartNodes() {
    processes.forEach(SimulatedProcess::exit);
    processes.clear();
    replicas.clear();
    disks.replaceAll(disk -> disk.createCrashImage(environment));
    cluster.getNodeIds(0).forEach(this::startNode);
  }

  List<SimulatedProcess> getProcesses() {
    return processes;
  }

  List<ReplicaStatus> getStatuses() {
    return replicas.stream().map(Replica::getStatus).toList();
  }

  /** Reads {@code key} at each node and level, and passes the statuses to {@code onReply}. */
  void readEverywhere(Key key, Consumer<Status> onReply) {
    readEverywhere(key, ReadLevel.ANY, onReply);
    readEverywhere(key, ReadLevel.LATEST, onReply);
  }

  void readEverywhere(Key key, ReadLevel level, Consumer<Status> onReply) {
    for (int id = 0; id < replicas.size(); id++) {
      Replica replica = replicas.get(id);
      SimulatedProcess process = processes.get(id);
      ReadRequest read =
          new ReadRequest(0, key, process.getDeadlineClock().getNanos() + SECOND, level, 0);
      process.deliverNow(
          () -> replica.handleRequest(read, (_, status, _, _, _) -> onReply.accept(status)));
    }
  }

  /** Returns an action that answers each node's latest request as if no rebuild had happened. */
  Runnable prepareMembershipReplies() {
    return prepareMembershipReplies(
        1, Membership.createInitial(0, SiteSet.ofFirst(cluster.getSiteCount())));
  }

  /** Like the other overload, with answers from a confirmed replica of {@code site}. */
  Runnable prepareMembershipReplies(int site, Membership membership) {
    int source = cluster.getNodeIds(site).getFirst();
    Map<Integer, MembershipRequest> requests = new TreeMap<>(lastMembershipRequests);
    return () ->
        requests.forEach(
            (id, request) ->
                deliverMessage(
                    source,
                    id,
                    0,
                    MessageCodec.encode(
                        new MembershipReply(
                            request.pauseCount(), site, true, new SequenceVector(), membership))));
  }

  private void startNode(int id) {
    Configuration configuration = cluster.configuration;
    SimulatedProcess process =
        new SimulatedProcess(environment, Configuration.getWallOriginMillis(0));
    SimulatedStore store =
        new SimulatedStore(
            environment,
            configuration.rates(),
            process,
            disks.get(id),
            new DiskDevice(environment.loop),
            (_, _) -> {});
    process.setOnTaskEnd(store::endTask);
    Replica replica =
        new PartitionReplica(
            configuration.createSettings(
                0, cluster.getActiveSites().with(0), id, environment.random.nextLong(), queueId),
            process,
            ShardTicker.createSingle(process),
            new OneWayTransport(id),
            log.connect(process),
            store,
            () -> true,
            _ -> {});
    processes.add(process);
    replicas.add(replica);
    process.deliverNow(() -> replica.start(() -> {}));
  }

  private void deliverMessage(int source, int target, long delayNanos, byte[] message) {
    Replica replica = replicas.get(target);
    processes
        .get(target)
        .deliver(
            delayNanos, () -> replica.handleMessage(source, MessageCodec.decode(message), _ -> {}));
  }

  private final class OneWayTransport implements Transport {

    private final int id;

    OneWayTransport(int id) {
      this.id = id;
    }

    @Override
    public boolean hasCapacity(int node, Lane lane) {
      return true;
    }

    @Override
    public void send(int node, Lane lane, byte[] message) {
      if (MessageCodec.decode(message) instanceof MembershipRequest request) {
        lastMembershipRequests.put(id, request);
      }
      Node target = cluster.network.getNode(node);
      if (target.site == 0) {
        deliverMessage(id, node, MILLISECOND, message);
      } else if (reachableSites.contains(target.site)) {
        environment.loop.schedule(
            LATENCY,
            () ->
                target.run(
                    replica ->
                        replica.handleMessage(
                            id,
                            target.decodeMessage(message),
                            reply -> deliverMessage(node, id, LATENCY, reply))));
      }
    }

    @Override
    public List<Integer> getReplicaNodes(int site) {
      return cluster.getNodeIds(site);
    }

    @Override
    public long getLeaderSilenceNanos() {
      return Long.MAX_VALUE;
    }
  }
}
