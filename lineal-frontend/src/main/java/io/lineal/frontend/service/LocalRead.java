package io.lineal.frontend.service;

import io.lineal.client.ReadOptions;
import io.lineal.client.RefusedException;
import io.lineal.client.VersionedRecord;
import io.lineal.core.spi.Responder;
import io.lineal.frontend.NodeContext;
import io.lineal.protocol.DeadlineClock;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Slots;
import io.lineal.protocol.Status;
import io.lineal.security.AccessPolicy;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A read that asks this node's replica directly, which saves a round trip through a loopback socket
 * (journal/frontend-read-path.md). The replica applies the same rules as to any read. If it gives
 * no record and no final refusal, the client takes over for the rest of the timeout, with its
 * routing and retries.
 */
final class LocalRead implements Responder {
  /** A leader that cannot confirm its epoch must leave time for a retry at its successor. */
  private static final long MAX_LOCAL_NANOS = Duration.ofMillis(100).toNanos();

  /** A {@code LATEST} read may also cross the WAN, and follow a record that has moved. */
  private static final long MAX_LATEST_NANOS = Duration.ofMillis(500).toNanos();

  private final NodeContext node;
  private final AccessPolicy policy;
  private final Key key;
  private final ReadOptions options;
  private final ReadLevel level;
  private final long deadlineNanos;
  private final CompletableFuture<VersionedRecord> result = new CompletableFuture<>();

  private LocalRead(
      NodeContext node,
      AccessPolicy policy,
      Key key,
      ReadOptions options,
      ReadLevel level,
      long deadlineNanos) {
    this.node = node;
    this.policy = policy;
    this.key = key;
    this.options = options;
    this.level = level;
    this.deadlineNanos = deadlineNanos;
  }

  /** Reads at {@code level}, which overrides that of {@code options}. */
  static CompletableFuture<VersionedRecord> start(
      NodeContext node,
      AccessPolicy policy,
      Key key,
      ReadOptions options,
      ReadLevel level,
      long nowNanos,
      long timeoutNanos) {
    LocalRead read = new LocalRead(node, policy, key, options, level, nowNanos + timeoutNanos);
    boolean isLatest = level == ReadLevel.LATEST;
    int partition = Slots.getPartition(key.getSlot(), node.config().partitionCount());
    if (isLatest && node.view().getLeader(partition) != node.self().id()) {
      read.readThroughClient();
    } else {
      long localNanos = Math.min(timeoutNanos, isLatest ? MAX_LATEST_NANOS : MAX_LOCAL_NANOS);
      long localDeadlineNanos = DeadlineClock.SYSTEM.fromMonotonicNanos(nowNanos + localNanos);
      node.view()
          .submitRead(
              new ReadRequest(0, key, localDeadlineNanos, level, options.minVersion()), read);
    }
    return read.result;
  }

  /** Runs on the replica's stack. A failure ends the read, which has no timer of its own. */
  @Override
  public void respond(long requestId, Status status, int affectedCount, byte[] bytes, int length) {
    try {
      if (status == Status.OK) {
        VersionedRecord record = new VersionedRecord(key, Arrays.copyOf(bytes, length), level);
        List<byte[]> fieldNames = options.fieldNames();
        result.complete(fieldNames == null ? record : record.selectFields(fieldNames));
      } else if (level == ReadLevel.LATEST && status == Status.OVERLOADED) {
        result.completeExceptionally(new RefusedException(status));
      } else if (status == Status.UNREACHABLE && affectedCount != 0) {
        result.completeExceptionally(
            RefusedException.forUnreachableSites(affectedCount, node.getSiteNames()));
      } else {
        readThroughClient();
      }
    } catch (RuntimeException failure) {
      result.completeExceptionally(failure);
    }
  }

  @Override
  public Object getClient() {
    return policy.getSharedPolicy();
  }

  private void readThroughClient() {
    long remainingNanos = deadlineNanos - System.nanoTime();
    if (remainingNanos <= 0) {
      result.completeExceptionally(new RefusedException(Status.DEADLINE_EXCEEDED));
      return;
    }
    Duration timeout = RecordService.toTimeout(remainingNanos);
    var _ =
        node.readClient()
            .get()
            .getAsync(key, options.withLevel(level).withTimeout(timeout))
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
