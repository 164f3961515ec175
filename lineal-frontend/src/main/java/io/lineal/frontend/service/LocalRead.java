package io.lineal.frontend.service;

import static java.util.Objects.requireNonNullElse;

import io.lineal.client.ReadOptions;
import io.lineal.client.RefusedException;
import io.lineal.client.Session;
import io.lineal.client.SessionToken;
import io.lineal.client.VersionedRecord;
import io.lineal.core.spi.Responder;
import io.lineal.frontend.NodeContext;
import io.lineal.protocol.DeadlineClock;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Status;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A read that asks this node's replica directly, which saves a round trip through a loopback socket
 * (journal/frontend-read-path.md). The replica applies the same rules as to any read. If it gives
 * no record, the client takes over for the rest of the timeout, with its routing and retries.
 */
final class LocalRead implements Responder {
  /** A leader that cannot renew its lease must leave time for a retry at its successor. */
  private static final long MAX_LOCAL_NANOS = Duration.ofMillis(100).toNanos();

  private final NodeContext node;
  private final Key key;
  private final ReadOptions options;
  private final @Nullable Session session;
  private final @Nullable SessionToken initialToken;
  private final long deadlineNanos;
  private final CompletableFuture<VersionedRecord> result = new CompletableFuture<>();

  private LocalRead(
      NodeContext node,
      Key key,
      ReadOptions options,
      @Nullable Session session,
      long deadlineNanos) {
    this.node = node;
    this.key = key;
    this.session = session;
    this.initialToken = session == null ? null : session.getToken();
    this.options = options;
    this.deadlineNanos = deadlineNanos;
  }

  static CompletableFuture<VersionedRecord> start(
      NodeContext node, Key key, ReadOptions options, @Nullable Session session, long nowNanos) {
    long timeoutNanos = requireNonNullElse(options.timeout(), Limits.DEFAULT_TIMEOUT).toNanos();
    LocalRead read = new LocalRead(node, key, options, session, nowNanos + timeoutNanos);
    read.submitRead(
        DeadlineClock.SYSTEM.fromMonotonicNanos(
            nowNanos + Math.min(timeoutNanos, MAX_LOCAL_NANOS)));
    return read.result;
  }

  private void submitRead(long localDeadlineNanos) {
    ReadOptions local = initialToken == null ? options : initialToken.constrainRead(key, options);
    // A LATEST read may cross the WAN, which takes longer than the local attempt is allowed.
    if (local.level() == ReadLevel.LATEST) {
      readThroughClient();
    } else {
      node.view()
          .submitRead(
              new ReadRequest(0, key, localDeadlineNanos, local.level(), local.minVersion()), this);
    }
  }

  @Override
  public void respond(long requestId, Status status, int affectedCount, byte[] bytes, int length) {
    if (status != Status.OK) {
      readThroughClient();
      return;
    }
    VersionedRecord record = new VersionedRecord(key, Arrays.copyOf(bytes, length));
    if (session != null && initialToken != null) {
      session.observeVersion(key, record.getVersion(), initialToken);
    }
    List<byte[]> fieldNames = options.fieldNames();
    result.complete(fieldNames == null ? record : record.selectFields(fieldNames));
  }

  private void readThroughClient() {
    long remainingNanos = deadlineNanos - System.nanoTime();
    if (remainingNanos <= 0) {
      result.completeExceptionally(new RefusedException(Status.DEADLINE_EXCEEDED));
      return;
    }
    var _ =
        node.client()
            .getAsync(key, options.withTimeout(Duration.ofNanos(remainingNanos)), session)
            .whenComplete(
                (record, failure) -> {
                  if (failure == null) {
                    result.complete(record);
                  } else {
                    result.completeExceptionally(failure);
                  }
                });
  }
}
