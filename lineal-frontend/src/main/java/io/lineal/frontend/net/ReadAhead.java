package io.lineal.frontend.net;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lineal.protocol.Limits;
import io.netty.channel.Channel;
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
  void updateState(Channel channel, boolean hasWaitingRequests, Runnable onStall) {
    shedding &= hasWaitingRequests;
    if (stallTimer == null && hasWaitingRequests && isBlocked(channel)) {
      long unsentBytes = channel.bytesBeforeWritable();
      Runnable task =
          () -> {
            // A slow reader can need longer than this to make the channel writable.
            stalled = channel.bytesBeforeWritable() >= unsentBytes;
            if (!stalled) {
              stallTimer = null;
            }
            onStall.run();
          };
      stallTimer = channel.eventLoop().schedule(task, STALL_NANOS, NANOSECONDS);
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
