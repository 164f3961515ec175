package io.lineal.queue.net;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lineal.queue.ledger.LedgerSession;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves connections from their event loop to a {@link CheckConnection} each. Thread-safe. */
final class CheckThreads implements Closeable {
  /** The event loop answers the checks of further connections, between its syncs. */
  private static final int MAX_THREAD_COUNT = 2048;

  private static final Logger LOG = LoggerFactory.getLogger(CheckThreads.class);

  private final Map<CheckConnection, Thread> threads = new HashMap<>();
  private boolean closed;

  synchronized boolean hasCapacity() {
    return threads.size() < MAX_THREAD_COUNT;
  }

  /**
   * Takes {@code channel} from its loop, on which this runs. None of its handlers may have a task,
   * or write or close it later. If it has unsent output or half a TLS record, the connection fails
   * and the client reconnects.
   */
  void adoptChannel(Channel channel, LedgerSession session) {
    var _ = channel.deregister().addListener(_ -> startThread(channel, session));
  }

  private synchronized void startThread(Channel channel, LedgerSession session) {
    if (closed
        || !channel.isActive()
        || channel.unsafe().outboundBuffer().totalPendingWriteBytes() > 0) {
      closeChannel(channel);
      return;
    }
    try {
      BlockingSocket socket = BlockingSocket.takeSocket(channel);
      SslHandler tls = channel.pipeline().get(SslHandler.class);
      CheckConnection connection =
          new CheckConnection(
              tls == null ? socket : new BlockingTlsSocket(socket, tls.engine()),
              session,
              channel.pipeline().get(MessageDecoder.class).copyPartialFrame());
      threads.put(
          connection,
          Thread.ofPlatform()
              .name("ledger-check")
              .daemon()
              .start(() -> runConnection(connection, channel)));
    } catch (IOException | OutOfMemoryError e) {
      LOG.warn(
          "Cannot start a thread for the fence checks of {}: {}",
          channel.remoteAddress(),
          e.toString());
      closeChannel(channel);
    }
  }

  private void runConnection(CheckConnection connection, Channel channel) {
    try {
      connection.answerChecks();
    } catch (IOException e) {
      LOG.debug("Closing the connection with {}", channel.remoteAddress(), e);
    } finally {
      // Under the lock, so that no other thread shuts down a descriptor that has been reused.
      synchronized (this) {
        shutDownConnection(connection);
        threads.remove(connection);
        closeChannel(channel);
      }
    }
  }

  /** The first context skips the TLS handler, which would write to the blocking socket. */
  private static void closeChannel(Channel channel) {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      var _ = first.close();
    }
  }

  /** Closes the connections that have had no input since the last call. */
  synchronized void closeSilentConnections() {
    threads.keySet().stream()
        .filter(CheckConnection::pollSilence)
        .forEach(CheckThreads::shutDownConnection);
  }

  private static void shutDownConnection(CheckConnection connection) {
    try {
      connection.shutDown();
    } catch (IOException e) {
      LOG.debug("The connection had ended before its shutdown", e);
    }
  }

  /** Must precede the end of the channels' loop, which closes their descriptors. */
  @Override
  public void close() {
    List<Thread> running;
    synchronized (this) {
      closed = true;
      threads.keySet().forEach(CheckThreads::shutDownConnection);
      running = List.copyOf(threads.values());
    }
    running.forEach(Uninterruptibles::joinUninterruptibly);
  }
}
