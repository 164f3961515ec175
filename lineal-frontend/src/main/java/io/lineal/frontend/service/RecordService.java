package io.lineal.frontend.service;

import io.lineal.client.ReadOptions;
import io.lineal.client.RecordPage;
import io.lineal.client.Session;
import io.lineal.client.SessionToken;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.client.WriteResult;
import io.lineal.config.ConsistencyRules;
import io.lineal.frontend.NodeContext;
import io.lineal.frontend.monitor.RequestTimers;
import io.lineal.frontend.monitor.RequestTimers.Operation;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ScanPosition;
import io.lineal.security.KeyScope;
import io.lineal.security.Right;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The record operations of one front end, with their access checks and metrics. Each throws {@link
 * io.lineal.security.AuthorizationException} if its caller lacks a right. Thread-safe.
 */
public final class RecordService {
  private final NodeContext node;
  private final RequestTimers timers;

  public RecordService(NodeContext node, RequestTimers timers) {
    this.node = node;
    this.timers = timers;
  }

  /** Reads a record. The result may complete on a replica's thread, so callbacks must be short. */
  public CompletableFuture<VersionedRecord> read(
      Caller caller, Key key, ReadOptions options, @Nullable Session session) {
    caller.policy().checkRead(key);
    long now = System.nanoTime();
    return timers.measureRead(
        now,
        (session == null
                ? startRead(caller, key, options, now)
                : startSessionRead(caller, key, options, session, now))
            .thenApply(caller::admitRecord));
  }

  /** Returns the level at which {@link #read} reads without a session. */
  public ReadLevel selectReadLevel(Caller caller, ReadOptions options) {
    return getConsistency(caller).selectReadLevel(options.level());
  }

  /**
   * Applies the read level of the caller's identity here, because the node's client has no
   * identity.
   */
  private CompletableFuture<VersionedRecord> startRead(
      Caller caller, Key key, ReadOptions options, long nowNanos) {
    return LocalRead.start(node, key, options, selectReadLevel(caller, options), nowNanos);
  }

  private CompletableFuture<VersionedRecord> startSessionRead(
      Caller caller, Key key, ReadOptions options, Session session, long nowNanos) {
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

  private ConsistencyRules getConsistency(Caller caller) {
    return caller.policy().getConsistency(node.config().settings().consistency());
  }

  /**
   * Writes through {@code session}. Without one, all users of this node would share the client's
   * per-key queue (T4), so a new session is used; a connection orders its own writes.
   */
  public CompletableFuture<WriteResult> write(
      Caller caller, Key key, Write write, @Nullable Session session) {
    caller.policy().checkWrite(write.toRequest(0, key, 0, 0));
    Session writer = session == null ? node.client().createSession() : session;
    int siteCount = getConsistency(caller).selectSiteCount(write.getSiteCount());
    return timers.measure(
        Operation.WRITE, System.nanoTime(), writer.writeAsync(key, write.withSiteCount(siteCount)));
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
