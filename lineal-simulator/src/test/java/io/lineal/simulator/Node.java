package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;

import io.lineal.core.PartitionReplica;
import io.lineal.core.Replica;
import io.lineal.core.ReplicaStatus;
import io.lineal.core.format.Progress;
import io.lineal.core.format.RestorePhase;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SiteSet;
import io.lineal.core.format.SlotRange;
import io.lineal.core.format.Sweep;
import io.lineal.core.message.Message;
import io.lineal.core.message.MessageValidator;
import io.lineal.core.spi.SlowRequest;
import io.lineal.core.spi.Transport;
import io.lineal.core.tick.HeartbeatTable;
import io.lineal.core.tick.ShardTicker;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A storage node: a disk, and the process that currently runs the real replica on it. */
final class Node {
  private static final long STOP_TIMEOUT = 5 * SECOND;

  /** As in the server, a stopped replica still receives messages. */
  private static final long STOP_DELAY = SECOND / 2;

  final int id;
  final int site;

  private final Cluster cluster;
  private final Environment environment;
  private final DiskDevice device;
  private SimulatedDisk disk = new SimulatedDisk();
  private SimulatedProcess process;
  private SimulatedStore store;
  private PartitionReplica replica;
  private HeartbeatTable heartbeats;
  private final SequenceVector lostCheckpointCursor;
  private List<Integer> localPlacement;
  private boolean stopping;
  private boolean isSuspect;
  private boolean onLeadingSide;
  private long warmNanos;
  private long nanosPerChange;
  private long timedChangeCount;
  private long expiryClockErrorMillis;

  /** H7: the nodes whose announcement that they are slow has reached this one. */
  final Set<Integer> slowNodes = new HashSet<>();

  private Consumer<SlowRequest> slowRequestListener = _ -> {};

  Node(Cluster cluster, int id, int site) {
    this.cluster = cluster;
    this.environment = cluster.environment;
    this.device = new DiskDevice(environment.loop);
    this.id = id;
    this.site = site;
    this.lostCheckpointCursor = new SequenceVector(cluster.getSiteCount());
    this.localPlacement = cluster.getNodeIds(site);
    start();
  }

  /** Steps the wall clock by which records expire. The error outlasts a restart. */
  void setExpiryClockError(long millis) {
    environment.trace("%s has a clock error of %d ms", this, millis);
    expiryClockErrorMillis = millis;
    getProcess().setExpiryClockError(millis);
  }

  /** H5: makes this node's side lead during any cut within its site. */
  void markLeadingSide() {
    onLeadingSide = true;
  }

  void setSlowRequestListener(Consumer<SlowRequest> listener) {
    slowRequestListener = listener;
  }

  /** Starts a new process. The previous one must have exited. */
  void start() {
    environment.trace("%s starts", this);
    process = new SimulatedProcess(environment, Configuration.getWallOriginMillis(site));
    process.setExpiryClockError(expiryClockErrorMillis);
    store =
        new SimulatedStore(
            environment,
            cluster.configuration.rates(),
            process,
            disk,
            device,
            this::checkStoredRecord);
    store.setLostVersionTest((key, version) -> cluster.timelines.getTimeline(key).isLost(version));
    process.setOnTaskEnd(
        () -> {
          store.endTask();
          spendApplyTime();
          Violation.require(replica.getVersionGapCount() == 0, "version gap", "at %s", this);
        });
    heartbeats = new HeartbeatTable(process::getNanos, /* partitionCount= */ 1);
    PartitionReplica started =
        new PartitionReplica(
            cluster.configuration.createSettings(
                site,
                cluster.getConfiguredSites().with(site),
                id,
                environment.random.nextLong(),
                cluster.getQueueId(site)),
            process,
            createTicker(),
            new NodeTransport(),
            cluster.getLog(site).connect(process),
            store,
            () -> environment.loop.getNanos() >= warmNanos,
            slowRequest -> slowRequestListener.accept(slowRequest));
    replica = started;
    stopping = false;
    process.deliverNow(() -> started.start(this::handleRoutingChange));
  }

  private ShardTicker createTicker() {
    Transport transport = new NodeTransport();
    return new ShardTicker(
        process,
        heartbeats,
        (node, message) -> transport.send(node, Transport.Lane.CONTROL, message),
        environment.allowsSteadyReplicas ? 1 : ShardTicker.MIN_STEADY_REPLICA_COUNT);
  }

  void crash() {
    if (process.isAlive()) {
      environment.trace("%s exits", this);
      process.exit();
      disk = disk.createCrashImage(environment);
    }
  }

  /** Stops the replica gracefully, and runs {@code onExit} when the process has exited. */
  void stop(Runnable onExit) {
    environment.trace("%s stops", this);
    stopping = true;
    SimulatedProcess stopped = process;
    Runnable exit =
        () -> {
          if (stopped.isAlive()) {
            crash();
            onExit.run();
          }
        };
    run(target -> target.stop(() -> environment.loop.schedule(STOP_DELAY, exit)));
    environment.loop.schedule(STOP_TIMEOUT, exit);
  }

  /** Runs {@code call} as a task of the current process. */
  void run(Consumer<Replica> call) {
    Replica target = replica;
    process.deliverNow(() -> call.accept(target));
  }

  /** N6: fails the run if a replica has sent a message that a node would refuse. */
  Message decodeMessage(byte[] bytes) {
    return new MessageValidator(site, SlotRange.ofPartition(0, 1)).decodeMessage(bytes);
  }

  void receiveMessage(Node source, byte[] message) {
    Consumer<byte[]> returnPath =
        reply -> cluster.network.send(this, source, Transport.Lane.CONTROL, reply);
    if (process.isAlive()) {
      cluster.messageObserver.observe(source, this, message);
      HeartbeatTable table = heartbeats;
      Message decoded = decodeMessage(message);
      if (decoded instanceof Message.ShardHeartbeat heartbeat) {
        run(_ -> table.addHeartbeat(source.id, heartbeat));
      } else {
        run(target -> target.handleMessage(source.id, decoded, returnPath));
      }
    }
  }

  /** Returns true if the process is alive, and neither paused nor stopping. */
  boolean isRunning() {
    return process.isAlive() && !process.isPaused() && !stopping;
  }

  boolean isLeader() {
    return process.isAlive() && replica.isLeader();
  }

  ReplicaStatus getStatus() {
    return replica.getStatus();
  }

  boolean hasUsableCheckpoint() {
    return replica.hasUsableCheckpoint();
  }

  SequenceVector getCursor() {
    List<Long> sequences = getStatus().cursor();
    SequenceVector cursor = new SequenceVector();
    IntStream.range(0, sequences.size())
        .forEach(origin -> cursor.set(origin, sequences.get(origin)));
    return cursor;
  }

  long getClusterId() {
    return replica.getClusterId();
  }

  SimulatedProcess getProcess() {
    return process;
  }

  DiskDevice getDevice() {
    return device;
  }

  SimulatedStore getStore() {
    return store;
  }

  SimulatedDisk getDisk() {
    return disk;
  }

  /** The process must have exited. */
  void replaceDisk(SimulatedDisk replacement) {
    environment.trace("%s gets another disk", this);
    lostCheckpointCursor.raiseTo(getCheckpoint().cursor());
    disk = replacement;
  }

  /** Returns the progress from which a restart would replay the log. */
  Progress getCheckpoint() {
    byte[] metadata = disk.getMetadata();
    return metadata == null
        ? Progress.createEmpty(0, SiteSet.ofFirst(cluster.getSiteCount()))
        : Progress.parseCheckpoint(metadata);
  }

  boolean hasEverCheckpointed(int origin, long sequence) {
    return getCheckpoint().cursor().covers(origin, sequence)
        || lostCheckpointCursor.covers(origin, sequence);
  }

  /** Sets this node's view of its site's replicas, which may differ from its peers' views. */
  void setLocalPlacement(List<Integer> nodeIds) {
    localPlacement = nodeIds;
  }

  /** N4: the node reports that it is warming up for {@code durationNanos} from now. */
  void startWarmUp(long durationNanos) {
    warmNanos = environment.loop.getNanos() + durationNanos;
  }

  /** Makes each change of a record occupy the node's thread for {@code nanos}. */
  void setApplyTime(long nanos) {
    nanosPerChange = nanos;
  }

  private void spendApplyTime() {
    long busyNanos = (disk.getChangeCount() - timedChangeCount) * nanosPerChange;
    timedChangeCount = disk.getChangeCount();
    if (busyNanos > 0) {
      process.occupyThread(busyNanos);
    }
  }

  PartitionReplica getReplica() {
    return replica;
  }

  /**
   * From now on, the records that this node stores and serves may differ from the committed ones.
   */
  void markSuspect() {
    isSuspect = true;
  }

  private void checkStoredRecord(Key key, byte[] record) {
    if (Sweep.isMarker(record)) {
      long version = RecordFormat.getVersion(disk.getIndexedHeader(key), 0);
      Timeline timeline = cluster.timelines.getTimeline(key);
      environment.trace("%s sweeps version %d of %s", this, version, key);
      environment.count(Coverage.RECORD_SWEPT);
      Violation.require(
          timeline.findReleasedVersion(version) > 0 || timeline.isLost(version),
          "live record swept",
          "%s has version %d at %s",
          key,
          version,
          this);
    } else if (!RecordFormat.isDamaged(record, 0) && !isSuspect && !isDuplicateRow(key, record)) {
      cluster.timelines.checkRecord(key, record);
    }
  }

  /** L2: a store may hold a row of a bulk load until the one with a lower number replaces it. */
  private boolean isDuplicateRow(Key key, byte[] record) {
    return RecordFormat.getVersion(record, 0) == 1
        && getStatus().siteCondition().restorePhase() == RestorePhase.LOADING
        && RecordFormat.getSequence(record, 0)
            < cluster.timelines.getTimeline(key).getCommit(1).sequence;
  }

  private void handleRoutingChange() {
    environment.trace("%s %s", this, getStatus());
    if (!isSuspect) {
      environment.loop.schedule(0, () -> cluster.prober.readAllKeys(this));
    }
    cluster.reportTransition(this);
  }

  @Override
  public String toString() {
    return "node" + id + "@" + site;
  }

  private final class NodeTransport implements Transport {
    @Override
    public void send(int node, Lane lane, byte[] message) {
      // The first nodes start before the later ones exist.
      if (cluster.network.hasNode(node)) {
        cluster.network.send(Node.this, cluster.network.getNode(node), lane, message);
      }
    }

    @Override
    public boolean hasCapacity(int node, Lane lane) {
      return cluster.network.hasCapacity();
    }

    @Override
    public List<Integer> getReplicaNodes(int replicaSite) {
      return replicaSite == site ? localPlacement : cluster.getNodeIds(replicaSite);
    }

    @Override
    public boolean isNodeSlow(int node) {
      return slowNodes.contains(node);
    }

    @Override
    public long getLeaderSilenceNanos() {
      return cluster.nodes.stream().anyMatch(this::announcesLeadership) ? 0 : Long.MAX_VALUE;
    }

    @Override
    public boolean shouldReplaceLeader() {
      return onLeadingSide && getLeaderSilenceNanos() > 0;
    }

    @Override
    public boolean shouldKeepLeadership() {
      return onLeadingSide;
    }

    private boolean announcesLeadership(Node peer) {
      return peer != Node.this
          && peer.site == site
          && !peer.process.isPaused()
          && !cluster.network.isCut(peer, Node.this)
          && peer.isLeader();
    }
  }
}
