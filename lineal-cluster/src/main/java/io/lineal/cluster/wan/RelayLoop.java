package io.lineal.cluster.wan;

import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;

/**
 * Moves the bytes of established connections, on one thread.
 *
 * <p>It polls on a timer instead of blocking in the selector: senders then never pay for waking it,
 * and each connection costs at most one read per millisecond, however small its messages are. It
 * writes twice as often as it reads, which keeps the added delay under 1.5 ms.
 */
final class RelayLoop {
  private static final long WRITE_INTERVAL_NANOS = 500_000;
  private static final long READ_INTERVAL_NANOS = 2 * WRITE_INTERVAL_NANOS;

  private record Connection(Tunnel tunnel, DelayedStream outbound, DelayedStream inbound) {}

  /** Bounded by the proxy's connection limit. */
  private final Queue<Tunnel> newTunnels = new ConcurrentLinkedQueue<>();

  private final List<Connection> connections = new ArrayList<>();
  private final BlockPool pool;

  RelayLoop(long maxBufferedBytes) {
    this.pool = new BlockPool(maxBufferedBytes);
  }

  void addTunnel(Tunnel tunnel) throws IOException {
    for (SocketChannel channel : List.of(tunnel.client(), tunnel.server())) {
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
    }
    newTunnels.add(tunnel);
  }

  /** Runs until the thread is interrupted, then closes every connection. */
  void relayUntilInterrupted() throws IOException {
    try (Selector selector = Selector.open()) {
      while (!Thread.currentThread().isInterrupted()) {
        long startNanos = System.nanoTime();
        registerTunnels(selector);
        selector.selectNow(key -> ((DelayedStream) key.attachment()).readInput(startNanos));
        writeDueOutput();
        parkUntil(startNanos + WRITE_INTERVAL_NANOS);
        writeDueOutput();
        parkUntil(startNanos + READ_INTERVAL_NANOS);
      }
    } finally {
      for (Connection connection : connections) {
        connection.tunnel().close();
      }
    }
  }

  private void registerTunnels(Selector selector) throws IOException {
    for (Tunnel tunnel = newTunnels.poll(); tunnel != null; tunnel = newTunnels.poll()) {
      var outbound = new DelayedStream(tunnel.client(), tunnel.server(), tunnel.outbound(), pool);
      var inbound = new DelayedStream(tunnel.server(), tunnel.client(), tunnel.inbound(), pool);
      connections.add(new Connection(tunnel, outbound, inbound));
      tunnel.client().register(selector, SelectionKey.OP_READ, outbound);
      tunnel.server().register(selector, SelectionKey.OP_READ, inbound);
    }
  }

  private void writeDueOutput() throws IOException {
    long nowNanos = System.nanoTime();
    for (var iterator = connections.iterator(); iterator.hasNext(); ) {
      Connection connection = iterator.next();
      connection.outbound().writeDueOutput(nowNanos);
      connection.inbound().writeDueOutput(nowNanos);
      if (connection.outbound().isFinished() && connection.inbound().isFinished()) {
        iterator.remove();
        connection.tunnel().close();
      }
    }
  }

  private static void parkUntil(long deadlineNanos) {
    LockSupport.parkNanos(deadlineNanos - System.nanoTime());
  }
}
