package io.lineal.frontend.net;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lineal.protocol.Limits;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a connection reads while requests are waiting. Confined to its event loop.
 *
 * <p>Some reading ahead empties the socket, which keeps arrival times exact. A client that writes a
 * whole pipeline before it reads a reply needs more, or both sides would block in a write. Neither
 * may use so much of the port's budget that other connections are slowed down. Beyond that, a
 * client that has stalled has its further requests shed.
 */
final class ReadAhead {
  /** The limit for a client that reads its replies, and can therefore be slowed down. */
  private static final long MAX_HELD_BYTES = 4 << 20;

  private static final long STALL_NANOS = Limits.DEFAULT_TIMEOUT.toNanos();

  /** TCP shows a reader's progress in steps of about 100 KB. */
  private static final long BULK_STALL_NANOS = 10 * STALL_NANOS;

  /**
   * How far a channel has sent its output. Netty counts a buffer as pending until all of it is
   * sent, and further replies raise that count.
   */
  private record SendPosition(int bufferId, long sentBytes, long pendingBytes) {
    static SendPosition read(Channel channel) {
      ChannelOutboundBuffer output = channel.unsafe().outboundBuffer();
      return output == null
          ? new SendPosition(0, 0, 0)
          : new SendPosition(
              System.identityHashCode(output.current()),
              output.currentProgress(),
              output.totalPendingWriteBytes());
    }

    boolean isAfter(SendPosition earlier) {
      return bufferId != earlier.bufferId
          || sentBytes != earlier.sentBytes
          || pendingBytes < earlier.pendingBytes;
    }
  }

  private final ConnectionGuard guard;
  private final boolean readsRepliesLate;
  private @Nullable Future<?> stallTimer;
  private boolean stalled;
  private boolean shedding;

  ReadAhead(ConnectionGuard guard, boolean readsRepliesLate) {
    this.guard = guard;
    this.readsRepliesLate = readsRepliesLate;
  }

  boolean mayRead(Channel channel) {
    return stalled
        || (guard.hasReadAheadBudget()
            && (guard.getHeldBytes() < MAX_HELD_BYTES || isBlocked(channel)));
  }

  /**
   * Once it has begun, shedding lasts while requests wait, so that the shed ones share one entry.
   */
  boolean shouldShedRequest() {
    shedding |= stalled && !guard.hasReadAheadBudget();
    return shedding;
  }

  /** Runs {@code onStall} if requests wait, and the channel is not writable for a while. */
  void updateState(Channel channel, boolean hasWaitingRequests, boolean isBulk, Runnable onStall) {
    shedding &= hasWaitingRequests;
    if (stallTimer == null && hasWaitingRequests && isBlocked(channel)) {
      SendPosition position = SendPosition.read(channel);
      Runnable task =
          () -> {
            // A slow reader can need longer than this to make the channel writable.
            stalled = !SendPosition.read(channel).isAfter(position);
            if (!stalled) {
              stallTimer = null;
            }
            onStall.run();
          };
      stallTimer =
          channel.eventLoop().schedule(task, isBulk ? BULK_STALL_NANOS : STALL_NANOS, NANOSECONDS);
    }
  }

  /** Must be called when the channel's writability changes, and when it closes. */
  void resetStall() {
    stalled = false;
    if (stallTimer != null) {
      stallTimer.cancel(false);
      stallTimer = null;
    }
  }

  private boolean isBlocked(Channel channel) {
    return readsRepliesLate && !channel.isWritable();
  }
}
