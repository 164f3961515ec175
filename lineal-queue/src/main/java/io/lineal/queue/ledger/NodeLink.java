package io.lineal.queue.ledger;

import static java.util.Objects.requireNonNull;

import io.lineal.queue.ledger.LedgerMessage.Hello;
import io.lineal.queue.ledger.LedgerMessage.Ping;
import io.lineal.queue.ledger.LedgerMessage.Reply;
import io.lineal.queue.ledger.LedgerMessage.SpaceReport;
import io.lineal.queue.ledger.LedgerMessage.Welcome;
import java.time.Duration;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one connection to one queue node. No request is sent and no reply is delivered until the
 * other side has proved to be that node, so each vote has one owner whatever an address leads to.
 */
final class NodeLink implements Network.Listener {
  private static final long PING_TICKS = Ticks.of(Duration.ofMillis(200));
  private static final long UNREACHABLE_TICKS = Ticks.of(Duration.ofMillis(600));
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(3);

  /** A handshake costs signatures under TLS, so one that failed is not repeated at every tick. */
  private static final long HANDSHAKE_RETRY_TICKS = Ticks.of(Duration.ofMillis(500));

  interface Listener {
    /** The link has become verified, or has lost its connection and the requests in flight. */
    void handleLinkChange(NodeLink link);

    void handleReply(NodeLink link, Reply reply);
  }

  private enum State {
    DISCONNECTED,
    CONNECTING,
    VERIFYING,
    VERIFIED
  }

  private final Hello expected;
  private final Network network;
  private final Listener listener;
  private final Predicate<Welcome> admitDisk;
  private State state = State.DISCONNECTED;
  private Network.@Nullable Connection connection;
  private @Nullable Welcome welcome;
  private SpaceReport spaceReport = SpaceReport.INITIAL;
  private long silentTicks;
  private long retryTicks;

  /** {@code admitDisk} returns false for the welcome of a disk that has been superseded (Q5). */
  NodeLink(Hello expected, Network network, Listener listener, Predicate<Welcome> admitDisk) {
    this.admitDisk = admitDisk;
    this.expected = expected;
    this.network = network;
    this.listener = listener;
  }

  String getNodeId() {
    return expected.nodeId();
  }

  boolean isVerified() {
    return state == State.VERIFIED;
  }

  /** Returns null unless the link is verified. */
  @Nullable Welcome getWelcome() {
    return isVerified() ? welcome : null;
  }

  boolean isReachable() {
    return isVerified() && silentTicks < UNREACHABLE_TICKS;
  }

  SpaceReport getSpaceReport() {
    return spaceReport;
  }

  void connect() {
    state = State.CONNECTING;
    connection = network.connect(getNodeId(), this);
  }

  /** Returns false, and sends nothing, unless the link is verified. */
  boolean trySend(LedgerMessage request) {
    if (isVerified()) {
      requireNonNull(connection).send(request);
    }
    return isVerified();
  }

  void handleTick() {
    switch (state) {
      case DISCONNECTED -> {
        if (--retryTicks <= 0) {
          connect();
        }
      }
      case CONNECTING -> {}
      case VERIFYING, VERIFIED -> {
        if (++silentTicks > Ticks.of(SILENCE_TIMEOUT)) {
          close("no input for " + SILENCE_TIMEOUT.toMillis() + " ms");
        } else if (silentTicks % PING_TICKS == 0) {
          trySend(new Ping());
        }
      }
    }
  }

  void close(String cause) {
    if (connection != null) {
      connection.close(cause);
      handleClosed();
    }
  }

  @Override
  public void handleOpened() {
    state = State.VERIFYING;
    silentTicks = 0;
    requireNonNull(connection).send(expected);
  }

  @Override
  public void handleClosed() {
    boolean wasVerified = isVerified();
    retryTicks = state == State.VERIFYING ? HANDSHAKE_RETRY_TICKS : 1;
    state = State.DISCONNECTED;
    connection = null;
    if (wasVerified) {
      listener.handleLinkChange(this);
    }
  }

  @Override
  public void handleInput() {
    if (isVerified()) {
      silentTicks = 0;
    }
  }

  @Override
  public void handleMessage(LedgerMessage message) {
    if (isVerified()) {
      if (message instanceof Reply reply) {
        listener.handleReply(this, reply);
      } else if (message instanceof SpaceReport report) {
        spaceReport = report;
      }
    } else if (state == State.VERIFYING
        && message instanceof Welcome received
        && received.identity().equals(expected)) {
      if (!admitDisk.test(received)) {
        close("another disk has been registered as " + expected);
        return;
      }
      welcome = received;
      spaceReport = SpaceReport.INITIAL;
      state = State.VERIFIED;
      silentTicks = 0;
      requireNonNull(connection).markIdentityVerified();
      listener.handleLinkChange(this);
    } else {
      close("expected " + expected + ", but the address leads to " + message);
    }
  }
}
