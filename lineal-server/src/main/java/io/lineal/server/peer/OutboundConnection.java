package io.lineal.server.peer;

import io.lineal.protocol.wire.ErrorFrame;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.Frames;
import io.lineal.protocol.wire.HelloFrame;
import io.lineal.protocol.wire.MalformedFrameException;
import io.lineal.protocol.wire.PeerFrame;
import io.lineal.protocol.wire.PingFrame;
import io.lineal.protocol.wire.PongFrame;
import io.lineal.protocol.wire.WelcomeFrame;
import io.lineal.server.net.FramedConnection;
import io.lineal.server.net.Shard;
import io.netty.buffer.ByteBuf;
import java.time.Duration;

/** One connection attempt of a {@link PeerLink}. Its unsent messages end with it. */
final class OutboundConnection extends FramedConnection {
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(3);

  private final PeerLink link;
  private final int node;
  private boolean sentSinceTick;

  OutboundConnection(Shard shard, PeerLink link, int node, HelloFrame hello) {
    super(shard, SILENCE_TIMEOUT);
    this.link = link;
    this.node = node;
    output.write(hello);
  }

  /** Queues {@code frame}, unless {@code maxUnsentBytes} are queued. Returns true if it did. */
  boolean send(PeerFrame frame, long maxUnsentBytes) {
    if (output.getUnsentBytes() >= maxUnsentBytes) {
      return false;
    }
    Frames.write(output.reserve(PeerFrame.OVERHEAD_BYTES + frame.message().length), frame);
    sentSinceTick = true;
    return true;
  }

  @Override
  protected boolean consumeFrame(ByteBuf in) {
    switch (Frames.read(in, Frames.MAX_REQUEST_LENGTH)) {
      case null -> {
        return false;
      }
      case WelcomeFrame welcome when welcome.node() == node -> link.handleEstablished();
      case WelcomeFrame welcome ->
          close("the address belongs to node ID " + welcome.node() + "; expected " + node);
      case PongFrame _ -> {}
      case ErrorFrame error -> close("refused by the peer: " + error.cause());
      case Frame other ->
          throw new MalformedFrameException("a peer may not send " + other.getType());
    }
    return true;
  }

  @Override
  protected void handleTick(boolean received) {
    if (!sentSinceTick) {
      output.write(new PingFrame(0));
    }
    sentSinceTick = false;
  }

  /** Never pauses: the input is what proves that a slow link is alive. */
  @Override
  protected long getPauseThresholdBytes() {
    return Long.MAX_VALUE;
  }

  @Override
  protected void handleClosed(String cause) {
    link.handleClosed(cause);
  }
}
