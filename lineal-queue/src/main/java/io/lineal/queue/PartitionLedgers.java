package io.lineal.queue;

import com.google.common.primitives.Ints;
import io.lineal.core.spi.LogTrimmedException;
import io.lineal.encryption.Decryptor;
import io.lineal.encryption.Keyring;
import io.lineal.encryption.MasterKey;
import io.lineal.encryption.MissingKeyException;
import io.lineal.queue.MetadataStore.Value;
import io.lineal.queue.journal.EntryAddress;
import io.lineal.queue.journal.LedgerIds;
import io.lineal.queue.ledger.StoredEntry;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The ledgers of one partition log, and their chain. Opening, reading and trimming block. */
final class PartitionLedgers {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Leaves 27 bits of a tail for the epoch. At 2,000 entries/s, 36 bits last a year. */
  private static final int TAIL_ENTRY_BITS = 36;

  private record StoredChain(LedgerChain chain, int version) {}

  private record Assignment(QueueMembership membership, Ensemble ensemble, int logCount) {}

  private final MetadataStore metadata;
  private final LoopClient client;
  private final Supplier<QueueMembership> membership;
  private final CommittedPositions committedPositions;
  private final int partition;
  private final Keyring keyring;

  private final String path;
  private final MajorityCache assignedMajority;
  private volatile @Nullable Assignment assignment;

  PartitionLedgers(
      MetadataStore metadata,
      LoopClient client,
      Supplier<QueueMembership> membership,
      CommittedPositions committedPositions,
      SiteRecord site,
      int partition,
      Keyring keyring) {
    this.keyring = keyring;
    this.membership = membership;
    this.metadata = metadata;
    this.client = client;
    assignedMajority = new MajorityCache(client);
    this.committedPositions = committedPositions;
    this.partition = partition;

    path = site.getLogsPath() + "/" + partition;
  }

  /** F1: recovers the last ledger, then claims the next epoch with one compare-and-set. */
  LedgerChain openNextEpoch(long firstNeededPosition)
      throws IOException, LogTrimmedException, QueueMismatchException {
    Deadline deadline = new Deadline("opening the log of partition " + partition, TIMEOUT);
    long token = RANDOM.nextLong();
    // Read before the chain, so that it cannot be a position of a later epoch.
    long knownPosition =
        Math.max(
            firstNeededPosition == Long.MAX_VALUE ? 0 : firstNeededPosition - 1,
            committedPositions.getPosition(partition));
    StoredChain stored = readChain(deadline);
    long previousEpoch = stored.chain().getEpoch();
    LedgerChain chain = stored.chain();
    while (chain.openToken() != token) {
      if (chain.getEpoch() != previousEpoch) {
        throw new IOException("another writer opened the log of partition " + partition + " first");
      }
      if (Math.max(1, firstNeededPosition) < chain.firstPosition()) {
        throw new LogTrimmedException(firstNeededPosition, chain.firstPosition());
      }
      checkMasterKeys(chain);
      checkNextEpochIsUnused(chain, deadline);
      chain =
          chain
              .withNextEpoch(
                  recoverLastLedger(chain, deadline),
                  token,
                  getAssignedEnsemble(),
                  keyring.getActiveKeyId())
              .recordKeyTrim(chain, System.currentTimeMillis());
      checkRecoveredEnd(chain, knownPosition);
      if (!metadata.compareAndSet(path, stored.version(), chain.encode(), deadline)) {
        stored = readChain(deadline);
        chain = stored.chain();
      }
    }
    return chain;
  }

  /**
   * Throws if the queue nodes know a later epoch than {@code chain}. A chain that ZooKeeper has
   * rolled back would otherwise give a ledger a second writer, which overwrites committed entries.
   */
  private void checkNextEpochIsUnused(LedgerChain chain, Deadline deadline) throws IOException {
    Ensemble ensemble = chain.getEpoch() == 0 ? getAssignedEnsemble() : chain.ensemble();
    EntryAddress tail =
        deadline.await(
            client.submit(ledgers -> ledgers.probeTail(partition, ensemble.queueNodeIds())));
    long usedEpoch = LedgerIds.getEpoch(tail.ledgerId());
    if (usedEpoch > chain.getEpoch()) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "the queue nodes have epoch %d of partition %d, but its ledger chain ends at epoch %d:"
                  + " another writer opened the log first, or ZooKeeper has lost changes",
              usedEpoch,
              partition,
              chain.getEpoch()));
    }
  }

  /** Throws unless this node can read every ledger, so that one that cannot fences no writer. */
  private void checkMasterKeys(LedgerChain chain) throws MissingKeyException {
    for (long keyId : chain.listMasterKeyIds()) {
      if (keyId != MasterKey.NO_KEY_ID) {
        var _ = keyring.getKey(keyId, LedgerEntryCodec.describeLog(partition));
      }
    }
  }

  /** Like {@link #checkMasterKeys(LedgerChain)}, for the stored chain. */
  void checkMasterKeys() throws IOException {
    checkMasterKeys(
        readChain(new Deadline("reading the chain of partition " + partition, TIMEOUT)).chain());
  }

  /** Returns the master key of the last ledger, or null if that is not encrypted. */
  @Nullable MasterKey findLastKey(LedgerChain chain) throws MissingKeyException {
    long keyId = chain.ledgers().getLast().masterKeyId();
    return keyId == MasterKey.NO_KEY_ID
        ? null
        : keyring.getKey(keyId, LedgerEntryCodec.describeLog(partition));
  }

  long getActiveKeyId() {
    return keyring.getActiveKeyId();
  }

  int getPartition() {
    return partition;
  }

  void recordCommitted(long position) {
    committedPositions.raisePosition(partition, position);
  }

  /** Returns the number of logs that share the journals of this one. */
  int countLogsOfJournals() {
    return getAssignment().logCount();
  }

  LoopClient getClient() {
    return client;
  }

  long getLastLedgerId(LedgerChain chain) {
    return LedgerIds.of(partition, chain.getEpoch());
  }

  Ensemble getAssignedEnsemble() {
    return getAssignment().ensemble();
  }

  @SuppressWarnings("ReferenceEquality") // A membership is immutable, and rarely replaced.
  private Assignment getAssignment() {
    QueueMembership current = membership.get();
    Assignment cached = assignment;
    if (cached == null || cached.membership() != current) {
      cached =
          new Assignment(
              current, current.getEnsemble(partition), current.countLogsOfGroup(partition));
      assignment = cached;
    }
    return cached;
  }

  boolean isMajorityReachable() {
    return assignedMajority.getMajority(getAssignedEnsemble()).isReachable();
  }

  /** Returns a number that grows when any writer stores or repeats an entry. Does not block. */
  CompletableFuture<Long> probeTail() {
    return client
        .submit(ledgers -> ledgers.probeTail(partition, getAssignedEnsemble().queueNodeIds()))
        .thenApply(
            last -> (LedgerIds.getEpoch(last.ledgerId()) << TAIL_ENTRY_BITS) + last.entryId() + 1);
  }

  private long recoverLastLedger(LedgerChain chain, Deadline deadline) throws IOException {
    if (chain.getEpoch() == 0) {
      return 0;
    }
    List<String> ensemble = chain.ensemble().queueNodeIds();
    return deadline.await(
        client.submit(ledgers -> ledgers.recoverLedger(getLastLedgerId(chain), ensemble)));
  }

  /**
   * Throws if {@code next} ends the log before {@code knownPosition}, which was committed. A node
   * that is down may have the entry, which the chain's compare-and-set would discard for good.
   */
  private static void checkRecoveredEnd(LedgerChain next, long knownPosition) throws IOException {
    long startPosition = next.ledgers().getLast().startPosition();
    if (startPosition <= knownPosition) {
      throw new IOException(
          "the reachable queue nodes have lost committed entries: their log ends at "
              + (startPosition - 1)
              + ", but a replica has applied "
              + knownPosition
              + ". Start the site's other queue nodes");
    }
  }

  /** Reads at least one entry, and none past {@code toPosition} or the end of its ledger. */
  List<byte[]> readEntries(LedgerChain chain, long fromPosition, long toPosition, int maxBytes)
      throws IOException {
    Deadline deadline = new Deadline("reading the log of partition " + partition, TIMEOUT);
    EntryAddress first = chain.getAddress(partition, fromPosition);
    int maxCount =
        Ints.saturatedCast(
            Math.min(toPosition, chain.getLedgerEnd(fromPosition)) - fromPosition + 1);
    // Entries compress to about half, and those past maxBytes would be transferred for nothing.
    List<StoredEntry> storedEntries =
        deadline.await(
            client.submit(
                ledgers ->
                    ledgers.readEntries(
                        first, chain.ensemble().queueNodeIds(), maxCount, maxBytes / 2)));
    List<byte[]> entries = new ArrayList<>();
    long totalBytes = 0;
    Decryptor decryptor = chain.isEncrypted(fromPosition) ? new Decryptor() : null;
    for (StoredEntry stored : storedEntries) {
      byte[] body = stored.copyBody();
      if (decryptor != null) {
        body =
            LedgerEntryCodec.decrypt(
                body, decryptor, keyring, partition, fromPosition + entries.size());
      }
      entries.add(LedgerEntryCodec.decode(body));
      totalBytes += entries.getLast().length;
      if (totalBytes >= maxBytes) {
        break;
      }
    }
    return entries;
  }

  /** Returns the trimmed chain, or nothing if {@code epoch} is no longer the last. */
  Optional<LedgerChain> trim(long epoch, long position) throws IOException, QueueMismatchException {
    Deadline deadline = new Deadline("trimming the log of partition " + partition, TIMEOUT);
    while (true) {
      StoredChain stored = readChain(deadline);
      if (stored.chain().getEpoch() != epoch) {
        return Optional.empty();
      }
      if (stored.chain().firstPosition() >= position) {
        return Optional.of(stored.chain());
      }
      LedgerChain trimmed =
          stored
              .chain()
              .withFirstPosition(position)
              .recordKeyTrim(stored.chain(), System.currentTimeMillis());
      if (metadata.compareAndSet(path, stored.version(), trimmed.encode(), deadline)) {
        return Optional.of(trimmed);
      }
    }
  }

  private StoredChain readChain(Deadline deadline) throws IOException {
    Optional<Value> value = metadata.read(path, deadline);
    return value.isEmpty()
        ? new StoredChain(LedgerChain.EMPTY, MetadataStore.ABSENT)
        : new StoredChain(LedgerChain.decode(value.get().data()), value.get().version());
  }
}
