package io.lineal.server.peer;

import io.lineal.protocol.wire.ErrorFrame;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.Frames;
import io.lineal.protocol.wire.MalformedFrameException;
import io.lineal.protocol.wire.PeerFrame;
import io.lineal.protocol.wire.PingFrame;
import io.lineal.server.net.AcceptedConnection;
import io.lineal.server.net.NodeIdentity;
import io.lineal.server.net.Shard;
import io.netty.buffer.ByteBuf;
import java.time.Duration;

/** Receives the messages of one {@link PeerLink} of another node. */
public final class InboundConnection extends AcceptedConnection {
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(10);

  /** Takes messages on the connection's shard. */
  @FunctionalInterface
  public interface Receiver {
    void handleMessage(int node, PeerFrame frame);
  }

  private final int node;
  private final Receiver receiver;

  public InboundConnection(Shard shard, NodeIdentity identity, int node, Receiver receiver) {
    super(shard, SILENCE_TIMEOUT, identity);
    this.node = node;
    this.receiver = receiver;
  }

  @Override
  protected boolean consumeFrame(ByteBuf in) {
    switch (Frames.read(in, Frames.MAX_LENGTH)) {
      case null -> {
        return false;
      }
      case PeerFrame frame -> receiver.handleMessage(node, frame);
      case PingFrame _ -> {}
      case ErrorFrame error -> close(error.cause());
      case Frame other ->
          throw new MalformedFrameException("a peer may not send " + other.getType());
    }
    return true;
  }

  /**
   * Acknowledges any bytes, not only pings, which can be queued behind megabytes on a slow link.
   */
  @Override
  protected void handleTick(boolean received) {
    if (received) {
      sendPong(0);
    }
  }
}
