package io.lineal.queue.net;

import io.lineal.net.UnauthenticatedConnections;
import io.lineal.queue.journal.LedgerStore;
import io.lineal.queue.ledger.LedgerMessage;
import io.lineal.queue.ledger.LedgerMessage.AddResult;
import io.lineal.queue.ledger.LedgerMessage.Hello;
import io.lineal.queue.ledger.LedgerMessage.Tail;
import io.lineal.queue.ledger.LedgerMessageCodec;
import io.lineal.queue.ledger.LedgerSession;
import io.lineal.security.NodeTls;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a queue node's {@link LedgerStore} to storage nodes, on the ledger port. */
public final class LedgerServer implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerServer.class);

  /** Clients ping several times a second, so only a paused or vanished one is silent this long. */
  private static final int SILENCE_TIMEOUT_SECONDS = 10;

  /** Beyond this, the oldest handshake is closed, so that they cannot take all file descriptors. */
  public static final int MAX_HANDSHAKE_COUNT = 256;

  private static final int MAX_READ_BYTES = 512 << 10;
  private static final WriteBufferWaterMark READ_PAUSE_BYTES =
      new WriteBufferWaterMark(1 << 20, 2 << 20);

  /** Above what the two read queues of a connection can leave unsent. */
  private static final long MAX_UNSENT_BYTES = 3L * LedgerMessageCodec.MAX_FRAME_BYTES;

  private final EventLoop loop = Channels.createLoop("ledger-io");
  private final CheckThreads checkThreads = new CheckThreads();
  private final ExecutorService readPool = createPool("ledger-read-");
  private final ExecutorService recoveryPool = createPool("ledger-recovery-");
  private final UnauthenticatedConnections unauthenticated = new UnauthenticatedConnections();
  private final LedgerStore store;
  private final Supplier<@Nullable Hello> identity;
  private final Supplier<Map<String, Long>> diskIds;
  private final @Nullable NodeTls tls;
  private boolean syncScheduled;

  /**
   * Listens on {@code address}.
   *
   * @param identity gives null while the queue has no ID, and then no client is served
   * @param diskIds gives the {@link LedgerMessage.Welcome#diskIds}
   * @param tls null for plaintext
   */
  public LedgerServer(
      InetSocketAddress address,
      LedgerStore store,
      Supplier<@Nullable Hello> identity,
      Supplier<Map<String, Long>> diskIds,
      @Nullable NodeTls tls)
      throws IOException {
    this.store = store;
    this.identity = identity;
    this.diskIds = diskIds;
    this.tls = tls;
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channel(Channels.SERVER_CLASS)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    addHandlers(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen on %s:%s: %s"
              .formatted(address.getHostString(), address.getPort(), bound.cause()),
          bound.cause());
    }
    var _ =
        loop.scheduleWithFixedDelay(
            checkThreads::closeSilentConnections,
            SILENCE_TIMEOUT_SECONDS,
            SILENCE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS);
  }

  private static ExecutorService createPool(String namePrefix) {
    return Executors.newFixedThreadPool(
        2, Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
  }

  private void addHandlers(Channel channel) {
    Hello ownIdentity = identity.get();
    if (ownIdentity == null) {
      var _ = channel.close();
      return;
    }
    Channels.configureChannel(channel, MAX_READ_BYTES, tls != null);
    channel.config().setWriteBufferWaterMark(READ_PAUSE_BYTES);
    if (tls != null) {
      SslHandler handler = tls.createServerHandler(channel);
      handler.engine().setNeedClientAuth(true);
      channel.pipeline().addLast(handler);
      unauthenticated.add(channel);
      handler.handshakeFuture().addListener(_ -> unauthenticated.remove(channel));
      if (unauthenticated.getCount() > MAX_HANDSHAKE_COUNT) {
        unauthenticated.closeOldest();
      }
    }
    channel
        .pipeline()
        .addLast(
            // For the replies of other threads.
            new FlushConsolidationHandler(
                FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES,
                /* consolidateWhenNoReadInProgress= */ true),
            new ReadTimeoutHandler(SILENCE_TIMEOUT_SECONDS),
            new MessageDecoder(() -> {}),
            new SessionHandler(channel, ownIdentity));
  }

  /**
   * The loop runs its tasks after it has read every ready socket, so one sync covers them all. A
   * journal thread would cost two more wake-ups per entry (journal/cpu-placement.md).
   */
  private void scheduleSync() {
    if (!syncScheduled) {
      syncScheduled = true;
      loop.execute(
          () -> {
            syncScheduled = false;
            store.writeQueued();
          });
    }
  }

  @Override
  public void close() {
    checkThreads.close();
    Channels.stopLoop(loop);
    readPool.shutdown();
    recoveryPool.shutdown();
  }

  private final class SessionHandler extends SimpleChannelInboundHandler<LedgerMessage> {
    private final Channel channel;
    private final ReadQueue reads;
    private final ReadQueue recoveryReads;
    private final MessageSender sender;
    private final LedgerSession session;
    private boolean moved;

    SessionHandler(Channel channel, Hello ownIdentity) {
      this.channel = channel;
      sender = new MessageSender(channel, tls != null);
      reads = new ReadQueue(channel, readPool);
      recoveryReads = new ReadQueue(channel, recoveryPool);
      session =
          new LedgerSession(ownIdentity, diskIds, store, reads, recoveryReads, this::sendMessage);
    }

    private void sendMessage(LedgerMessage message) {
      if (message instanceof AddResult && !loop.inEventLoop()) {
        sendFromLoop(message);
      } else if (!channel.isActive()
          || !session.isWelcomeCurrent()
          || channel.bytesBeforeWritable() > MAX_UNSENT_BYTES) {
        var _ = channel.close();
      } else if (message instanceof AddResult || message instanceof Tail || !loop.inEventLoop()) {
        sender.queueMessage(message);
      } else {
        sender.sendMessage(message);
      }
    }

    /** The journal's thread completes many entries at once, whose results then share a buffer. */
    private void sendFromLoop(LedgerMessage message) {
      try {
        loop.execute(() -> sendMessage(message));
      } catch (RejectedExecutionException e) {
        LOG.debug("Dropped a reply, because the server has stopped", e);
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, LedgerMessage message)
        throws IOException {
      if (message instanceof Hello && tls != null && !NodeTls.isNode(channel)) {
        throw new IOException("the certificate of the resumed TLS session has expired");
      }
      session.handleMessage(message);
      if (message instanceof LedgerMessage.Add) {
        scheduleSync();
      } else if (!moved && session.isReservedForChecks() && checkThreads.hasCapacity()) {
        moved = true;

        channel.pipeline().remove(FlushConsolidationHandler.class);
        channel.pipeline().remove(ReadTimeoutHandler.class);
        checkThreads.adoptChannel(channel, session);
      }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      recoveryReads.startNextRead();
      reads.startNextRead();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      // A client retries twice a second, and logs the cause once.
      LOG.debug("Closing the connection with {}", channel.remoteAddress(), cause);
      var _ = context.close();
    }
  }
}
