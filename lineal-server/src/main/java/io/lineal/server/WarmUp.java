package io.lineal.server;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lineal.config.ClusterConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.queue.QueueClient;
import io.lineal.queue.QueueMismatchException;
import io.lineal.security.NodeSecurity;
import io.lineal.server.placement.SiteMonitor;
import io.lineal.server.placement.SiteView;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * N4: runs a leader's code on a {@link ScratchCluster}, once, if this node starts at a site that
 * already serves. A standby never runs that code, and a leader that has to load and interpret it
 * falls so far behind that clients refuse requests (journal/warm-up.md).
 */
final class WarmUp implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final Duration LOAD_DURATION = Duration.ofSeconds(4);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int BATCHES_PER_FENCE = 40;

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

  void start(SiteMonitor monitor) {
    thread = Thread.ofPlatform().daemon().name("warm-up").start(() -> runIfNeeded(monitor));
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

  private void runIfNeeded(SiteMonitor monitor) {
    try {
      while (isNeeded(monitor) && monitor.getView().leaders().contains(SiteView.NO_LEADER)) {
        Thread.sleep(POLL_INTERVAL);
      }
      if (isNeeded(monitor)) {
        running = true;
        runLoad(monitor);
      }
    } catch (IOException | QueueMismatchException | InterruptedException | RuntimeException e) {
      LOG.warn("The warm-up failed, so this node will be slow when it first leads", e);
    } finally {
      running = false;
    }
  }

  /** Once the node leads, real requests need the CPU, and warm the same code. */
  private boolean isNeeded(SiteMonitor monitor) {
    return !closed && !monitor.getView().leaders().contains(self.id());
  }

  private void runLoad(SiteMonitor monitor) throws IOException, QueueMismatchException {
    LOG.info("Warming up. The threads named warm-up log the events of a scratch cluster");
    long requestCount = 0;
    try (ScratchCluster cluster = ScratchCluster.start(config, self, security)) {
      ScratchLoad load = new ScratchLoad(cluster.getClients());
      load.insertRecords();
      long endNanos = System.nanoTime() + LOAD_DURATION.toNanos();
      for (int batch = 0; isNeeded(monitor) && System.nanoTime() - endNanos < 0; batch++) {
        requestCount += load.runBatch();
        if (batch % BATCHES_PER_FENCE == 0) {
          queue.repeatWarmUp();
        }
      }
    }
    LOG.info("Warmed up with {} requests", requestCount);
  }
}
