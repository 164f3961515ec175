package io.lineal.server.peer;

import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.wire.HelloFrame;
import io.lineal.server.net.Shard;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/** N7: finds out whether a process serves as a node of this site, with one connection attempt. */
public final class NodeProbe implements OutboundConnection.Listener {
  private final BlockingQueue<Boolean> result = new ArrayBlockingQueue<>(1);
  private final PeerNetwork network;

  private NodeProbe(PeerNetwork network) {
    this.network = network;
  }

  /**
   * Returns true if another process answers at the address of {@code target} as that node, and uses
   * this site's queue. Blocks until it answers, or the connection fails or times out.
   */
  public static boolean isRunning(Shard shard, PeerNetwork network, StorageNodeConfig target)
      throws InterruptedException {
    NodeProbe probe = new NodeProbe(network);
    OutboundConnection connection =
        shard.submit(() -> probe.startConnection(shard, target)).syncUninterruptibly().getNow();
    try {
      return probe.result.take();
    } finally {
      shard.executeUnlessShutDown(() -> connection.close("the probe has ended"));
    }
  }

  private OutboundConnection startConnection(Shard shard, StorageNodeConfig target) {
    OutboundConnection connection =
        new OutboundConnection(shard, this, network, target, HelloFrame.CONTROL_SHARD);
    network.connect(shard, target, network.createDialer(target), connection);
    return connection;
  }

  @Override
  public void handleEstablished(Greeting greeting) {
    var _ = result.offer(greeting.queueId() == network.getQueueId());
  }

  @Override
  public void handleClosed(String cause) {
    var _ = result.offer(false);
  }
}
