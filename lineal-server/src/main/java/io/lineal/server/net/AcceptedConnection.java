package io.lineal.server.net;

import io.lineal.protocol.DeadlineClock;
import io.lineal.protocol.wire.PongFrame;
import io.lineal.protocol.wire.WelcomeFrame;
import java.time.Duration;

/** A connection that passed the handshake. It sends the welcome frame and answers pings. */
public abstract class AcceptedConnection extends FramedConnection {
  private final NodeIdentity identity;

  protected AcceptedConnection(Shard shard, Duration silenceTimeout, NodeIdentity identity) {
    super(shard, silenceTimeout);
    this.identity = identity;
  }

  @Override
  protected void handleAdopted() {
    output.write(
        new WelcomeFrame(
            identity.computeNameHash(),
            identity.site(),
            identity.node(),
            DeadlineClock.SYSTEM.getNanos()));
  }

  protected final void sendPong(long token) {
    output.write(new PongFrame(token, DeadlineClock.SYSTEM.getNanos()));
  }
}
