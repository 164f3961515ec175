package io.lineal.server.peer;

import io.lineal.protocol.wire.MalformedFrameException;
import io.lineal.protocol.wire.PeerFrame;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** N5: admits the frames of one connection only while its peer is the expected node. */
final class PeerSession {
  /** No storage node has this ID, so a message to it is dropped. */
  static final int UNKNOWN_NODE = Integer.MAX_VALUE;

  private final PeerNetwork network;
  private final int node;
  private final boolean inbound;
  private @Nullable Greeting received;

  PeerSession(PeerNetwork network, int node, boolean inbound) {
    this.network = network;
    this.node = node;
    this.inbound = inbound;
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
      network.checkNames(greeting);
      network.checkSite(identifySender(greeting), greeting);
      network.checkIds(greeting);
      received = greeting;
      return true;
    }
    if (received == null) {
      throw new MalformedFrameException("a peer must send a greeting before its messages");
    }
    network.checkIds(received);
    network.getReceiver().handleMessage(identifySender(received), frame, returnPath);
    return false;
  }

  /**
   * F10: a node of a removed site serves until it gets the membership. So it may ask even if its ID
   * was reused, but must not pass for the node that has that ID now.
   */
  private int identifySender(Greeting greeting) {
    return inbound && network.isReusedId(node, greeting.site()) ? UNKNOWN_NODE : node;
  }
}
