package io.lineal.frontend.net;

import io.lineal.protocol.DeadlineClock;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.socket.SocketChannelConfig;
import io.netty.util.AttributeKey;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Bounds how long the input of a socket has waited in the kernel. It is the first handler of a
 * connection, and of a server socket, whose input is connections.
 *
 * <p>Input that is read now arrived after the socket was last empty. That is the time of the {@link
 * PollClock}, unless the socket has a backlog: reading was suspended, or Netty ended a read loop at
 * its message limit. {@link BacklogBound} then applies. Confined to the channel's event loop.
 */
final class ArrivalTracker extends ChannelInboundHandlerAdapter {
  private static final AttributeKey<Long> EARLIEST_NANOS =
      AttributeKey.valueOf(ArrivalTracker.class, "earliestNanos");

  /** After a longer suspension, the sender may hold input for which the socket had no room. */
  private static final long MIN_LONG_SUSPENSION_NANOS = Duration.ofSeconds(1).toNanos();

  /** Ends the wait for that input on a connection whose sender never pauses. */
  private static final long MAX_CATCH_UP_NANOS = Duration.ofSeconds(1).toNanos();

  /** For this long after a backlog, the sender may still be refilling the socket. */
  private static final long REFILL_NANOS = Duration.ofMillis(100).toNanos();

  private final BacklogBound backlogBound = new BacklogBound();
  private long earliestNanos;
  private long readNanos = DeadlineClock.SYSTEM.getNanos();
  private int readCount;

  /** A read that does not fill its buffer has emptied the socket. */
  private boolean isLastReadShort;

  private boolean suspended;
  private long suspensionStartNanos = readNanos;
  private long catchUpEndNanos = readNanos;
  private @Nullable Long lastChargeNanos;
  private boolean hasBacklog;
  private long backlogStartNanos;

  /** A poll after this time either reads from the backlog, or shows that there is none. */
  private long readRequestedNanos;

  private long maxDelayNanos;

  private ArrivalTracker(long earliestNanos) {
    this.earliestNanos = earliestNanos;
  }

  static ArrivalTracker createForServer() {
    return new ArrivalTracker(DeadlineClock.SYSTEM.getNanos());
  }

  /** The input of {@code connection} can have waited for as long as the connection did. */
  static ArrivalTracker createForConnection(Channel connection) {
    return new ArrivalTracker(Objects.requireNonNull(connection.attr(EARLIEST_NANOS).get()));
  }

  @Override
  public void channelRegistered(ChannelHandlerContext context) {
    PollClock.startClock(context.executor());
    context.fireChannelRegistered();
  }

  /** Netty starts to read when the channel is active. */
  @Override
  public void channelActive(ChannelHandlerContext context) {
    setBacklog(true);
    context.fireChannelActive();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    updateEarliestTime();
    readCount++;
    readNanos = DeadlineClock.SYSTEM.getNanos();
    isLastReadShort = message instanceof ByteBuf input && input.isWritable() && !isCatchingUp();
    if (message instanceof ByteBuf input) {
      if (!isCatchingUp()) {
        earliestNanos = backlogBound.raiseEarliestTime(earliestNanos);
      }
      backlogBound.countBytes(input.readableBytes());
    }
    if (message instanceof Channel connection) {
      connection.attr(EARLIEST_NANOS).set(earliestNanos);
    }
    context.fireChannelRead(message);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (readCount > 0) {
      MaxMessagesRecvByteBufAllocator allocator =
          context.channel().config().getRecvByteBufAllocator();
      suspended = !context.channel().config().isAutoRead();
      boolean isEmptied =
          isLastReadShort
              || (!suspended && !isCatchingUp() && readCount < allocator.maxMessagesPerRead());
      if (isEmptied) {
        setBacklog(false);
      }
      if (isLastReadShort) {
        advanceEarliestTime();
      }
      setBacklog(suspended || !isEmptied);
      if (hasBacklog
          && context.channel().isActive()
          && context.channel().config() instanceof SocketChannelConfig config) {
        // The JDK reports half of the size that Linux uses.
        backlogBound.addMark(readRequestedNanos, () -> 2L * config.getReceiveBufferSize());
      }
      readCount = 0;
    }
    context.fireChannelReadComplete();
  }

  /** Netty stops accepting for a second after a failure, such as a lack of file descriptors. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    suspended = true;
    setBacklog(true);
    context.fireExceptionCaught(cause);
  }

  /** Must be called when the event loop stops or resumes reading from the socket. */
  void setSuspended(boolean newSuspended) {
    if (newSuspended != suspended) {
      updateEarliestTime();
      suspended = newSuspended;
      setBacklog(true);
      if (suspended) {
        suspensionStartNanos = readRequestedNanos;
      } else if (readRequestedNanos - suspensionStartNanos > MIN_LONG_SUSPENSION_NANOS) {
        catchUpEndNanos = readRequestedNanos + MAX_CATCH_UP_NANOS;
      }
    }
  }

  /**
   * Notes the reply to a request. If that has waited for a whole timeout and the node has left
   * input unread, the sender may hold requests that are as old, although each suspension was short.
   * They are charged as after a long suspension.
   */
  void recordReply(Arrival arrival) {
    if (!suspended && readNanos - readRequestedNanos > REFILL_NANOS) {
      return; // The common case needs no clock.
    }
    long nowNanos = DeadlineClock.SYSTEM.getNanos();
    if (nowNanos - arrival.earliestNanos() < PipeliningHandler.PIPELINE_TIMEOUT.toNanos()
        || (!suspended && nowNanos - readRequestedNanos > REFILL_NANOS)
        || (lastChargeNanos != null && arrival.earliestNanos() - lastChargeNanos <= 0)) {
      return;
    }
    lastChargeNanos = nowNanos;
    earliestNanos += Math.min(arrival.earliestNanos() - earliestNanos, 0);
    catchUpEndNanos = nowNanos + MAX_CATCH_UP_NANOS;
    setBacklog(true);
  }

  /** Returns true while an empty socket does not show that the sender's buffer is empty too. */
  private boolean isCatchingUp() {
    return readNanos - catchUpEndNanos < 0;
  }

  /** Returns true if the socket may hold input that an earlier read loop left there. */
  boolean hasBacklog() {
    return hasBacklog;
  }

  /** Notes that the bytes of the current read belong to the request that is being received. */
  void recordRequestBytes() {
    maxDelayNanos = Math.max(maxDelayNanos, readNanos - earliestNanos);
  }

  /**
   * Returns the arrival of the request that the current read has completed. It is charged for the
   * longest wait of any of its bytes, but not for the time that its client took to send them.
   */
  Arrival completeRequest() {
    recordRequestBytes();
    Arrival arrival =
        new Arrival(readNanos - maxDelayNanos, hasBacklog ? backlogStartNanos : readNanos);
    maxDelayNanos = 0;
    return arrival;
  }

  private void setBacklog(boolean newHasBacklog) {
    if (newHasBacklog) {
      readRequestedNanos = DeadlineClock.SYSTEM.getNanos();
      backlogStartNanos = hasBacklog ? backlogStartNanos : readRequestedNanos;
    }
    hasBacklog = newHasBacklog;
  }

  private void updateEarliestTime() {
    if (suspended || readCount > 0) {
      return;
    }
    hasBacklog &= PollClock.getNanos() - readRequestedNanos <= 0;
    if (!hasBacklog) {
      catchUpEndNanos = readNanos;
      advanceEarliestTime();
    }
  }

  private void advanceEarliestTime() {
    long polledNanos = PollClock.getNanos();
    if (polledNanos - earliestNanos > 0) {
      earliestNanos = polledNanos;
    }
  }
}
