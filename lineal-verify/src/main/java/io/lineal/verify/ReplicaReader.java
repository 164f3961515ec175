package io.lineal.verify;

import io.lineal.client.LinealException;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordDigest;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import java.util.ArrayDeque;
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
  private final Replica replica;
  private final Queue<ScanPage.Entry> entries = new ArrayDeque<>();
  private List<Long> cursor = List.of();
  private @Nullable CompletableFuture<ScanPage> nextPage;
  private @Nullable String failure;

  /** The cursor is read before any page, so every page includes what it covers. */
  ReplicaReader(Replica replica, int firstSlot) {
    this.replica = replica;
    waitForResult(replica.fetchCursor())
        .ifPresent(
            value -> {
              cursor = value;
              nextPage = replica.scanDigests(ScanPosition.atSlot(firstSlot));
            });
  }

  Replica getReplica() {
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
  Optional<Copy> takeCopy(Key key) {
    RecordDigest digest =
        key.equals(peekKey())
            ? RecordDigest.decode(entries.remove().record())
            : RecordDigest.ABSENT;
    return failure == null ? Optional.of(createCopy(digest)) : Optional.empty();
  }

  /** Starts to read {@code key} again. The supplier waits for the result. */
  Supplier<Optional<Copy>> fetchCopy(Key key) {
    if (failure != null) {
      return Optional::empty;
    }
    CompletableFuture<RecordDigest> request = replica.fetchDigest(key);
    return () -> waitForResult(request).map(this::createCopy);
  }

  private void addPage(ScanPage page) {
    ScanPosition next = page.next();
    nextPage = next == null ? null : replica.scanDigests(next);
    entries.addAll(page.entries());
  }

  private <T> Optional<T> waitForResult(CompletableFuture<T> request) {
    try {
      return Optional.of(request.join());
    } catch (CompletionException e) {
      failure = String.valueOf(LinealException.unwrap(e).getMessage());
      return Optional.empty();
    }
  }

  /** An origin beyond the cursor is either damage, or a site that was added after it was read. */
  private Copy createCopy(RecordDigest digest) {
    if (digest.origin() >= cursor.size()) {
      int siteCount = waitForResult(replica.fetchCursor()).map(List::size).orElse(0);
      cursor =
          Stream.concat(cursor.stream(), Stream.generate(() -> 0L))
              .limit(Math.max(siteCount, cursor.size()))
              .toList();
    }
    return new Copy(replica, cursor, digest);
  }
}
