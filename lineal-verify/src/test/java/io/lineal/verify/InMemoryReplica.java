package io.lineal.verify;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.lineal.protocol.Key;
import io.lineal.protocol.RecordDigest;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.SlotDigests;
import io.lineal.protocol.Slots;
import io.lineal.status.DigestProgress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A replica of one origin's mutations. It applies some of them after each request. */
final class InMemoryReplica implements ComparedReplica {
  private static final int PAGE_SIZE = 3;

  record Mutation(Key key, RecordDigest digest) {}

  final NavigableMap<Key, RecordDigest> records = new TreeMap<>();
  private final Queue<Mutation> backlog;
  private final String name;
  private final int site;
  boolean supportsSlotDigests;
  int scanCount;
  long cursor;
  long purgeHorizon;
  int mutationsPerRequest;
  int remainingRequestCount = Integer.MAX_VALUE;

  InMemoryReplica(String name, int site, List<Mutation> log) {
    this.name = name;
    this.site = site;
    this.backlog = new ArrayDeque<>(log);
  }

  void applyMutations(int count) {
    for (int index = 0; index < count && !backlog.isEmpty(); index++) {
      Mutation mutation = backlog.remove();
      records.put(mutation.key(), mutation.digest());
      cursor = mutation.digest().sequence();
    }
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public int getSite() {
    return site;
  }

  @Override
  public CompletableFuture<Progress> fetchProgress() {
    return answerRequest(new Progress(List.of(cursor), List.of(purgeHorizon)));
  }

  @Override
  public CompletableFuture<ScanPage> scanDigests(ScanPosition position) {
    scanCount++;
    List<ScanPage.Entry> entries =
        records.entrySet().stream()
            .filter(entry -> !position.hasPassed(entry.getKey()))
            .limit(PAGE_SIZE)
            .map(entry -> new ScanPage.Entry(entry.getKey(), entry.getValue().encode()))
            .toList();
    return answerRequest(
        new ScanPage(
            entries, entries.isEmpty() ? null : ScanPosition.after(entries.getLast().key())));
  }

  @Override
  public CompletableFuture<RecordDigest> fetchDigest(Key key) {
    return answerRequest(records.getOrDefault(key, RecordDigest.ABSENT));
  }

  @Override
  public CompletableFuture<DigestProgress> continueSlotDigests(
      String id, String prefix, int maxKeyCount) {
    if (!supportsSlotDigests) {
      return failedFuture(new IllegalArgumentException("unknown command"));
    }
    SlotDigests digests = SlotDigests.createEmpty(0, Slots.COUNT);
    records.forEach((key, digest) -> digests.addRecord(key, digest.encode(), new byte[0]));
    return answerRequest(new DigestProgress(records.size(), 0, digests));
  }

  private <T> CompletableFuture<T> answerRequest(T result) {
    applyMutations(mutationsPerRequest);
    return remainingRequestCount-- > 0
        ? completedFuture(result)
        : failedFuture(new IllegalStateException("the node is down"));
  }
}
