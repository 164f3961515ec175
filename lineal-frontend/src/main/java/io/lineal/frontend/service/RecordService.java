package io.lineal.frontend.service;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.lineal.client.AliasReader;
import io.lineal.client.IdempotencyKey;
import io.lineal.client.LinealException;
import io.lineal.client.ReadOptions;
import io.lineal.client.RecordPage;
import io.lineal.client.RefusedException;
import io.lineal.client.Session;
import io.lineal.client.SessionToken;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.client.WriteLink;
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
import io.lineal.security.RateMeter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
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
    long deadlineClockNanos = DeadlineClock.SYSTEM.getNanos();
    long timeoutNanos =
        computeRemainingNanos(caller.readStartNanos(), requested.timeout(), deadlineClockNanos);
    long nowNanos = System.nanoTime();
    CompletableFuture<VersionedRecord> read;
    if (timeoutNanos <= 0) {
      read = failedFuture(new RefusedException(Status.DEADLINE_EXCEEDED));
    } else if (exceedsRate(caller, caller.policy().getReadMeter(), deadlineClockNanos)) {
      read = createRateRefusal(caller.policy().getReadMeter());
    } else if (session == null) {
      read = startRead(caller, key, requested, nowNanos, timeoutNanos);
    } else {
      read = startSessionRead(caller, key, requested, session, nowNanos, timeoutNanos);
    }
    return read.handle(new ReadCompletion(timers, caller, nowNanos, read.isDone()));
  }

  /** Each of the two reads is checked and counted as by {@link #read}. */
  public CompletableFuture<Optional<VersionedRecord>> readByAlias(
      Caller caller, String alias, ReadOptions options, @Nullable Session session) {
    AliasReader reader =
        (key, step, stepSession, callback) ->
            callback.subscribeTo(0, read(caller, key, step, stepSession));
    return reader.findRecord(alias, options, session);
  }

  private static boolean exceedsRate(Caller caller, RateMeter meter, long nowNanos) {
    return caller.policy().isServiceIdentity() && !meter.tryAdmitRequest(nowNanos);
  }

  private static <T> CompletableFuture<T> createRateRefusal(RateMeter meter) {
    return failedFuture(RefusedException.forRateLimit(meter.getRefusalCause()));
  }

  /** Admits and measures a read in one stage, and without a lambda, which is slow to allocate. */
  private record ReadCompletion(
      RequestTimers timers, Caller caller, long startNanos, boolean isImmediate)
      implements BiFunction<VersionedRecord, @Nullable Throwable, VersionedRecord> {
    @Override
    public VersionedRecord apply(VersionedRecord record, @Nullable Throwable failure) {
      try {
        if (failure != null) {
          throw new CompletionException(LinealException.unwrap(failure));
        }
        VersionedRecord admitted = caller.admitRecord(record);
        if (isImmediate) {
          timers.countImmediateRead();
        } else {
          timers.recordOperation(Operation.READ, startNanos, null);
        }
        return admitted;
      } catch (RuntimeException refusal) {
        timers.recordOperation(Operation.READ, startNanos, refusal);
        throw refusal;
      }
    }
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
      Caller caller, Key key, ReadOptions options, long nowNanos, long timeoutNanos) {
    ReadLevel level = selectReadLevel(caller.policy(), options);
    SharedRead shared = caller.sharedRead();
    return shared == null
        ? LocalRead.start(node, caller.policy(), key, options, level, nowNanos, timeoutNanos)
        : shared.startOrJoinRead(
            level,
            options.minVersion(),
            () ->
                LocalRead.start(node, caller.policy(), key, options, level, nowNanos, timeoutNanos),
            () -> countJoinedRead(new ReadRequest(0, key, 0, level, options.minVersion())));
  }

  /** No replica sees such a read, so none counts it for the hot keys. */
  private synchronized void countJoinedRead(ReadRequest read) {
    joinedReadSampler.countRequest(read);
  }

  private CompletableFuture<VersionedRecord> startSessionRead(
      Caller caller,
      Key key,
      ReadOptions options,
      Session session,
      long nowNanos,
      long timeoutNanos) {
    RuntimeException refusal = session.findRefusal();
    if (refusal != null) {
      return failedFuture(refusal);
    }
    SessionToken token = session.getToken();
    ReadOptions constrained = token.constrainRead(key, options);
    if (options.level() == ReadLevel.MONOTONIC && constrained.level() == ReadLevel.LATEST) {
      // R2: the client also waits until this site has the version that the master returned.
      return session.getAsync(key, options.withTimeout(toTimeout(timeoutNanos)));
    }
    CompletableFuture<VersionedRecord> read =
        startRead(caller, key, constrained, nowNanos, timeoutNanos);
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
    long nowNanos = DeadlineClock.SYSTEM.getNanos();
    long timeoutNanos =
        computeRemainingNanos(caller.writeStartNanos(), write.getTimeout(), nowNanos);
    Write linked = caller.linkedWrite() == null ? write : caller.linkedWrite().applyLink(write);
    return timers.measure(
        Operation.WRITE,
        System.nanoTime(),
        timeoutNanos <= 0
            ? failedFuture(new RefusedException(Status.DEADLINE_EXCEEDED))
            : exceedsRate(caller, caller.policy().getWriteMeter(), nowNanos)
                ? createRateRefusal(caller.policy().getWriteMeter())
                : writer.writeAsync(
                    key,
                    linked
                        .withSiteCount(siteCount)
                        .withTimeout(toTimeout(timeoutNanos))
                        .withDeadline(nowNanos + timeoutNanos)));
  }

  /** Returns {@code write} with {@code deadline}, or throws its outcome if that has passed. */
  public Write applyDeadline(Write write, WriteDeadline deadline) {
    return deadline.applyTo(write, node.view().getExpiryMillis());
  }

  /**
   * T7: returns {@code write} with the caller's {@code idempotencyKey}. Its content must be final.
   * The front end must report its refusals as unknown outcomes (T3).
   */
  public Write applyIdempotencyKey(
      Caller caller, Key key, Write write, IdempotencyKey idempotencyKey) {
    if (!isCurrentFormat()) {
      throw new RefusedException(Status.NOT_FINALIZED);
    }
    WriteLink link = idempotencyKey.createLink(write.toRequest(0, key, 0, 0));
    return write.withLink(
        new WriteLink(
            caller.policy().scopeWriteId(link.writeId()), link.predecessorId(), link.stamp()));
  }

  /**
   * Returns true if every node knows the links and the conditions of this release. Throws a
   * transient refusal while that is unknown.
   */
  public boolean isCurrentFormat() {
    return node.view().isCurrentFormat();
  }

  /** T6: returns true if a write is known to be able to name a predecessor. */
  public boolean supportsPredecessors() {
    return node.view().findFormatLevel() == FormatLevel.CURRENT;
  }

  /** Returns how many sites must have {@code write} before it is acknowledged. */
  public int selectSiteCount(Caller caller, Write write) {
    return getConsistency(caller.policy()).selectSiteCount(write.getSiteCount());
  }

  /** Returns the rest of a timeout that began at {@code startNanos}, on the deadline clock. */
  private static long computeRemainingNanos(
      long startNanos, @Nullable Duration timeout, long nowNanos) {
    long timeoutNanos = requireNonNullElse(timeout, Limits.DEFAULT_TIMEOUT).toNanos();
    return Math.min(
        timeoutNanos, Math.max(timeoutNanos, MIN_ARRIVAL_TIMEOUT_NANOS) - (nowNanos - startNanos));
  }

  /** Returns {@code nanos}, or the shortest timeout that the client accepts. */
  static Duration toTimeout(long nanos) {
    return Duration.ofNanos(Math.max(nanos, MIN_TIMEOUT.toNanos()));
  }

  public CompletableFuture<RecordPage> scan(Caller caller, ScanPosition position, int limit) {
    caller.policy().checkScan();
    RateMeter meter = caller.policy().getReadMeter();
    if (exceedsRate(caller, meter, DeadlineClock.SYSTEM.getNanos())) {
      return createRateRefusal(meter);
    }
    KeyScope scope = caller.policy().getKeyScope();
    return timers.measure(
        Operation.SCAN,
        System.nanoTime(),
        node.client()
            .scanAsync(scope.maskPosition(position), limit)
            .thenApply(page -> chargePage(meter, page))
            .thenApply(page -> filterPage(caller, page)));
  }

  private static RecordPage filterPage(Caller caller, RecordPage page) {
    KeyScope scope = caller.policy().getKeyScope();
    List<VersionedRecord> visible =
        page.records().stream()
            .filter(record -> scope.contains(record.getKey()))
            .map(caller::admitRecord)
            .toList();
    caller.policy().logScan(visible, VersionedRecord::getKey);
    return new RecordPage(
        visible,
        page.next() == null ? null : scope.maskPosition(page.next()),
        caller.policy().isRestricted());
  }

  private static RecordPage chargePage(RateMeter meter, RecordPage page) {
    meter.chargeRequests(page.records().size(), DeadlineClock.SYSTEM.getNanos());
    return page;
  }
}
