package io.lineal.server.peer;

import io.lineal.protocol.wire.MalformedFrameException;
import io.lineal.protocol.wire.PeerFrame;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** N5: admits the frames of one connection only while its peer is the expected node. */
final class PeerSession {
  private final PeerNetwork network;
  private final int node;
  private @Nullable Greeting received;

  PeerSession(PeerNetwork network, int node) {
    this.network = network;
    this.node = node;
  }

  /**
   * Returns true if {@code frame} is a greeting, and passes any other on. This node may have
   * learned an ID since the greeting, so each frame repeats that comparison.
   *
   * @throws MalformedFrameException if the peer is not the expected node
   */
  boolean receiveFrame(PeerFrame frame, Consumer<PeerFrame> returnPath) {
    if (frame.partition() == PeerFrame.GREETING) {
      Greeting greeting = Greeting.decode(frame.message());
      network.checkNodes(node, greeting);
      network.checkIds(greeting);
      received = greeting;
      return true;
    }
    if (received == null) {
      throw new MalformedFrameException("a peer must send a greeting before its messages");
    }
    network.checkIds(received);
    network.getReceiver().handleMessage(node, frame, returnPath);
    return false;
  }
}
