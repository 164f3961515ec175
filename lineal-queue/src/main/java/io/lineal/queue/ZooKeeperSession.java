package io.lineal.queue;

import io.lineal.net.Dialer;
import io.lineal.net.HostPort;
import io.lineal.net.HostResolver;
import io.lineal.security.NodeTls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.HostProvider;
import org.apache.zookeeper.client.ZKClientConfig;
import org.jspecify.annotations.Nullable;

/**
 * A session with one ZooKeeper peer. It owns no ephemeral node and no watch, so it is replaced as
 * soon as it disconnects; ZooKeeper's own reconnection sleeps for up to 2 s.
 */
final class ZooKeeperSession implements AutoCloseable {
  static final int TIMEOUT_MILLIS = 4000;

  private static final long RECONNECT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Dialer dialer;
  private final QueueNodeIdentity expected;
  private final @Nullable NodeTls tls;
  private @Nullable Connection connection;
  private boolean closed;

  ZooKeeperSession(QueueNodeAddress node, SiteIdentity site, @Nullable NodeTls tls) {
    this.tls = tls;
    dialer = new Dialer(HostResolver.SYSTEM, new HostPort(node.host(), node.zooKeeperPort()));
    expected = new QueueNodeIdentity(site, node.getQueueNodeId());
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
      connection = new Connection(dialer, expected, tls);
    }
    return connection.handle;
  }

  /** Records that the peer has answered a request, so that its address is tried first. */
  void markAddressVerified() {
    dialer.markAddressVerified();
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

    Connection(Dialer dialer, QueueNodeIdentity expected, @Nullable NodeTls tls)
        throws IOException {
      ZKClientConfig config =
          tls == null ? new ZKClientConfig() : ZooKeeperTls.createClientConfig(tls);
      config.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, "false");
      handle =
          new ZooKeeper(
              dialer.getTarget().toString(),
              TIMEOUT_MILLIS,
              this::onEvent,
              /* canBeReadOnly= */ false,
              new DialerHostProvider(dialer),
              config);
      handle.addAuthInfo(ZooKeeperClientCheck.SCHEME, expected.encode());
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

  /** Resolves the peer's name on the handle's own thread. */
  private record DialerHostProvider(Dialer dialer) implements HostProvider {
    @Override
    public int size() {
      return 1;
    }

    @Override
    public InetSocketAddress next(long spinDelayMillis) {
      HostPort target = dialer.getTarget();
      // ZooKeeper pauses after a failed connection, but not after an exception from this method.
      return dialer
          .resolveNextAddress()
          .exceptionally(_ -> InetSocketAddress.createUnresolved(target.host(), target.port()))
          .join();
    }

    /** The peer's identity is not known yet, so this verifies no address. */
    @Override
    public void onConnected() {}

    @Override
    public boolean updateServerList(
        Collection<InetSocketAddress> addresses, InetSocketAddress current) {
      return false;
    }
  }
}
