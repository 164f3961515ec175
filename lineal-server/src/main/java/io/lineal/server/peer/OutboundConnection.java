package io.lineal.server.peer;

import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.wire.ErrorFrame;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.Frames;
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

  interface Listener {
    /** Runs for each greeting that the expected node sends. */
    void handleEstablished(Greeting greeting);

    void handleClosed(String cause);
  }

  private final Listener link;
  private final PeerNetwork network;
  private final StorageNodeConfig target;
  private final PeerSession session;
  private Greeting sentGreeting;
  private boolean sentSinceTick;

  OutboundConnection(
      Shard shard, Listener link, PeerNetwork network, StorageNodeConfig target, int targetShard) {
    super(shard, SILENCE_TIMEOUT);
    this.link = link;
    this.network = network;
    this.target = target;
    this.session = new PeerSession(network, target.site(), target.id());
    this.sentGreeting = network.createGreeting(target.site(), target.id());
    output.write(network.createHello(targetShard));
    output.write(sentGreeting.toFrame());
  }

  void tolerateDelay() {
    output.tolerateDelay();
  }

  /** Queues {@code frame}, unless {@code maxUnsentBytes} are queued. Returns true if it did. */
  boolean send(PeerFrame frame, long maxUnsentBytes) {
    if (output.getUnsentBytes() >= maxUnsentBytes) {
      return false;
    }
    if (!network.hasCurrentIds(sentGreeting)) {
      sentGreeting = network.createGreeting(target.site(), target.id());
      output.write(sentGreeting.toFrame());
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
      case PeerFrame frame -> {
        Greeting greeting = session.receiveFrame(frame, _ -> {});
        if (greeting != null) {
          link.handleEstablished(greeting);
        }
      }
      case WelcomeFrame _, PongFrame _ -> {}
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
