package io.lineal.queue;

import io.lineal.security.NodeTls;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.jspecify.annotations.Nullable;

/**
 * A session with one ZooKeeper peer. It owns no ephemeral node and no watch, so it is replaced as
 * soon as it disconnects; ZooKeeper's own reconnection sleeps for up to 2 s.
 */
final class ZooKeeperSession implements AutoCloseable {
  static final int TIMEOUT_MILLIS = 4000;

  private static final long RECONNECT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final String connectString;
  private final @Nullable NodeTls tls;
  private @Nullable Connection connection;
  private boolean closed;

  ZooKeeperSession(QueueNodeAddress node, @Nullable NodeTls tls) {
    this.tls = tls;
    connectString = node.host() + ":" + node.zooKeeperPort();
  }

  /** Returns a handle that queues requests while it connects, or null if the peer just failed. */
  synchronized @Nullable ZooKeeper getHandle() throws IOException {
    if (closed) {
      throw new IOException("the queue client is closed");
    }
    if (connection != null && connection.failed) {
      if (System.nanoTime() - connection.creationNanos < RECONNECT_INTERVAL_NANOS) {
        return null;
      }
      connection.close();
      connection = null;
    }
    if (connection == null) {
      connection = new Connection(connectString, tls);
    }
    return connection.handle;
  }

  /** A handle that has never connected reports its failure only to its requests. */
  synchronized void markFailed(ZooKeeper handle) {
    if (connection != null && connection.handle.equals(handle)) {
      connection.failed = true;
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (connection != null) {
      connection.close();
    }
  }

  private static final class Connection {
    final long creationNanos = System.nanoTime();
    final ZooKeeper handle;
    volatile boolean failed;

    Connection(String connectString, @Nullable NodeTls tls) throws IOException {
      ZKClientConfig config = new ZKClientConfig();
      config.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, "false");
      if (tls != null) {
        ZooKeeperTls.configureClient(config, tls);
      }
      handle = new ZooKeeper(connectString, TIMEOUT_MILLIS, this::onEvent, config);
    }

    private void onEvent(WatchedEvent event) {
      if (event.getState() != Watcher.Event.KeeperState.SyncConnected) {
        failed = true;
      }
    }

    /** Closing waits for the peer, which may be frozen, so it gets a thread of its own. */
    void close() {
      Thread.startVirtualThread(
          () -> {
            try {
              handle.close();
            } catch (InterruptedException e) {
              Thread.currentThread().interrupt();
            }
          });
    }
  }
}
