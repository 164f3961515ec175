package io.lineal.core.request;

import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.replication.RemoteSite;
import io.lineal.core.replication.Replication;
import io.lineal.core.request.ShardCapacity.Resource;
import io.lineal.core.spi.WaitCause;
import io.lineal.protocol.OverloadCause;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * O7: bounds the calls that are forwarded to one site and have not ended. Without a bound, those
 * beyond the master's rate wait there until their deadline, and end with an unknown outcome. A
 * write counts until this site has applied it, so a lagging stream slows the writes too.
 */
final class ForwardWindows {

  /** The master must take this many within their timeout. */
  private static final int SHARD_FLOOR_COUNT = 48;

  private static final int MIN_FLOOR_COUNT = 8;

  /** Two commits and a short queue, beyond the network's round trip. */
  private static final long TARGET_MARGIN_NANOS = Duration.ofMillis(100).toNanos();

  private static final long STALL_NANOS = Duration.ofMillis(400).toNanos();

  private final RemoteSite site;

  /** Reads have a window of their own, because they do not wait for a disk. */
  private final Window reads;

  private final Window writes;

  /** Writes that can wait for a third site, which must not slow the others. */
  private final Window multiSiteWrites;

  private long sentCount;
  private long answeredNumber;
  private long replyNanos;

  final class Window {
    private final LatencyWindow limit;
    private final CallQueue queue;
    private final LongSupplier roundTripNanos;

    private Window(PendingCalls calls, Resource resource, LongSupplier roundTripNanos) {
      this.roundTripNanos = roundTripNanos;
      this.limit =
          new LatencyWindow(
              calls.getCapacity().openShare(resource), SHARD_FLOOR_COUNT, MIN_FLOOR_COUNT);
      this.queue =
          calls.createQueue(
              WaitCause.FORWARD,
              resource == Resource.FORWARDED_READ_WINDOW
                  ? OverloadCause.FORWARDED_READ_QUEUE
                  : OverloadCause.FORWARDED_WRITE_QUEUE,
              () -> limit.hasRoom() || !site.isReachable());
    }

    void finishCall(Call call, Status status, long nowNanos) {
      long latencyNanos = nowNanos - call.forwardNanos;
      long targetNanos = roundTripNanos.getAsLong() * 3 / 2 + TARGET_MARGIN_NANOS;
      if (status == Status.OK || latencyNanos > targetNanos) {
        limit.finishWork(1, call.forwardCount, latencyNanos, targetNanos);
        queue.recordLatency(latencyNanos);
      } else {
        limit.cancelWork(1);
      }
      queue.resumeLater();
    }
  }

  ForwardWindows(
      ReplicaRuntime runtime, Replication replication, RemoteSite site, PendingCalls calls) {

    this.site = site;
    this.reads = new Window(calls, Resource.FORWARDED_READ_WINDOW, site::getRoundTripNanos);
    this.writes = new Window(calls, Resource.FORWARDED_WRITE_WINDOW, site::getRoundTripNanos);
    this.multiSiteWrites =
        new Window(
            calls, Resource.FORWARDED_MULTI_SITE_WINDOW, () -> estimateMultiSiteNanos(replication));
    this.replyNanos = runtime.getNanos() - STALL_NANOS;
  }

  /** Returns true if {@code call} may be sent. Otherwise it is routed again or refused later. */
  boolean admitOrEnqueue(Call call, long nowNanos) {
    Window window = selectWindow(call);
    if (!window.queue.admitOrEnqueue(call)) {
      return false;
    }
    call.forwardCount = window.limit.startWork(1);
    call.forwardWindow = window;
    call.forwardNanos = nowNanos;
    return true;
  }

  void tick() {
    reads.queue.resumeCalls();
    writes.queue.resumeCalls();
    multiSiteWrites.queue.resumeCalls();
  }

  private Window selectWindow(Call call) {
    if (!(call.request instanceof WriteRequest write)) {
      return reads;
    }
    return write.siteCount() > 1 || write.masterSite() != WriteRequest.AUTOMATIC_MASTER
        ? multiSiteWrites
        : writes;
  }

  /** The master's round trip to any site is at most that through this site. */
  private long estimateMultiSiteNanos(Replication replication) {
    long maxNanos = 0;
    for (RemoteSite other : replication.getSites()) {
      maxNanos = Math.max(maxNanos, other.getRoundTripNanos());
    }
    return 2 * site.getRoundTripNanos() + maxNanos;
  }

  /** Counts an attempt that is sent, and returns its number for {@link #isQueued}. */
  long recordAttempt() {
    return ++sentCount;
  }

  /** {@code attemptNumber} is 0 if the reply may be that of an earlier attempt. */
  void recordReply(long attemptNumber, long nowNanos) {
    answeredNumber = Math.max(answeredNumber, attemptNumber);
    replyNanos = nowNanos;
  }

  /**
   * Returns true if replies keep arriving, and all are to attempts before {@code attemptNumber}.
   */
  boolean isQueued(long attemptNumber, long nowNanos) {
    return attemptNumber > answeredNumber && nowNanos - replyNanos < STALL_NANOS;
  }
}
