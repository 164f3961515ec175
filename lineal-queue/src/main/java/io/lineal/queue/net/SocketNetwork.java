package io.lineal.queue.net;

import static java.util.Objects.requireNonNull;

import io.lineal.config.Address;
import io.lineal.net.Dialer;
import io.lineal.net.HostPort;
import io.lineal.net.HostResolver;
import io.lineal.net.PacedLoop;
import io.lineal.queue.ledger.LedgerMessage;
import io.lineal.queue.ledger.Network;
import io.lineal.security.NodeTls;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** TCP connections to queue nodes, on one event loop. A node's ID is also its {@code host:port}. */
public final class SocketNetwork implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(SocketNetwork.class);
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;
  private static final int MAX_READ_BYTES = 64 << 10;
  private static final int MAX_LOGGED_CAUSE_COUNT = 8;

  /** {@code loggedCauses} keeps the attempts of one outage from repeating a log line. */
  private record Target(Dialer dialer, Set<String> loggedCauses) {}

  private final EventLoop loop;
  private final HostResolver resolver;
  private final @Nullable NodeTls tls;
  private final Map<String, Target> targets = new HashMap<>();

  /** A null {@code tls} means plaintext. */
  public SocketNetwork(EventLoop loop, HostResolver resolver, @Nullable NodeTls tls) {
    this.loop = loop;
    this.resolver = resolver;
    this.tls = tls;
  }

  @Override
  public Connection connect(String nodeId, Listener listener) {
    Target target = targets.computeIfAbsent(nodeId, this::createTarget);
    SocketConnection connection = new SocketConnection(target, listener);
    connection.startConnecting();
    return connection;
  }

  /** An ID has no brackets around an IPv6 address, so {@link HostPort#parse} does not apply. */
  private Target createTarget(String nodeId) {
    int colonIndex = nodeId.lastIndexOf(':');
    HostPort address =
        new HostPort(
            nodeId.substring(0, colonIndex), Integer.parseInt(nodeId.substring(colonIndex + 1)));
    return new Target(new Dialer(resolver, address), new HashSet<>());
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    // An exception of the task would otherwise go only to its future.
    Future<?> future =
        loop.schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS)
            .addListener(
                outcome -> {
                  if (!outcome.isSuccess() && !outcome.isCancelled()) {
                    LOG.error("A timer of the queue client failed", outcome.cause());
                  }
                });
    return () -> future.cancel(false);
  }

  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  @Override
  public PacedLoop getLoop() {
    return loop instanceof PacedLoop paced
        ? paced
        : PacedLoop.createUnpaced(task -> schedule(Duration.ZERO, task));
  }

  private final class SocketConnection extends SimpleChannelInboundHandler<LedgerMessage>
      implements Connection {
    private final Target target;
    private final Listener listener;

    private @Nullable Channel channel;
    private @Nullable MessageSender sender;
    private boolean closed;

    SocketConnection(Target target, Listener listener) {
      this.target = target;
      this.listener = listener;
    }

    void startConnecting() {
      ChannelFuture attempt =
          target
              .dialer()
              .connect(
                  new Bootstrap()
                      .group(loop)
                      .channel(Channels.CLIENT_CLASS)
                      .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                      .handler(
                          new ChannelInitializer<>() {
                            @Override
                            protected void initChannel(Channel created) {
                              addHandlers(created);
                            }
                          }));
      channel = attempt.channel();
      sender = new MessageSender(channel, tls != null);
      // The attempt can end inside this call, from which the listener must get no event.
      var _ = attempt.addListener(_ -> schedule(Duration.ZERO, () -> handleAttempt(attempt)));
    }

    private void addHandlers(Channel created) {
      Channels.configureChannel(created, MAX_READ_BYTES, tls != null);
      if (tls != null) {
        HostPort address = target.dialer().getTarget();
        created
            .pipeline()
            .addLast(tls.createClientHandler(new Address(address.host(), address.port())));
      }
      created.pipeline().addLast(new MessageDecoder(this::reportInput), this);
    }

    private void handleAttempt(ChannelFuture attempt) {
      if (!attempt.isSuccess()) {
        reportClosed(String.valueOf(attempt.cause()));
      } else if (!closed) {
        listener.handleOpened();
        var _ = attempt.channel().closeFuture().addListener(_ -> closeLater("closed by the node"));
      }
    }

    private void reportInput() {
      if (!closed) {
        listener.handleInput();
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, LedgerMessage message) {
      if (message instanceof LedgerMessage.AddResult && loop instanceof PacedLoop paced) {
        // A commit is followed by the apply of its entry, for which no read should wait.
        paced.runAfterReplies(() -> deliverLate(message));
      } else {
        deliverMessage(message);
      }
    }

    private void deliverLate(LedgerMessage message) {
      try {
        deliverMessage(message);
      } catch (RuntimeException e) {
        closeLater(e.toString());
      }
    }

    private void deliverMessage(LedgerMessage message) {
      if (!closed) {
        listener.handleMessage(message);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      closeLater(cause.toString());
    }

    /** Closes in a later task, because a failed write reports its error inside {@link #send}. */
    private void closeLater(String cause) {
      schedule(Duration.ZERO, () -> reportClosed(cause));
    }

    private void reportClosed(String cause) {
      if (!closed) {
        close(cause);
        listener.handleClosed();
      }
    }

    @Override
    public void markIdentityVerified() {
      target.dialer().markAddressVerified();
      if (!target.loggedCauses().isEmpty()) {
        LOG.info("Connected to queue node {}", target.dialer().getTarget());
        target.loggedCauses().clear();
      }
    }

    @Override
    public void send(LedgerMessage message) {
      // A shard holds its replies for the round, and its loop has run this pass's tasks already.
      if (message instanceof LedgerMessage.CheckFences) {
        requireNonNull(sender).sendMessage(message);
      } else {
        requireNonNull(sender).queueMessage(message);
      }
    }

    @Override
    public void close(String cause) {
      closed = true;
      // The first context skips the TLS handler, which would wait to send the unsent bytes.
      ChannelHandlerContext first = requireNonNull(channel).pipeline().firstContext();
      if (first != null) {
        var _ = first.close();
      }
      if (!loop.isShuttingDown()
          && target.loggedCauses().size() < MAX_LOGGED_CAUSE_COUNT
          && target.loggedCauses().add(cause)) {
        LOG.info("No connection to queue node {}: {}", target.dialer().getTarget(), cause);
      }
    }
  }
}
