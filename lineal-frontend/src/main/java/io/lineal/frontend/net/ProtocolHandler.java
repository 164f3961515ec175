package io.lineal.frontend.net;

import io.lineal.protocol.DeadlineClock;
import io.netty.buffer.ByteBuf;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a protocol defines for its {@link PipeliningHandler}: how requests run, time out and are
 * refused, and how replies are encoded.
 */
public abstract class ProtocolHandler<Q, R> extends SimpleChannelInboundHandler<Q> {
  private volatile long lastReadTimeoutNanos = DeadlineClock.SYSTEM.getNanos();

  ProtocolHandler() {}

  /** Starts a request; {@code sequence} counts from 1. Failures must be turned into replies. */
  protected abstract CompletableFuture<R> execute(
      Q request, long sequence, Arrival arrival, ResultBudget results);

  /** Returns the size of a request's objects, which for a short one far exceeds its encoding. */
  protected abstract int estimateObjectBytes(Q request);

  protected abstract ByteBuf encode(Q request, R reply);

  /** Returns true if the connection ends after the reply to {@code request}. */
  protected abstract boolean isLast(Q request);

  /** Returns a last request whose reply tells the client that the node is overloaded. */
  protected abstract Q createOverloadRequest(String cause);

  /** Runs when the reply to request {@code sequence} is handed to the socket. */
  protected void handleReplySent(long sequence, Arrival arrival) {}

  /** Runs when every request that has arrived has its reply. */
  protected void handleIdle() {}

  /** Returns false if the next request must wait for a reply, although the window has room. */
  protected boolean mayStartRequest() {
    return true;
  }

  /**
   * Returns false if {@code request}, which is next, must wait for capacity that other connections
   * use too. {@link PipeliningHandler#resumePipeline} must then follow. The counts are of this
   * connection's requests.
   */
  protected boolean prepareRequest(Q request, Arrival arrival, int waitingCount, int runningCount) {
    return true;
  }

  /** Runs when no further request can start. */
  protected void releaseCapacity() {}

  /**
   * Returns what to keep of {@code request} if it was read ahead while memory is scarce: one shared
   * instance that is answered with a refusal, or else {@code request}.
   */
  protected Q shedRequest(Q request) {
    return request;
  }

  /**
   * Returns what to keep of a request beyond the port's budget: a last request, or else one that
   * equals its neighbours, so that they share one entry.
   */
  protected Q refuseRequest(Q request, String cause) {
    return createOverloadRequest(cause);
  }

  /** Returns a refusal in place of a reply beyond the port's budget, or null if it must be sent. */
  protected @Nullable R refuseReply(Q request, R reply, String cause) {
    return null;
  }

  /** Returns true if a write has started since {@link #handleIdle}, which a resend would repeat. */
  protected boolean hasWrittenInPipeline() {
    return false;
  }

  /** Returns true if the client prefers a long wait to a refusal. */
  protected boolean isBulk() {
    return false;
  }

  /** Notes that a read has timed out. Thread-safe. */
  protected final void recordReadTimeout() {
    lastReadTimeoutNanos = DeadlineClock.SYSTEM.getNanos();
  }

  /**
   * Returns the start of the timeout for a read that starts now. A late read harms nothing, so it
   * is not charged for its wait behind requests that succeed. Those that were waiting when a read
   * timed out are, or they would time out one after another.
   */
  protected final long getReadStartNanos(Arrival arrival) {
    return arrival.receivedNanos() - lastReadTimeoutNanos < 0
        ? arrival.earliestNanos()
        : DeadlineClock.SYSTEM.getNanos();
  }
}
