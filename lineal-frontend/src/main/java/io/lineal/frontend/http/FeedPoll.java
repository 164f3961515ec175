package io.lineal.frontend.http;

import static io.netty.handler.codec.http.HttpResponseStatus.GONE;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lineal.client.ChangeBatch;
import io.lineal.client.ChangeFeed;
import io.lineal.client.FeedPosition;
import io.lineal.client.LinealException;
import io.lineal.client.RefusedException;
import io.lineal.core.feed.FeedCursor;
import io.lineal.frontend.NodeContext;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.ChangePage;
import io.lineal.protocol.PullRequest;
import io.lineal.protocol.PullRequest.Start;
import io.lineal.protocol.Status;
import io.lineal.security.AccessPolicy;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One request to the feed. It pulls at most one page of each partition, in rounds until the
 * position changes or the wait ends. All methods run on the request's worker.
 */
final class FeedPoll {
  /** Bounds the memory, because a page has up to about 5 MiB. */
  private static final int MAX_OUTSTANDING_PULLS = 8;

  /** No further pull starts once the events have this size. */
  private static final int TARGET_BYTES = 1 << 20;

  private final NodeContext node;
  private final ApiRequest request;
  private final List<Integer> partitions;
  private final Start start;
  private final long timeoutNanos;
  private final long waitEndNanos;

  /** By partition. Those of other consumers are empty. */
  private final List<byte[]> positions;

  private final List<byte[]> eventTexts = new ArrayList<>();
  private final Map<Integer, RefusedException> refusalsByPartition = new TreeMap<>();
  private long eventBytes;
  private boolean hasAdvanced;
  private boolean hasFailed;
  private int currentPageCount;
  private long watermarkMillis;

  FeedPoll(
      NodeContext node,
      ApiRequest request,
      List<Integer> partitions,
      FeedPosition position,
      Start start,
      Duration wait) {
    this.node = node;
    this.request = request;
    this.partitions = new ArrayList<>(partitions);
    this.start = start;
    this.timeoutNanos = request.parameters().getTimeout().toNanos();
    this.waitEndNanos = System.nanoTime() + wait.toNanos();
    this.positions = new ArrayList<>(Collections.nCopies(getPartitionCount(), Bytes.EMPTY));
    for (int partition : partitions) {
      positions.set(partition, maskPosition(position.getPartitions().get(partition), partition));
    }
    // A full response omits the last partitions, so a fixed order would starve them.
    Collections.shuffle(this.partitions);
  }

  private int getPartitionCount() {
    return node.config().partitionCount();
  }

  /** See {@link io.lineal.security.KeyScope#maskPosition}. */
  private byte[] maskPosition(byte[] position, int partition) {
    try {
      return position.length == 0
          ? position
          : FeedCursor.parse(position, partition, getPartitionCount())
              .mapScanPosition(request.caller().policy().getKeyScope()::maskPosition)
              .encode();
    } catch (IllegalArgumentException exception) {
      throw Problem.ofBadRequest("invalid_position", String.valueOf(exception.getMessage()));
    }
  }

  CompletableFuture<Response> pollChanges() {
    refusalsByPartition.clear();
    currentPageCount = 0;
    watermarkMillis = Long.MAX_VALUE;
    Queue<Integer> remaining = new ArrayDeque<>(partitions);
    long deadlineNanos = System.nanoTime() + timeoutNanos;
    return CompletableFuture.allOf(
            Stream.generate(() -> pullRemaining(remaining, deadlineNanos))
                .limit(MAX_OUTSTANDING_PULLS)
                .toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ -> finishRound(remaining.size()));
  }

  /** Pulls the partitions of {@code remaining} one after another. */
  private CompletableFuture<Void> pullRemaining(Queue<Integer> remaining, long deadlineNanos) {
    long remainingNanos = deadlineNanos - System.nanoTime();
    if (remaining.isEmpty() || eventBytes >= TARGET_BYTES || remainingNanos <= 0 || hasFailed) {
      return completedFuture(null);
    }
    int partition = remaining.remove();
    return node.client()
        .getAdmin()
        .pullChangesAsync(
            new PullRequest(partition, positions.get(partition), start, /* forBackup= */ false))
        .copy()
        .orTimeout(remainingNanos, NANOSECONDS)
        .thenAcceptAsync(page -> acceptPage(partition, page), request.worker())
        .handleAsync((_, failure) -> recordFailure(partition, failure), request.worker())
        .thenCompose(
            fatalFailure ->
                fatalFailure == null
                    ? pullRemaining(remaining, deadlineNanos)
                    : CompletableFuture.failedFuture(fatalFailure));
  }

  /** Advances the partition's position only after the port's budget has admitted its events. */
  private void acceptPage(int partition, ChangePage unfiltered) {
    AccessPolicy policy = request.caller().policy();
    ChangePage page = policy.filterChanges(unfiltered, partition, getPartitionCount());
    byte[] text = new EventJson(node).encodeBatch(new ChangeBatch(partition, page));
    if (text.length > 0) {
      request.caller().results().reserveBytes(text.length);
      eventTexts.add(text);
      eventBytes += text.length;
    }
    hasAdvanced |= !Arrays.equals(positions.set(partition, page.position()), page.position());
    currentPageCount += page.current() ? 1 : 0;
    watermarkMillis = Math.min(watermarkMillis, page.watermarkMillis());
  }

  /** Returns the failure of the whole request, or null if the other partitions can continue. */
  private @Nullable Problem recordFailure(int partition, @Nullable Throwable failure) {
    if (failure == null) {
      return null;
    }
    Throwable cause = LinealException.unwrap(failure);
    if (cause instanceof TimeoutException) {
      cause = new RefusedException(Status.DEADLINE_EXCEEDED);
    }
    if (cause instanceof RefusedException refusal && isPartitionOutage(refusal)) {
      refusalsByPartition.put(partition, refusal);
      return null;
    }
    hasFailed = true;
    return cause instanceof RefusedException refusal
            && (refusal.getStatus() == Status.VERSION_NOT_FOUND
                || refusal.getStatus() == Status.INVALID)
        ? new Problem(GONE, "position_lost", String.valueOf(refusal.getMessage()))
        : Problem.from(cause);
  }

  private static boolean isPartitionOutage(RefusedException refusal) {
    return refusal.isTransient() && refusal.getStatus() != Status.RESTORING;
  }

  private CompletableFuture<Response> finishRound(int omittedCount) {
    int unansweredCount = omittedCount + refusalsByPartition.size();
    // An empty position means a snapshot, so a start at the current one needs every partition.
    if (unansweredCount == partitions.size() || (start == Start.CURRENT && unansweredCount > 0)) {
      throw refusalsByPartition.values().stream()
          .findFirst()
          .orElseGet(() -> new RefusedException(Status.DEADLINE_EXCEEDED));
    }
    if (hasAdvanced || !eventTexts.isEmpty() || System.nanoTime() - waitEndNanos >= 0) {
      return completedFuture(createResponse());
    }
    return completedFuture(this)
        .thenComposeAsync(
            FeedPoll::pollChanges,
            delayedExecutor(ChangeFeed.POLL_INTERVAL.toNanos(), NANOSECONDS, request.worker()));
  }

  private Response createResponse() {
    boolean isCurrent = currentPageCount == partitions.size();
    return Response.ofJson(
        Json.writeObjectWithArray(
            "events",
            eventTexts,
            generator -> {
              generator.writeStringField("position", new FeedPosition(positions).encode());
              generator.writeBooleanField("current", isCurrent);
              if (isCurrent && watermarkMillis != 0) {
                generator.writeStringField(
                    "watermark", Instant.ofEpochMilli(watermarkMillis).toString());
              }
              generator.writeObjectField("unavailable_partitions", refusalsByPartition.keySet());
            }));
  }
}
