package io.lineal.queue;

import io.lineal.core.spi.LogTrimmedException;
import io.lineal.core.spi.PartitionLog;
import io.lineal.core.spi.QueueSpace;
import io.lineal.encryption.Encryptor;
import io.lineal.encryption.MasterKey;
import io.lineal.encryption.MissingKeyException;
import io.lineal.queue.ledger.FenceCheck;
import io.lineal.queue.ledger.LedgerClient;
import io.lineal.queue.ledger.QuorumWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One epoch of a partition log: maps positions to the entries of its ledger, and trims. Appends do
 * not involve ZooKeeper. Confined to the owner thread.
 */
final class LedgerWriter implements PartitionLog.Writer {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerWriter.class);
  private static final Duration TRIM_RETRY_DELAY = Duration.ofSeconds(2);

  private final PartitionLedgers ledgers;
  private final OwnerThread owner;
  private final MajorityCache majority;
  private final long recoveredPosition;
  private LedgerChain chain;
  private final @Nullable MasterKey masterKey;
  private @Nullable Encryptor encryptor;
  private long appendedPosition;

  /** Confined to the loop of the client, which need not be the owner thread. */
  private @Nullable QuorumWriter quorumWriter;

  /** Confined like {@link #quorumWriter}. Its connections are opened by the first check. */
  private @Nullable FenceCheck fenceCheck;

  private PartitionLog.@Nullable Listener listener;
  private long committedPosition;
  private boolean failed;
  private boolean closed;

  /** A recovery may have to read the entries from this position. */
  private long maxTrimPosition;

  private long requestedTrimPosition;
  private boolean trimming;

  /** Creates the writer of the last ledger of {@code chain}. */
  LedgerWriter(PartitionLedgers ledgers, LedgerChain chain, OwnerThread owner)
      throws MissingKeyException {
    this.ledgers = ledgers;
    this.chain = chain;
    this.owner = owner;
    majority = new MajorityCache(ledgers.getClient());
    recoveredPosition = chain.ledgers().getLast().startPosition() - 1;
    committedPosition = recoveredPosition;
    appendedPosition = recoveredPosition;
    masterKey = ledgers.findLastKey(chain);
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
    return ledgers.getAssignedEnsemble().supersedes(chain.ensemble())
        || ledgers.getActiveKeyId() != MasterKey.getIdOf(masterKey);
  }

  @Override
  public QueueSpace getSpace() {
    return majority.getMajority(chain.ensemble()).space();
  }

  @Override
  public long getCapacityBytes() {
    return majority.getMajority(chain.ensemble()).capacityBytes() / ledgers.countLogsOfJournals();
  }

  @Override
  public void setListener(PartitionLog.Listener listener) {
    this.listener = listener;
    long ledgerId = ledgers.getLastLedgerId(chain);
    List<String> ensemble = chain.ensemble().queueNodeIds();
    QuorumWriter.Listener relay =
        new QuorumWriter.Listener() {
          @Override
          public void onCommitted(long entryId, long recoveryEntryId) {
            owner.execute(new CommitReport(LedgerWriter.this, entryId, recoveryEntryId));
          }

          @Override
          public void onFailed(IOException cause) {
            owner.execute(() -> reportFailure(listener, cause));
          }
        };
    ledgers
        .getClient()
        .dispatch(client -> quorumWriter = client.createWriter(ledgerId, ensemble, relay));
  }

  @Override
  public void append(byte[] entry) {
    appendBody(entry, LedgerEntryCodec.encode(entry));
  }

  @Override
  public void appendPacked(byte[] entry, byte[] packedEntry) {
    appendBody(entry, LedgerEntryCodec.encodePacked(entry.length, packedEntry));
  }

  private void appendBody(byte[] entry, ByteBuffer body) {
    if (entry.length > PartitionLog.MAX_ENTRY_BYTES) {
      throw new IllegalArgumentException(
          "an entry of " + entry.length + " bytes exceeds " + PartitionLog.MAX_ENTRY_BYTES);
    }
    if (failed || closed) {
      return;
    }
    appendedPosition++;
    ledgers
        .getClient()
        .dispatch(new AppendCall(this, masterKey == null ? body : encryptBody(body, masterKey)));
  }

  private ByteBuffer encryptBody(ByteBuffer body, MasterKey key) {
    if (encryptor == null || encryptor.isExhausted()) {
      encryptor = new Encryptor(key);
    }
    return ByteBuffer.wrap(
        LedgerEntryCodec.encrypt(body, encryptor, ledgers.getPartition(), appendedPosition));
  }

  @Override
  public void confirmEpoch(Runnable onConfirmed) {
    List<String> ensemble = chain.ensemble().queueNodeIds();
    var _ =
        ledgers
            .getClient()
            .submit(
                client -> client.repeatLastEntry(Objects.requireNonNull(quorumWriter), ensemble))
            .whenComplete(
                (_, failure) -> owner.execute(() -> reportConfirmation(onConfirmed, failure)));
  }

  @Override
  public void checkFence(Runnable onNotFenced) {
    if (failed || closed) {
      return;
    }
    ledgers.getClient().dispatch(new FenceCheckCall(chain, onNotFenced));
  }

  /**
   * Goes to the client's loop, and after its votes back to the owner. It is one object, because a
   * capturing lambda costs a call into the VM (journal/capturing-lambdas.md).
   */
  private final class FenceCheckCall implements Consumer<LedgerClient>, Runnable {
    private final LedgerChain chainAtCall;
    private final Runnable onNotFenced;
    private boolean hasVotes;

    FenceCheckCall(LedgerChain chainAtCall, Runnable onNotFenced) {
      this.chainAtCall = chainAtCall;
      this.onNotFenced = onNotFenced;
    }

    @Override
    public void accept(LedgerClient client) {
      getFenceCheck(chainAtCall).addWaiter(this);
    }

    @Override
    public void run() {
      if (hasVotes) {
        reportConfirmation(onNotFenced, null);
      } else {
        hasVotes = true;
        owner.execute(this);
      }
    }
  }

  private record CommitReport(LedgerWriter writer, long entryId, long recoveryEntryId)
      implements Runnable {
    @Override
    public void run() {
      writer.reportCommit(Objects.requireNonNull(writer.listener), entryId, recoveryEntryId);
    }
  }

  private record AppendCall(LedgerWriter writer, ByteBuffer body)
      implements Consumer<LedgerClient> {
    @Override
    public void accept(LedgerClient client) {
      Objects.requireNonNull(writer.quorumWriter).append(body);
    }
  }

  private FenceCheck getFenceCheck(LedgerChain chainAtCall) {
    if (fenceCheck == null) {
      Consumer<IOException> onFailure =
          cause -> owner.execute(() -> reportFailure(Objects.requireNonNull(listener), cause));
      fenceCheck =
          ledgers
              .getClient()
              .getFenceChecker()
              .createCheck(
                  ledgers.getLastLedgerId(chainAtCall),
                  chainAtCall.ensemble().queueNodeIds(),
                  onFailure);
    }
    return fenceCheck;
  }

  private void reportConfirmation(Runnable onConfirmed, @Nullable Throwable failure) {
    if (failure != null) {
      reportFailure(
          Objects.requireNonNull(listener),
          new IOException("cannot confirm the epoch: " + failure.getMessage(), failure));
    } else if (!failed && !closed) {
      onConfirmed.run();
    }
  }

  private void reportCommit(PartitionLog.Listener listener, long entryId, long recoveryEntryId) {
    if (!failed && !closed) {
      committedPosition = recoveredPosition + 1 + entryId;
      maxTrimPosition = recoveredPosition + 1 + recoveryEntryId;
      ledgers.recordCommitted(committedPosition);
      listener.onCommitted(committedPosition);
    }
  }

  private void reportFailure(PartitionLog.Listener listener, IOException cause) {
    if (!failed && !closed) {
      failed = true;
      listener.onFailed(cause);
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
    owner.schedule(TRIM_RETRY_DELAY.toNanos(), this::resumeTrimming);
  }

  private void resumeTrimming() {
    trimming = false;
    trim(requestedTrimPosition);
  }

  @Override
  public void close() {
    closed = true;
    ledgers
        .getClient()
        .dispatch(
            _ -> {
              if (quorumWriter != null) {
                quorumWriter.close();
              }
              if (fenceCheck != null) {
                fenceCheck.close();
              }
            });
  }
}
