package io.lineal.server;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lineal.config.ClusterConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.core.SiteCondition.State;
import io.lineal.queue.QueueClient;
import io.lineal.queue.QueueMismatchException;
import io.lineal.security.NodeSecurity;
import io.lineal.server.placement.SiteMonitor;
import io.lineal.server.placement.SiteView;
import io.lineal.server.replica.ReplicaManager;
import io.lineal.status.ReplicaReport;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * N4: runs a leader's code on a {@link ScratchCluster}, once, if this node starts at a site that
 * already serves, or at one that is being added. A standby never runs that code, nor does a leader
 * without clients. A leader that has to load and interpret it falls so far behind that clients
 * refuse requests (journal/warm-up.md).
 */
final class WarmUp implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final Duration LOAD_DURATION = Duration.ofSeconds(4);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration QUEUE_ROUND_INTERVAL = Duration.ofMillis(50);

  /** The sites of a new cluster copy for less than this, and their clients are waiting. */
  private static final Duration MIN_COPY_DURATION = Duration.ofSeconds(1);

  private final ClusterConfig config;
  private final StorageNodeConfig self;
  private final QueueClient queue;
  private final @Nullable NodeSecurity security;
  private @Nullable Thread thread;
  private volatile boolean running;
  private volatile boolean closed;

  WarmUp(
      ClusterConfig config,
      StorageNodeConfig self,
      QueueClient queue,
      @Nullable NodeSecurity security) {
    this.config = config;
    this.self = self;
    this.queue = queue;
    this.security = security;
  }

  void start(SiteMonitor monitor, ReplicaManager replicas) {
    thread =
        Thread.ofPlatform().daemon().name("warm-up").start(() -> runIfNeeded(monitor, replicas));
  }

  /** Returns true unless the warm-up is running. May be called on any thread. */
  boolean isIdle() {
    return !running;
  }

  /** Waits until the scratch cluster is gone. Each of its steps has a timeout. */
  @Override
  public void close() {
    closed = true;
    if (thread != null) {
      Uninterruptibles.joinUninterruptibly(thread);
    }
  }

  private void runIfNeeded(SiteMonitor monitor, ReplicaManager replicas) {
    // Once a leader has clients, their requests need the CPU, and compile the same code.
    BooleanSupplier isNeeded =
        () -> !closed && (!isLeader(monitor) || hasLeaderInState(replicas, State.COPYING));
    try {
      while (!closed
          && (isLeader(monitor)
              ? hasLeaderInState(replicas, State.JOINING)
              : monitor.getView().leaders().contains(SiteView.NO_LEADER))) {
        Thread.sleep(POLL_INTERVAL);
      }
      if (isNeeded.getAsBoolean() && isLeader(monitor)) {
        Thread.sleep(MIN_COPY_DURATION);
      }
      if (isNeeded.getAsBoolean()) {
        running = true;
        runLoad(isNeeded);
      }
    } catch (IOException | ExecutionException | InterruptedException | RuntimeException e) {
      LOG.warn("The warm-up failed, so this node will be slow when it first leads", e);
    } finally {
      running = false;
    }
  }

  private boolean isLeader(SiteMonitor monitor) {
    return monitor.getView().leaders().contains(self.id());
  }

  private static boolean hasLeaderInState(ReplicaManager replicas, State state) {
    return replicas.collectReports().join().stream()
        .map(ReplicaReport::status)
        .anyMatch(status -> status.leader() && status.siteCondition().state() == state);
  }

  private void runLoad(BooleanSupplier isNeeded)
      throws IOException, ExecutionException, InterruptedException {
    LOG.info("Warming up. The threads named warm-up log the events of a scratch cluster");
    long requestCount = 0;
    try (ScratchCluster cluster = ScratchCluster.start(config, self, security);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      ScratchLoad load = new ScratchLoad(cluster.getClients());
      load.insertRecords();
      long endNanos = System.nanoTime() + LOAD_DURATION.toNanos();
      BooleanSupplier isActive = () -> isNeeded.getAsBoolean() && System.nanoTime() - endNanos < 0;
      Future<Integer> roundCount = executor.submit(() -> warmUpQueue(isActive));
      while (isActive.getAsBoolean()) {
        requestCount += load.runBatch();
      }
      LOG.info("Warmed up with {} requests and {} queue rounds", requestCount, roundCount.get());
    }
  }

  /** The scratch logs are in memory, so the queue's client needs work of its own. */
  private int warmUpQueue(BooleanSupplier isActive)
      throws QueueMismatchException, InterruptedException {
    int roundCount = 0;
    for (; isActive.getAsBoolean(); roundCount++) {
      queue.repeatWarmUp();
      Thread.sleep(QUEUE_ROUND_INTERVAL);
    }
    return roundCount;
  }
}
