package io.lineal.security;

import io.lineal.security.audit.AuditEvent;
import io.lineal.security.audit.AuditLog;
import io.lineal.security.audit.Origin;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a process's revocation list, and closes the connections, accepted or opened, whose peer has
 * a revoked certificate. Requests pay nothing for that. Thread-safe.
 */
final class RevocationEnforcer {
  private static final Logger LOG = LoggerFactory.getLogger(RevocationEnforcer.class);

  /** Neither function may refer to the connection, or it would never be collected. */
  private record Accessor<T>(
      Class<T> type, Function<T, @Nullable X509Certificate> peerGetter, Consumer<T> closer) {
    @Nullable X509Certificate findPeer(Object connection) {
      return peerGetter.apply(type.cast(connection));
    }

    void closeConnection(Object connection) {
      closer.accept(type.cast(connection));
    }
  }

  private final Map<Object, Accessor<?>> connections = new WeakHashMap<>();
  private final AuditLog auditLog;
  private volatile RevocationList list;

  RevocationEnforcer(RevocationList list, AuditLog auditLog) {
    this.list = list;
    this.auditLog = auditLog;
  }

  RevocationList getList() {
    return list;
  }

  /** Affects open connections at the next {@link #closeRevokedConnections}. */
  void setList(RevocationList newList) {
    list = newList;
  }

  /** Adds a connection whose handshake has ended. {@code closer} must not refer to it, or block. */
  <T> void trackConnection(Class<T> type, T connection, X509Certificate peer, Consumer<T> closer) {
    Accessor<T> accessor = new Accessor<>(type, _ -> peer, closer);
    addConnection(connection, accessor);
    closeIfRevoked(connection, accessor);
  }

  /** Adds the channel of {@code handler} if its peer presents a certificate. */
  void trackHandler(SslHandler handler) {
    handler
        .handshakeFuture()
        .addListener(
            handshake -> {
              X509Certificate peer = findPeer(handler.engine().getSession());
              if (handshake.getNow() instanceof Channel channel && peer != null) {
                trackConnection(Channel.class, channel, peer, RevocationEnforcer::closeChannel);
              }
            });
  }

  /** A socket's session is not available without blocking until its handshake has ended. */
  void trackSocket(SSLSocket socket) {
    socket.addHandshakeCompletedListener(
        event -> {
          X509Certificate peer = findPeer(event.getSession());
          if (peer != null) {
            trackConnection(
                SSLSocket.class, event.getSocket(), peer, RevocationEnforcer::closeSocket);
          }
        });
  }

  /** The owner of a closed engine notices that at its next read or write. */
  void trackEngine(SSLEngine engine) {
    addConnection(
        engine,
        new Accessor<>(
            SSLEngine.class,
            tracked -> findPeer(tracked.getSession()),
            RevocationEnforcer::closeEngine));
  }

  /** Must be repeated, because an engine may be in its handshake while the list changes. */
  void closeRevokedConnections() {
    if (list.equals(RevocationList.EMPTY)) {
      return;
    }
    List<Map.Entry<Object, Accessor<?>>> entries = new ArrayList<>();
    synchronized (connections) {
      connections.forEach((connection, accessor) -> entries.add(Map.entry(connection, accessor)));
    }
    entries.forEach(entry -> closeIfRevoked(entry.getKey(), entry.getValue()));
  }

  private void addConnection(Object connection, Accessor<?> accessor) {
    synchronized (connections) {
      connections.put(connection, accessor);
    }
  }

  private void closeIfRevoked(Object connection, Accessor<?> accessor) {
    X509Certificate peer = accessor.findPeer(connection);
    if (peer != null && list.isRevoked(peer)) {
      synchronized (connections) {
        connections.remove(connection);
      }
      accessor.closeConnection(connection);
    }
  }

  /** Logs that a handshake has failed because of the certificate {@code peer}. */
  void logRefusal(X509Certificate peer, Origin origin, String reason) {
    auditLog.addEvent(
        AuditEvent.forFailedAuthentication(null, origin, reason, Credential.describe(peer)));
  }

  private static @Nullable X509Certificate findPeer(SSLSession session) {
    try {
      return (X509Certificate) session.getPeerCertificates()[0];
    } catch (SSLPeerUnverifiedException _) {
      return null;
    }
  }

  /**
   * The first context skips the TLS handler, which would wait for the peer to read. A channel
   * without an event loop belongs to a blocking thread, which closes it at the end of its input.
   */
  private static void closeChannel(Channel channel) {
    if (!channel.eventLoop().inEventLoop()) {
      try {
        channel.eventLoop().execute(() -> closeChannel(channel));
      } catch (RejectedExecutionException e) {
        LOG.debug("The event loop of {} has stopped", channel, e);
      }
      return;
    }
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (channel.isRegistered() && first != null) {
      var _ = first.close();
    } else if (channel.isActive() && channel instanceof DuplexChannel duplex) {
      var _ = duplex.shutdown();
    }
  }

  /** Without a linger time, the close does not wait for a thread that is blocked in a write. */
  private static void closeSocket(SSLSocket socket) {
    Thread.startVirtualThread(
        () -> {
          try (socket) {
            socket.setSoLinger(/* on= */ true, /* linger= */ 0);
          } catch (IOException e) {
            LOG.debug("The connection had ended before its revocation", e);
          }
        });
  }

  private static void closeEngine(SSLEngine engine) {
    engine.closeOutbound();
    try {
      engine.closeInbound();
    } catch (SSLException e) {
      LOG.debug("The peer had not ended the session", e);
    }
  }
}
