package io.lineal.verify;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lineal.client.Admin;
import io.lineal.client.LinealException;
import io.lineal.client.RecordPage;
import io.lineal.client.RefusedException;
import io.lineal.client.VersionedRecord;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordDigest;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Slots;
import io.lineal.protocol.Status;
import io.lineal.status.DigestProgress;
import io.lineal.status.NodeStatus;
import io.lineal.status.StatusJson;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One storage node's replica of one partition, reached through a client of its site. */
public record NodeReplica(Admin admin, int node, int partition) implements ComparedReplica {
  private static final int MAX_ATTEMPT_COUNT = 10;
  private static final long RETRY_DELAY_MILLIS = 500;

  /** Returns the replicas of {@code partition} at {@code sites}, readable or not. */
  public static List<NodeReplica> listReplicas(List<Admin> sites, int partition) {
    return sites.stream()
        .flatMap(
            site ->
                site.getReplicas(partition).stream()
                    .map(node -> new NodeReplica(site, node, partition)))
        .toList();
  }

  @Override
  public String getName() {
    return admin.getNodeName(node);
  }

  @Override
  public int getSite() {
    return admin.getTopology().site();
  }

  /** Returns what the site last announced. */
  public boolean isReadable() {
    return admin.getTopology().partitions().get(partition).replicas().stream()
        .anyMatch(replica -> replica.node() == node && replica.readable());
  }

  @Override
  public CompletableFuture<Progress> fetchProgress() {
    return sendWithRetries(
        () -> admin.getNodeStatusAsync(node).thenApplyAsync(this::parseProgress));
  }

  @Override
  public CompletableFuture<ScanPage> scanDigests(ScanPosition position) {
    return sendWithRetries(() -> admin.scanDigestsAsync(node, position));
  }

  @Override
  public CompletableFuture<RecordDigest> fetchDigest(Key key) {
    return sendWithRetries(() -> admin.getFromNodeAsync(node, key))
        .thenCompose(
            record ->
                RecordFormat.isExpiredReply(record.getEncoding())
                    ? scanForDigest(key, ScanPosition.atSlot(key.getSlot()))
                    : CompletableFuture.completedFuture(RecordDigest.of(record.getEncoding())));
  }

  /** Finds the digest of {@code key} by a scan, because a read hides an expired record. */
  private CompletableFuture<RecordDigest> scanForDigest(Key key, ScanPosition position) {
    return scanDigests(position)
        .thenCompose(
            page -> {
              for (ScanPage.Entry entry : page.entries()) {
                if (entry.key().equals(key)) {
                  return CompletableFuture.completedFuture(RecordDigest.decode(entry.record()));
                }
              }
              ScanPosition next = page.next();
              return next == null || next.slot() > key.getSlot()
                  ? CompletableFuture.completedFuture(RecordDigest.ABSENT)
                  : scanForDigest(key, next);
            });
  }

  @Override
  public CompletableFuture<DigestProgress> continueSlotDigests(
      String id, String prefix, int maxKeyCount) {
    List<String> words =
        List.of(
            DigestProgress.COMMAND,
            Integer.toString(partition),
            id,
            prefix,
            Integer.toString(maxKeyCount));
    return sendWithRetries(() -> admin.runCommandAsync(node, words))
        .thenApplyAsync(NodeReplica::parseDigestProgress);
  }

  /** Passes every record, tombstones included, to {@code consumer} on the calling thread. */
  public void scanRecords(Consumer<VersionedRecord> consumer) {
    BitSet slots = new BitSet();
    slots.set(0, Slots.COUNT);
    scanRecords(slots, consumer);
  }

  /** Passes the records of {@code slots}, tombstones included, on the calling thread. */
  public void scanRecords(BitSet slots, Consumer<VersionedRecord> consumer) {
    int partitionCount = admin.getPartitionCount();
    BitSet ownSlots = slots.get(0, Slots.getFirstSlot(partition + 1, partitionCount));
    ScanPosition position =
        skipToSlots(ScanPosition.atSlot(Slots.getFirstSlot(partition, partitionCount)), ownSlots);
    CompletableFuture<RecordPage> nextPage = position == null ? null : fetchPage(position);
    while (nextPage != null) {
      RecordPage page = nextPage.join();
      position = skipToSlots(page.next(), ownSlots);
      nextPage = position == null ? null : fetchPage(position);
      page.records().stream()
          .filter(record -> slots.get(record.getKey().getSlot()))
          .forEach(consumer);
    }
  }

  /** Returns the first position from {@code position} on that is in {@code slots}, or null. */
  static @Nullable ScanPosition skipToSlots(@Nullable ScanPosition position, BitSet slots) {
    if (position == null || slots.get(position.slot())) {
      return position;
    }
    int slot = slots.nextSetBit(position.slot());
    return slot < 0 ? null : ScanPosition.atSlot(slot);
  }

  private static DigestProgress parseDigestProgress(String json) {
    try {
      return StatusJson.parse(json, DigestProgress.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns true if repeating the request cannot help. */
  public static boolean isPermanent(Throwable failure) {
    return LinealException.unwrap(failure) instanceof RefusedException refusal
        && (refusal.getStatus() == Status.INVALID || refusal.getStatus() == Status.FORBIDDEN);
  }

  /** The server limits a page's bytes. A limit on its records would only discard some of them. */
  private CompletableFuture<RecordPage> fetchPage(ScanPosition position) {
    return sendWithRetries(() -> admin.scanNodeAsync(node, position, Integer.MAX_VALUE));
  }

  private Progress parseProgress(String json) {
    try {
      return NodeStatus.parseJson(json)
          .streamReplicas()
          .filter(replica -> replica.partition() == partition && replica.readable())
          .findAny()
          .map(replica -> new Progress(replica.cursor(), replica.purgeHorizon()))
          .orElseThrow(() -> new IllegalStateException("the replica is not readable"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private <T> CompletableFuture<T> repeatAfterDelay(
      Supplier<CompletableFuture<T>> request, Throwable failure) {
    return CompletableFuture.supplyAsync(
            this::isReadable, CompletableFuture.delayedExecutor(RETRY_DELAY_MILLIS, MILLISECONDS))
        .thenCompose(
            readable -> readable ? request.get() : CompletableFuture.failedFuture(failure));
  }

  private <T> CompletableFuture<T> sendWithRetries(Supplier<CompletableFuture<T>> request) {
    CompletableFuture<T> result = request.get();
    for (int attempt = 1; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      result =
          result.exceptionallyCompose(
              failure ->
                  isPermanent(failure)
                      ? CompletableFuture.failedFuture(failure)
                      : repeatAfterDelay(request, failure));
    }
    return result;
  }
}
