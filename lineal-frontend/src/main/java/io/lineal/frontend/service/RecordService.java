package io.lineal.frontend.service;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.lineal.client.ReadOptions;
import io.lineal.client.RecordPage;
import io.lineal.client.RefusedException;
import io.lineal.client.Session;
import io.lineal.client.SessionToken;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.client.WriteResult;
import io.lineal.config.ConsistencyRules;
import io.lineal.frontend.NodeContext;
import io.lineal.frontend.diagnosis.HotKeySampler;
import io.lineal.frontend.monitor.RequestTimers;
import io.lineal.frontend.monitor.RequestTimers.Operation;
import io.lineal.protocol.DeadlineClock;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Status;
import io.lineal.security.AccessPolicy;
import io.lineal.security.KeyScope;
import io.lineal.security.Right;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The record operations of one front end, with their access checks and metrics. Each throws {@link
 * io.lineal.security.AuthorizationException} if its caller lacks a right. Thread-safe.
 */
public final class RecordService {
  /**
   * An arrival time is a bound that is about 20 ms early. A shorter timeout than this one is
   * charged only for the wait beyond the difference, or it would always have expired.
   */
  private static final long MIN_ARRIVAL_TIMEOUT_NANOS = Duration.ofMillis(100).toNanos();

  private static final Duration MIN_TIMEOUT = Duration.ofMillis(1);

  private final NodeContext node;
  private final RequestTimers timers;
  private final HotKeySampler joinedReadSampler;

  public RecordService(NodeContext node, RequestTimers timers) {
    this.node = node;
    this.timers = timers;
    this.joinedReadSampler = new HotKeySampler(node.view().getDiagnostics().getHotKeys());
  }

  /** Reads a record. The result may complete on a replica's thread, so callbacks must be short. */
  public CompletableFuture<VersionedRecord> read(
      Caller caller, Key key, ReadOptions requested, @Nullable Session session) {
    caller.policy().checkRead(key);
    if (caller.linkedWrite() != null && caller.linkedWrite().overlapsPredecessor()) {
      return failedFuture(new RefusedException(Status.NOT_ORDERED));
    }
    Duration timeout =
        findRemainingTimeout(computeDeadline(caller.readStartNanos(), requested.timeout()));
    long now = System.nanoTime();
    if (timeout == null) {
      return timers.measureRead(now, failedFuture(new RefusedException(Status.DEADLINE_EXCEEDED)));
    }
    ReadOptions options = requested.withTimeout(timeout);
    return timers.measureRead(
        now,
        (session == null
                ? startRead(caller, key, options, now)
                : startSessionRead(caller, key, options, session, now))
            .thenApply(caller::admitRecord));
  }

  /** Returns the level at which {@link #read} reads without a session. */
  public ReadLevel selectReadLevel(AccessPolicy policy, ReadOptions options) {
    return getConsistency(policy).selectReadLevel(options.level());
  }

  /**
   * Applies the read level of the caller's identity here, because the node's client has no
   * identity.
   */
  private CompletableFuture<VersionedRecord> startRead(
      Caller caller, Key key, ReadOptions options, long nowNanos) {
    ReadLevel level = selectReadLevel(caller.policy(), options);
    SharedRead shared = caller.sharedRead();
    return shared == null
        ? LocalRead.start(node, key, options, level, nowNanos)
        : shared.startOrJoinRead(
            level,
            options.minVersion(),
            () -> LocalRead.start(node, key, options, level, nowNanos),
            () -> countJoinedRead(new ReadRequest(0, key, 0, level, options.minVersion())));
  }

  /** No replica sees such a read, so none counts it for the hot keys. */
  private synchronized void countJoinedRead(ReadRequest read) {
    joinedReadSampler.countRequest(read);
  }

  private CompletableFuture<VersionedRecord> startSessionRead(
      Caller caller, Key key, ReadOptions options, Session session, long nowNanos) {
    RuntimeException refusal = session.findRefusal();
    if (refusal != null) {
      return failedFuture(refusal);
    }
    SessionToken token = session.getToken();
    ReadOptions constrained = token.constrainRead(key, options);
    if (options.level() == ReadLevel.MONOTONIC && constrained.level() == ReadLevel.LATEST) {
      // R2: the client also waits until this site has the version that the master returned.
      return session.getAsync(key, options);
    }
    CompletableFuture<VersionedRecord> read = startRead(caller, key, constrained, nowNanos);
    if (options.level() == ReadLevel.ANY) {
      return read;
    }
    return read.thenApply(
        record -> {
          session.observeVersion(key, record.getVersion(), token);
          return record;
        });
  }

  private ConsistencyRules getConsistency(AccessPolicy policy) {
    return policy.getConsistency(node.config().settings().consistency());
  }

  /**
   * Writes through {@code session}. Without one, all users of this node would share the client's
   * per-key queue (T4), so a new session is used; a connection orders its own writes.
   */
  public CompletableFuture<WriteResult> write(
      Caller caller, Key key, Write write, @Nullable Session session) {
    caller.policy().checkWrite(write.toRequest(0, key, 0, 0));
    Session writer = session == null ? node.client().createSession() : session;
    int siteCount = selectSiteCount(caller, write);
    long deadlineNanos = computeDeadline(caller.writeStartNanos(), write.getTimeout());
    Duration timeout = findRemainingTimeout(deadlineNanos);
    Write linked = caller.linkedWrite() == null ? write : caller.linkedWrite().applyLink(write);
    return timers.measure(
        Operation.WRITE,
        System.nanoTime(),
        timeout == null
            ? failedFuture(new RefusedException(Status.DEADLINE_EXCEEDED))
            : writer.writeAsync(
                key,
                linked.withSiteCount(siteCount).withTimeout(timeout).withDeadline(deadlineNanos)));
  }

  /** Returns true if every node knows the links and the conditions of this release. */
  public boolean isCurrentFormat() {
    return node.view().getFormatLevel() == FormatLevel.CURRENT;
  }

  /** Returns how many sites must have {@code write} before it is acknowledged. */
  public int selectSiteCount(Caller caller, Write write) {
    return getConsistency(caller.policy()).selectSiteCount(write.getSiteCount());
  }

  /** Returns the end of a timeout that began at {@code startNanos}, on the deadline clock. */
  private static long computeDeadline(long startNanos, @Nullable Duration timeout) {
    long timeoutNanos = requireNonNullElse(timeout, Limits.DEFAULT_TIMEOUT).toNanos();
    long nowNanos = DeadlineClock.SYSTEM.getNanos();
    long remainingNanos =
        Math.max(timeoutNanos, MIN_ARRIVAL_TIMEOUT_NANOS) - (nowNanos - startNanos);
    return nowNanos + Math.min(timeoutNanos, remainingNanos);
  }

  /** Returns null if {@code deadlineNanos} has passed. */
  private static @Nullable Duration findRemainingTimeout(long deadlineNanos) {
    long remainingNanos = deadlineNanos - DeadlineClock.SYSTEM.getNanos();
    return remainingNanos <= 0
        ? null
        : Duration.ofNanos(Math.max(remainingNanos, MIN_TIMEOUT.toNanos()));
  }

  public CompletableFuture<RecordPage> scan(Caller caller, ScanPosition position, int limit) {
    caller.policy().checkRight(Right.READ);
    KeyScope scope = caller.policy().getKeyScope();
    return timers.measure(
        Operation.SCAN,
        System.nanoTime(),
        node.client()
            .scanAsync(scope.maskPosition(position), limit)
            .thenApply(
                page ->
                    new RecordPage(
                        page.records().stream()
                            .filter(record -> scope.contains(record.getKey()))
                            .map(caller::admitRecord)
                            .toList(),
                        page.next() == null ? null : scope.maskPosition(page.next()),
                        caller.policy().isRestricted())));
  }
}
