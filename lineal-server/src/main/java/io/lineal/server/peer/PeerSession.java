package io.lineal.server.peer;

import io.lineal.protocol.wire.MalformedFrameException;
import io.lineal.protocol.wire.PeerFrame;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** N5: admits the frames of one connection only while its peer is the expected node. */
final class PeerSession {
  /** The expected site of an inbound connection, whose peer names its site in its greeting. */
  static final int ANY_SITE = -1;

  private static final Logger LOG = LoggerFactory.getLogger(PeerSession.class);

  /** Longer than this node needs to dial a site whose configured addresses are right. */
  private static final long WARNING_DELAY_NANOS = Duration.ofSeconds(15).toNanos();

  private final long startNanos = System.nanoTime();
  private final PeerNetwork network;
  private final int expectedSite;
  private final int node;
  private @Nullable Greeting received;
  private boolean hasWarned;

  PeerSession(PeerNetwork network, int expectedSite, int node) {
    this.network = network;
    this.expectedSite = expectedSite;
    this.node = node;
  }

  /**
   * Returns {@code frame} if it is a greeting, and passes any other on. This node may have learned
   * an ID since the greeting, so each frame repeats that comparison.
   *
   * @throws MalformedFrameException if the peer is not the expected node
   */
  @Nullable Greeting receiveFrame(PeerFrame frame, Consumer<PeerFrame> returnPath) {
    if (frame.partition() == PeerFrame.GREETING) {
      received = checkGreeting(Greeting.decode(frame.message()));
      return received;
    }
    if (received == null) {
      throw new MalformedFrameException("a peer must send a greeting before its messages");
    }
    network.checkIds(received);
    int sender = network.getPeerIds().getPeerId(received.site(), node);
    if (sender == network.getIdentity().node()) {
      throw new MalformedFrameException("node ID " + node + " is not that of another storage node");
    }
    if (network.isTrusted(received)) {
      network.getReceiver().handleMessage(sender, frame, returnPath);
    } else if (!hasWarned && System.nanoTime() - startNanos > WARNING_DELAY_NANOS) {
      hasWarned = true;
      LOG.warn(
          "Ignoring a node that claims to be of site {}: it does not answer at that site's configured addresses."
              + " It is of another cluster, or this node has an outdated configuration file; run `site rebuild` with a current one",
          received.siteName());
    }
    return null;
  }

  private Greeting checkGreeting(Greeting greeting) {
    network.checkNames(greeting);
    network.checkIds(greeting);
    if (expectedSite != ANY_SITE) {
      if (greeting.site() != expectedSite) {
        throw new MalformedFrameException(
            "the peer is of site " + greeting.site() + "; expected " + expectedSite);
      }
      network.recordDialedGreeting(greeting);
    }
    return greeting;
  }
}
