package io.lineal.verify;

import io.lineal.client.LinealException;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordDigest;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads one replica's digests in key order, a page ahead. After a failure it yields no copies. */
final class ReplicaReader {
  private final ComparedReplica replica;
  private final Queue<ScanPage.Entry> entries = new ArrayDeque<>();
  private List<Long> cursor = List.of();
  private BitSet slots = new BitSet();
  private int siteCount;
  private List<Long> purgeHorizon = List.of();

  /** False if a digest has arrived since {@link #purgeHorizon} was read. */
  private boolean isHorizonCurrent;

  private @Nullable CompletableFuture<ScanPage> nextPage;
  private @Nullable String failure;

  /** The cursor is read before any page, so every page includes what it covers. */
  ReplicaReader(ComparedReplica replica) {
    this.replica = replica;
    waitForResult(replica.fetchProgress())
        .ifPresent(
            progress -> {
              cursor = progress.cursor();
              siteCount = cursor.size();
            });
  }

  /** Starts to read the keys of {@code selectedSlots}, which are all in the replica's partition. */
  void startScan(BitSet selectedSlots) {
    slots = selectedSlots;
    fetchPage(failure == null ? ScanPosition.atSlot(0) : null);
  }

  ComparedReplica getReplica() {
    return replica;
  }

  @Nullable String getFailure() {
    return failure;
  }

  /** Returns the next key, or null at the end. */
  @Nullable Key peekKey() {
    while (failure == null && entries.isEmpty() && nextPage != null) {
      waitForResult(nextPage).ifPresent(this::addPage);
    }
    return failure != null || entries.isEmpty() ? null : entries.element().key();
  }

  /** Returns the copy of {@code key}, which must not follow {@link #peekKey}, and passes it. */
  Optional<ReplicaDigest> takeCopy(Key key) {
    RecordDigest digest =
        key.equals(peekKey())
            ? RecordDigest.decode(entries.remove().record())
            : RecordDigest.ABSENT;
    return createReplicaDigest(digest, cursor);
  }

  /** Reads {@code keys} again. The supplier waits for a result for each of them. */
  Supplier<List<Optional<ReplicaDigest>>> fetchReplicaDigests(List<Key> keys) {
    List<Long> recheckCursor = fetchProgress().map(ComparedReplica.Progress::cursor).orElse(cursor);
    if (failure != null) {
      return () -> Collections.nCopies(keys.size(), Optional.empty());
    }
    List<CompletableFuture<RecordDigest>> requests =
        keys.stream().map(replica::fetchDigest).toList();
    return () -> {
      List<Optional<RecordDigest>> digests = requests.stream().map(this::waitForResult).toList();
      isHorizonCurrent = false;
      return digests.stream()
          .map(digest -> digest.flatMap(value -> createReplicaDigest(value, recheckCursor)))
          .toList();
    };
  }

  private void fetchPage(@Nullable ScanPosition position) {
    ScanPosition next = NodeReplica.skipToSlots(position, slots);
    nextPage = next == null ? null : replica.scanDigests(next);
  }

  private void addPage(ScanPage page) {
    fetchPage(page.next());
    page.entries().stream().filter(entry -> slots.get(entry.key().getSlot())).forEach(entries::add);
    isHorizonCurrent = false;
  }

  private <T> Optional<T> waitForResult(CompletableFuture<T> request) {
    try {
      return Optional.of(request.join());
    } catch (CompletionException e) {
      failure = String.valueOf(LinealException.unwrap(e).getMessage());
      return Optional.empty();
    }
  }

  private Optional<ComparedReplica.Progress> fetchProgress() {
    return failure == null ? waitForResult(replica.fetchProgress()) : Optional.empty();
  }

  /** An origin beyond the cursor is either damage, or a site that was added after it was read. */
  private Optional<ReplicaDigest> createReplicaDigest(
      RecordDigest digest, List<Long> earlierCursor) {
    if (digest.origin() >= siteCount || (digest.version() == 0 && !isHorizonCurrent)) {
      fetchProgress()
          .ifPresent(
              progress -> {
                siteCount = progress.cursor().size();
                purgeHorizon = progress.purgeHorizon();
                isHorizonCurrent = true;
              });
    }
    List<Long> paddedCursor =
        earlierCursor.size() >= siteCount
            ? earlierCursor
            : Stream.concat(earlierCursor.stream(), Stream.generate(() -> 0L))
                .limit(siteCount)
                .toList();
    return failure == null
        ? Optional.of(new ReplicaDigest(replica, paddedCursor, purgeHorizon, digest))
        : Optional.empty();
  }
}
