package io.lineal.frontend.net;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lineal.net.UnauthenticatedConnections;
import io.lineal.security.AuthenticationException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Enforces {@link ConnectionLimits} on one connection. It precedes the decoder, so it also accounts
 * for requests that are still incomplete. Confined to the connection's event loop, except for
 * {@link #charge}, {@link #release} and the timer, which stays on its first thread.
 */
public final class ConnectionGuard extends ChannelInboundHandlerAdapter {
  /** Small requests never need the shared budget, so large ones cannot starve them. */
  private static final int ALLOWANCE_BYTES = 32 << 10;

  private static final int CHECKS_PER_TIMEOUT = 4;

  /** A user event: the connection is refused after the replies that it is already owed. */
  record Overload(String cause) {}

  /** A user event: the connection starts no further request, and ends after those that run. */
  record Drain() {}

  private final ArrivalTracker arrivals;
  private final ConnectionLimits limits;
  private final BufferUsage.Client usage;
  private final BooleanSupplier portFull;
  private final @Nullable BooleanSupplier overflowAdmission;
  private final AtomicLong heldBytes = new AtomicLong();
  private long unclaimedBytes;
  private boolean passesExcessInput;
  private @Nullable String inputRefusalCause;
  private volatile long progressNanos = System.nanoTime();
  private volatile boolean discarding;
  private @Nullable Future<?> timer;

  /** Null once the port can no longer close this connection in favour of a new one. */
  private @Nullable Runnable authenticationAction;

  /** {@code overflowAdmission} is null for a connection within the port's limit. */
  ConnectionGuard(
      ArrivalTracker arrivals,
      ConnectionLimits limits,
      BufferUsage.Client usage,
      BooleanSupplier portFull,
      @Nullable BooleanSupplier overflowAdmission) {
    this.overflowAdmission = overflowAdmission;
    this.arrivals = arrivals;
    this.portFull = portFull;
    this.limits = limits;
    this.usage = usage;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    long period = limits.stallTimeout().toNanos() / CHECKS_PER_TIMEOUT;
    timer =
        context
            .executor()
            .scheduleWithFixedDelay(() -> closeIfExpired(context), period, period, NANOSECONDS);
    context.fireChannelActive();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    if (discarding) {
      input.release();
      return;
    }
    if (isIdle()) {
      recordProgress();
    }
    arrivals.recordRequestBytes();
    if (chargeInput(input.readableBytes())) {
      context.fireChannelRead(input);
      return;
    }
    if (passesExcessInput) {
      inputRefusalCause = describeBudget();
      context.fireChannelRead(input);
      inputRefusalCause = null;
    } else {
      input.release();
    }
    if (unclaimedBytes > 0) {
      context.fireUserEventTriggered(new Overload(describeBudget()));
    }
  }

  /**
   * Passes input beyond the budget to the decoder, which can skip its requests and call {@link
   * #releaseInput}. The connection then stays open.
   */
  public void passExcessInput() {
    passesExcessInput = true;
  }

  /** Returns null unless the input that is being decoded exceeds the budget. */
  public @Nullable String findInputRefusalCause() {
    return inputRefusalCause;
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (timer != null) {
      timer.cancel(false);
    }
    release(claimInput());
    context.fireChannelInactive();
  }

  /** Accounts for memory of the request that is being received. Returns false beyond the budget. */
  public boolean chargeInput(int bytes) {
    unclaimedBytes += bytes;
    return charge(bytes);
  }

  /** Stops accounting for the request that is being received, whose bytes were discarded. */
  public void releaseInput() {
    release(claimInput());
  }

  /** Returns the bytes received since the last call, which the caller must {@link #release}. */
  long claimInput() {
    long bytes = unclaimedBytes;
    unclaimedBytes = 0;
    return bytes;
  }

  /** Accounts for {@code bytes} in any case, and returns false if they exceed the budget. */
  boolean charge(long bytes) {
    long excess = heldBytes.addAndGet(bytes) - ALLOWANCE_BYTES;
    long excessChange = Math.max(excess, 0) - Math.max(excess - bytes, 0);
    return excessChange == 0 || usage.addBytes(excessChange) <= limits.sharedBytes();
  }

  /**
   * Accounts for a result, unless it exceeds the budget. A connection that holds an eighth of that
   * leaves the last eighth to the others, and a client address that does the last sixteenth.
   */
  boolean tryChargeResult(long bytes) {
    long reservedBytes = limits.sharedBytes() / 8;
    long remainingBytes = limits.sharedBytes() - usage.getTotalBytes() - bytes;
    long connectionBytes = heldBytes.get();
    if ((connectionBytes > Math.max(reservedBytes, ALLOWANCE_BYTES)
            && remainingBytes < reservedBytes)
        || (connectionBytes + bytes > ALLOWANCE_BYTES
            && usage.getBytes() > reservedBytes
            && remainingBytes < reservedBytes / 2)) {
      return false;
    }
    boolean isCharged = charge(bytes);
    if (!isCharged) {
      release(bytes);
    }
    return isCharged;
  }

  /** Returns the bytes that {@link #tryChargeResult} grants to a connection of an idle port. */
  long getMaxResultBytes() {
    return limits.sharedBytes() - limits.sharedBytes() / 8 + ALLOWANCE_BYTES;
  }

  /** Returns true if this connection draws on the shared budget, and half of that is in use. */
  boolean isBudgetLow() {
    return heldBytes.get() > ALLOWANCE_BYTES && usage.getTotalBytes() > limits.sharedBytes() / 2;
  }

  /** Returns true if reading ahead still leaves the port clear of {@link #isBudgetLow}. */
  boolean hasReadAheadBudget() {
    return usage.getTotalBytes() < limits.sharedBytes() * 2 / 5;
  }

  long getHeldBytes() {
    return heldBytes.get();
  }

  /** Returns true if this is one of the {@link OverflowConnections}, and ends after one request. */
  public boolean isOverflow() {
    return overflowAdmission != null;
  }

  /** Returns false if this connection can be closed at any time, and may only serve a probe. */
  public boolean tryAdmitRequest() {
    return overflowAdmission == null || overflowAdmission.getAsBoolean();
  }

  /** Keeps {@code channel} in {@code unauthenticated} until {@link #recordAuthentication}. */
  void awaitAuthentication(Channel channel, UnauthenticatedConnections unauthenticated) {
    unauthenticated.add(channel);
    authenticationAction =
        () -> {
          if (!unauthenticated.remove(channel)) {
            var _ = channel.close();
            throw new AuthenticationException(describeConnectionLimit());
          }
        };
  }

  /**
   * Notes that the connection has presented a valid credential.
   *
   * @throws AuthenticationException if the port has already begun to close it, so that no request
   *     may take effect
   */
  public void recordAuthentication() {
    if (authenticationAction != null) {
      authenticationAction.run();
      authenticationAction = null;
    }
  }

  public String describeConnectionLimit() {
    return "connection count exceeds the limit of " + limits.maxConnections();
  }

  public String describeBudget() {
    return String.format(
        Locale.ROOT, "connection buffers exceed the limit of %d bytes", limits.sharedBytes());
  }

  void release(long bytes) {
    charge(-bytes);
  }

  /** Returns true if no request is being received or run, and no reply is being sent. */
  boolean isIdle() {
    return heldBytes.get() == 0;
  }

  ArrivalTracker getArrivals() {
    return arrivals;
  }

  /** Returns true if the connection is idle, and has made no progress for {@code duration}. */
  boolean isIdleFor(Duration duration) {
    return isIdle() && System.nanoTime() - progressNanos > duration.toNanos();
  }

  void recordProgress() {
    progressNanos = System.nanoTime();
  }

  void discardInput() {
    discarding = true;
  }

  private void closeIfExpired(ChannelHandlerContext context) {
    boolean idle = isIdle() && !discarding;
    boolean mayWait = idle && !portFull.getAsBoolean();
    long timeout = (mayWait ? limits.idleTimeout() : limits.stallTimeout()).toNanos();
    if (System.nanoTime() - progressNanos > timeout) {
      var _ = context.close();
    }
  }
}
