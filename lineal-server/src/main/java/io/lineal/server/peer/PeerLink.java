package io.lineal.server.peer;

import io.lineal.config.StorageNodeConfig;
import io.lineal.core.spi.Transport;
import io.lineal.net.Dialer;
import io.lineal.protocol.wire.PeerFrame;
import io.lineal.server.net.Shard;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one lane's messages from a local shard to a shard of another node. It connects on demand
 * and never resends, so a message arrives at most once.
 */
final class PeerLink implements OutboundConnection.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(PeerLink.class);
  private static final long MIN_BACKOFF_NANOS = Duration.ofMillis(2).toNanos();
  private static final long MAX_BACKOFF_NANOS = Duration.ofMillis(100).toNanos();

  private final Shard shard;
  private final PeerNetwork network;

  private final int targetShard;
  private final Transport.Lane lane;
  private StorageNodeConfig target;
  private Dialer dialer;
  private @Nullable OutboundConnection connection;
  private long backoffNanos;
  private boolean established;
  private String loggedFailure = "";

  PeerLink(
      Shard shard,
      PeerNetwork network,
      StorageNodeConfig target,
      int targetShard,
      Transport.Lane lane) {
    this.shard = shard;
    this.network = network;
    this.target = target;
    this.dialer = network.createDialer(target);
    this.targetShard = targetShard;
    this.lane = lane;
  }

  /** Follows the node to another address, even if a process still answers at the previous one. */
  @SuppressWarnings("ReferenceEquality") // Skips the comparison for almost every message.
  void setTarget(StorageNodeConfig current) {
    boolean hasMoved =
        current != target && !current.getNativeAddress().equals(target.getNativeAddress());
    target = current;
    if (hasMoved) {
      dialer = network.createDialer(target);
      if (connection != null) {
        connection.close("the node has another address");
      }
    }
  }

  Transport.Lane getLane() {
    return lane;
  }

  void connect() {
    var _ = getConnection();
  }

  void send(PeerFrame frame) {
    if (getConnection().send(frame, getMaxUnsentBytes())) {
      network.recordSentBytes(target, PeerFrame.OVERHEAD_BYTES + frame.message().length);
    }
  }

  /** Returns true if the peer has answered on the current connection. */
  boolean isEstablished() {
    return established;
  }

  long getUnsentBytes() {
    return connection == null ? 0 : connection.getBufferedBytes();
  }

  /**
   * Returns true if refusable messages must wait. The other half of the buffer is reserved for
   * those that cannot be refused, such as statuses.
   */
  boolean isHalfFull() {
    return getUnsentBytes() >= getMaxUnsentBytes() / 2;
  }

  /**
   * Returns the lane's buffer size. Those of streams and copies must hold the core's send windows.
   */
  private long getMaxUnsentBytes() {
    return switch (lane) {
      case CONTROL, CALL -> 16 << 20;
      case LARGE_CALL -> 32 << 20;
      case STREAM, COPY -> 64 << 20;
    };
  }

  private OutboundConnection getConnection() {
    OutboundConnection result = connection;
    if (result == null) {
      OutboundConnection attempt =
          new OutboundConnection(shard, this, network, target, targetShard);
      if (lane == Transport.Lane.CALL && !network.isLocal(target)) {
        attempt.tolerateDelay();
      }
      shard.runAfter(
          backoffNanos,
          () -> {
            if (!attempt.isClosed()) {
              network.connect(shard, target, dialer, attempt);
            }
          });
      connection = attempt;
      result = attempt;
    }
    return result;
  }

  @Override
  public void handleEstablished(Greeting greeting) {
    if (!loggedFailure.isEmpty()) {
      LOG.info("The {} link to {} is restored", lane, target.name());
    }
    dialer.markAddressVerified();
    established = true;
    loggedFailure = "";
    backoffNanos = 0;
  }

  @Override
  public void handleClosed(String cause) {
    connection = null;
    if (shard.isShuttingDown()) {
      return;
    }
    if (!cause.equals(loggedFailure)) {
      loggedFailure = cause;
      LOG.info("The {} link to {} is down: {}", lane, target.name(), cause);
    }
    boolean wasEstablished = established;
    established = false;
    if (!wasEstablished) {
      backoffNanos = Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
    } else if (network.isLocal(target)) {
      // A closed connection may be a timeout. Only a refused one shows that the process has exited.
      connect();
    }
  }
}
