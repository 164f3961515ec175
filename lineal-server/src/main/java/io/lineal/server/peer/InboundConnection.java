package io.lineal.server.peer;

import io.lineal.protocol.wire.ErrorFrame;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.Frames;
import io.lineal.protocol.wire.MalformedFrameException;
import io.lineal.protocol.wire.PeerFrame;
import io.lineal.protocol.wire.PingFrame;
import io.lineal.server.net.AcceptedConnection;
import io.lineal.server.net.Shard;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Receives the messages of one {@link PeerLink} of another node. */
public final class InboundConnection extends AcceptedConnection {
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(10);

  private final PeerNetwork network;
  private final int node;
  private final PeerSession session;
  private final Consumer<PeerFrame> returnPath = this::sendReply;
  private @Nullable Greeting sentGreeting;

  public InboundConnection(Shard shard, PeerNetwork network, int node) {
    super(shard, SILENCE_TIMEOUT, network.getIdentity());
    this.network = network;
    this.node = node;
    this.session = new PeerSession(network, PeerSession.ANY_SITE, node);
  }

  @Override
  protected boolean consumeFrame(ByteBuf in) {
    switch (Frames.read(in, Frames.MAX_LENGTH)) {
      case null -> {
        return false;
      }
      case PeerFrame frame -> {
        Greeting greeting = session.receiveFrame(frame, returnPath);
        if (greeting != null) {
          sendGreeting(greeting.site());
        }
      }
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
    if (sentGreeting != null && !network.hasCurrentIds(sentGreeting)) {
      sendGreeting(sentGreeting.targetSite());
    }
  }

  private void sendGreeting(int targetSite) {
    sentGreeting = network.createGreeting(targetSite, node);
    output.write(sentGreeting.toFrame());
  }

  private void sendReply(PeerFrame frame) {
    shard.executeUnlessShutDown(
        () -> {
          if (!isClosed() && output.getUnsentBytes() < getPauseThresholdBytes()) {
            output.write(frame);
          }
        });
  }
}
