package io.lineal.server.replica;

import io.lineal.core.SiteCommand;
import io.lineal.protocol.FormatLevel;
import io.lineal.server.placement.LocalReplicas;
import io.lineal.status.ReplicaReport;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicas that one node holds. Thread-safe. */
public final class ReplicaManager implements LocalReplicas {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaManager.class);

  private final AtomicReferenceArray<@Nullable ReplicaSupervisor> supervisors;
  private final Map<Integer, Thread> threads = new HashMap<>();
  private final Set<Integer> partitionsToRemove = ConcurrentHashMap.newKeySet();
  private final ReplicaEnvironment environment;
  private final DataDirectory directory;
  private boolean started;
  private boolean stopped;

  public ReplicaManager(ReplicaEnvironment environment, DataDirectory directory) {
    this.supervisors = new AtomicReferenceArray<>(environment.config().partitionCount());
    this.environment = environment;
    this.directory = directory;
  }

  @Override
  public synchronized void start() throws IOException {
    if (!started) {
      List<Integer> partitions = directory.listPartitions();
      started = true;
      partitions.forEach(this::addReplica);
      IntStream.range(0, environment.shards().size()).forEach(this::watchShard);
      environment
          .monitor()
          .startDelayReports(
              environment.shards(),
              directory.getFormatLevel(),
              environment.diagnostics()::countLateRequests);
    }
  }

  private void watchShard(int shardIndex) {
    new ShardWatchdog(
            environment.shards().get(shardIndex),
            stalled -> environment.monitor().setShardStalled(shardIndex, stalled))
        .start(environment.controlShard());
  }

  @Override
  public synchronized void addReplica(int partition) {
    if (started && !stopped && supervisors.get(partition) == null) {
      ReplicaSupervisor supervisor = new ReplicaSupervisor(environment, partition);
      supervisors.set(partition, supervisor);
      threads.put(
          partition,
          Thread.ofPlatform()
              .daemon()
              .name("replica-supervisor-" + partition)
              .start(() -> holdReplica(partition, supervisor)));
    }
  }

  @Override
  public void removeReplica(int partition) {
    ReplicaSupervisor supervisor = supervisors.get(partition);
    if (supervisor != null && partitionsToRemove.add(partition)) {
      supervisor.requestStop();
    }
  }

  /**
   * Deletes the replica of {@code partition}, which then copies from its leader. Blocks.
   *
   * @throws IllegalArgumentException with the cause, if the replica is kept
   */
  public void rebuildReplica(int partition) {
    ReplicaSupervisor supervisor =
        partition >= 0 && partition < supervisors.length() ? supervisors.get(partition) : null;
    Optional<String> refusal =
        supervisor == null
            ? Optional.of("the node has no replica of partition " + partition)
            : supervisor.requestRebuild().join();
    if (refusal.isPresent()) {
      throw new IllegalArgumentException(refusal.get());
    }
  }

  @Override
  public boolean hasReplica(int partition) {
    return supervisors.get(partition) != null;
  }

  public @Nullable ReplicaRunner findReplica(int partition) {
    ReplicaSupervisor supervisor = supervisors.get(partition);
    return supervisor == null ? null : supervisor.getRunner();
  }

  public void handleProcessExit(int node) {
    listRunners().forEach(runner -> runner.submitDisconnect(node));
  }

  public void submitCommand(SiteCommand command) {
    listRunners().forEach(runner -> runner.submitCommand(command));
  }

  /** U3: returns the partitions whose running replica is below the current format level. */
  public List<Integer> listUnraisedPartitions() {
    return IntStream.range(0, supervisors.length()).filter(this::isUnraised).boxed().toList();
  }

  private boolean isUnraised(int partition) {
    ReplicaRunner runner = findReplica(partition);
    return runner != null && runner.getFormatLevel().isBelow(FormatLevel.CURRENT);
  }

  private List<ReplicaRunner> listRunners() {
    return listSupervisors().stream()
        .map(ReplicaSupervisor::getRunner)
        .filter(Objects::nonNull)
        .toList();
  }

  @Override
  public CompletableFuture<List<ReplicaReport>> collectReports() {
    List<CompletableFuture<ReplicaReport>> reports =
        listSupervisors().stream().map(ReplicaSupervisor::collectReport).toList();
    return CompletableFuture.allOf(reports.toArray(CompletableFuture[]::new))
        .thenApply(_ -> reports.stream().map(CompletableFuture::join).toList());
  }

  /**
   * Stops all replicas, each with a handover, and waits for them until {@code timeout} has passed.
   */
  public void stop(Duration timeout) throws InterruptedException {
    List<Thread> runningThreads;
    synchronized (this) {
      stopped = true;
      runningThreads = List.copyOf(threads.values());
    }
    listSupervisors().forEach(ReplicaSupervisor::requestStop);
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (Thread thread : runningThreads) {
      if (!thread.join(Duration.ofNanos(deadlineNanos - System.nanoTime()))) {
        LOG.warn("{} did not stop within {}", thread.getName(), timeout);
      }
    }
  }

  private List<ReplicaSupervisor> listSupervisors() {
    return IntStream.range(0, supervisors.length())
        .mapToObj(supervisors::get)
        .filter(Objects::nonNull)
        .toList();
  }

  private void holdReplica(int partition, ReplicaSupervisor supervisor) {
    try {
      directory.addPartition(partition);
    } catch (IOException e) {
      LOG.error("Cannot record that this node holds partition {}", partition, e);
    }
    supervisor.run();
    if (partitionsToRemove.contains(partition)) {
      deleteReplica(partition);
    }
  }

  private void deleteReplica(int partition) {
    try {
      environment.stores().destroy(partition);
      directory.removePartition(partition);
      LOG.info("Deleted the surplus replica of partition {}", partition);
    } catch (IOException e) {
      LOG.error("Cannot delete the surplus replica of partition {}", partition, e);
    }
    environment.withdrawState(partition);
    supervisors.set(partition, null);
    partitionsToRemove.remove(partition);
  }
}
