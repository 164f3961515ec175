package io.lineal.queue;

import io.lineal.core.spi.LogTrimmedException;
import io.lineal.core.spi.PartitionLog;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import org.apache.bookkeeper.client.api.WriteAdvHandle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One epoch of a partition log. Appends involve only bookies. Confined to the owner thread. */
final class LedgerWriter implements PartitionLog.Writer {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerWriter.class);
  private static final Duration APPEND_TIMEOUT = Duration.ofSeconds(2);

  /** {@code committedPosition} is the value that the writer had when it sent the entry. */
  private record PendingAppend(long sendNanos, long committedPosition) {}

  private final PartitionLedgers ledgers;
  private final OwnerThread owner;
  private final WriteAdvHandle ledger;
  private final long recoveredPosition;
  private final long maxEntryCount;
  private final Queue<PendingAppend> pendingAppends = new ArrayDeque<>();
  private LedgerChain chain;
  private PartitionLog.@Nullable Listener listener;
  private long committedPosition;
  private boolean timeoutScheduled;
  private boolean failed;
  private boolean closed;

  /**
   * Recovery reads forward from the committed position that the last stored entry carries, so
   * nothing after the position that the last committed entry carries may be trimmed.
   */
  private long maxTrimPosition;

  private long requestedTrimPosition;
  private boolean trimming;

  LedgerWriter(
      PartitionLedgers ledgers,
      PartitionLedgers.Epoch epoch,
      long maxEntryCount,
      OwnerThread owner) {
    this.ledgers = ledgers;
    this.maxEntryCount = maxEntryCount;
    this.owner = owner;
    ledger = epoch.ledger();
    chain = epoch.chain();
    recoveredPosition = chain.ledgers().getLast().startPosition() - 1;
    committedPosition = recoveredPosition;
    maxTrimPosition = recoveredPosition + 1;
  }

  @Override
  public long getEpoch() {
    return chain.getEpoch();
  }

  @Override
  public long getRecoveredPosition() {
    return recoveredPosition;
  }

  @Override
  public long getFirstPosition() {
    return chain.firstPosition();
  }

  @Override
  public boolean needsNewEpoch() {
    return committedPosition - recoveredPosition >= maxEntryCount
        || ledgers.getAssignedEnsemble().supersedes(chain.ensemble());
  }

  @Override
  public void setListener(PartitionLog.Listener newListener) {
    listener = newListener;
  }

  @Override
  public void append(byte[] entry) {
    if (entry.length > PartitionLog.MAX_ENTRY_BYTES) {
      throw new IllegalArgumentException(
          "an entry of " + entry.length + " bytes exceeds " + PartitionLog.MAX_ENTRY_BYTES);
    }
    if (failed || closed) {
      return;
    }
    long position = committedPosition + pendingAppends.size() + 1;
    pendingAppends.add(new PendingAppend(System.nanoTime(), committedPosition));
    // Not whenCompleteAsync, whose future would swallow an exception of the listener.
    var _ =
        ledger
            .writeAsync(position - recoveredPosition - 1, EntryCodec.encode(entry))
            .whenComplete((_, error) -> owner.execute(() -> onAppended(position, error)));
    if (!timeoutScheduled) {
      checkTimeout();
    }
  }

  /** BookKeeper reports success only once all earlier entries have succeeded. */
  private void onAppended(long position, @Nullable Throwable error) {
    if (error != null) {
      reportFailure(
          new IOException("the append at position " + position + " failed: " + error, error));
    } else if (!failed && !closed && position > committedPosition) {
      for (; committedPosition < position; committedPosition++) {
        maxTrimPosition = pendingAppends.remove().committedPosition() + 1;
      }
      Objects.requireNonNull(listener).onCommitted(position);
    }
  }

  private void checkTimeout() {
    PendingAppend oldest = pendingAppends.peek();
    timeoutScheduled = oldest != null;
    if (oldest == null) {
      return;
    }
    long remainingNanos = APPEND_TIMEOUT.toNanos() - (System.nanoTime() - oldest.sendNanos());
    if (remainingNanos > 0) {
      owner.schedule(remainingNanos, this::checkTimeout);
    } else {
      reportFailure(
          new IOException(
              "no majority of queue nodes stored position "
                  + (committedPosition + 1)
                  + " in "
                  + APPEND_TIMEOUT.toMillis()
                  + " ms"));
    }
  }

  private void reportFailure(Exception cause) {
    if (!failed && !closed) {
      failed = true;
      pendingAppends.clear();
      Objects.requireNonNull(listener).onFailed(cause);
    }
  }

  @Override
  public void read(
      long fromPosition,
      long toPosition,
      int maxBytes,
      Consumer<List<byte[]>> onEntries,
      Consumer<Exception> onFailure) {
    long lastPosition = Math.min(toPosition, committedPosition);
    if (fromPosition > lastPosition) {
      throw new IllegalArgumentException(
          "fromPosition " + fromPosition + " is past the last readable position " + lastPosition);
    }
    LedgerChain chainAtStart = chain;
    owner.runBlocking(
        () -> {
          if (fromPosition < chainAtStart.firstPosition()) {
            throw new LogTrimmedException(fromPosition, chainAtStart.firstPosition());
          }
          return ledgers.readEntries(chainAtStart, fromPosition, lastPosition, maxBytes);
        },
        unlessClosed(onEntries),
        unlessClosed(
            cause ->
                onFailure.accept(
                    fromPosition < getFirstPosition()
                        ? new LogTrimmedException(fromPosition, getFirstPosition())
                        : cause)));
  }

  private <T> Consumer<T> unlessClosed(Consumer<T> callback) {
    return value -> {
      if (!closed) {
        callback.accept(value);
      }
    };
  }

  @Override
  public void trim(long position) {
    requestedTrimPosition = Math.max(requestedTrimPosition, Math.min(position, maxTrimPosition));
    if (trimming || failed || closed || requestedTrimPosition <= getFirstPosition()) {
      return;
    }
    trimming = true;
    long epoch = getEpoch();
    long trimPosition = requestedTrimPosition;
    owner.runBlocking(() -> ledgers.trim(epoch, trimPosition), this::onTrimmed, this::onTrimFailed);
  }

  /** A fenced writer gets no chain, and stays in the trimming state. */
  private void onTrimmed(Optional<LedgerChain> trimmedChain) {
    if (trimmedChain.isPresent()) {
      chain = trimmedChain.get();
      resumeTrimming();
    }
  }

  private void onTrimFailed(Exception cause) {
    LOG.warn("Retrying: {}", cause.getMessage());
    owner.schedule(APPEND_TIMEOUT.toNanos(), this::resumeTrimming);
  }

  private void resumeTrimming() {
    trimming = false;
    trim(requestedTrimPosition);
  }

  @Override
  public void close() {
    closed = true;
    pendingAppends.clear();
  }
}
