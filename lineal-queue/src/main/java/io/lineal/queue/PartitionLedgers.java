package io.lineal.queue;

import io.lineal.core.spi.LogTrimmedException;
import io.lineal.queue.MetadataStore.Value;
import io.lineal.queue.journal.LedgerIds;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.bookkeeper.client.api.WriteAdvHandle;

/** The blocking operations on one partition log: open, read and trim. */
final class PartitionLedgers {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final SecureRandom RANDOM = new SecureRandom();

  /** A new epoch: the chain that ends with its ledger, and that ledger. */
  record Epoch(LedgerChain chain, WriteAdvHandle ledger) {}

  private record StoredChain(LedgerChain chain, int version) {}

  private final MetadataStore metadata;
  private final LedgerClient ledgers;
  private final Supplier<QueueMembership> membership;
  private final int partition;
  private final String path;
  private final byte[] password;

  PartitionLedgers(
      MetadataStore metadata,
      LedgerClient ledgers,
      Supplier<QueueMembership> membership,
      SiteRecord site,
      int partition) {
    this.membership = membership;
    this.metadata = metadata;
    this.ledgers = ledgers;
    this.partition = partition;
    path = site.getLogsPath() + "/" + partition;
    password = site.getLedgerPassword();
  }

  /** F1: recovers the last ledger, then claims the next epoch with one compare-and-set. */
  Epoch openNextEpoch(long firstNeededPosition)
      throws IOException, LogTrimmedException, QueueMismatchException {
    Deadline deadline = new Deadline("opening the log of partition " + partition, TIMEOUT);
    long token = RANDOM.nextLong();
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
      chain = chain.withNextEpoch(recoverLastLedger(chain, deadline), token, getAssignedEnsemble());
      if (!metadata.compareAndSet(path, stored.version(), chain.encode(), deadline)) {
        stored = readChain(deadline);
        chain = stored.chain();
      }
    }
    long ledgerId = LedgerIds.of(partition, chain.getEpoch());
    return new Epoch(chain, ledgers.createLedger(ledgerId, chain.ensemble(), password, deadline));
  }

  Ensemble getAssignedEnsemble() {
    return membership.get().getEnsemble(partition);
  }

  private long recoverLastLedger(LedgerChain chain, Deadline deadline) throws IOException {
    long epoch = chain.getEpoch();
    return epoch == 0
        ? 0
        : ledgers.recoverLedger(
            LedgerIds.of(partition, epoch), chain.ensemble(), password, deadline);
  }

  /** Reads at least one entry, and none past {@code toPosition} or the end of its ledger. */
  List<byte[]> readEntries(LedgerChain chain, long fromPosition, long toPosition, int maxBytes)
      throws IOException {
    Deadline deadline = new Deadline("reading the log of partition " + partition, TIMEOUT);
    long maxCount = Math.min(toPosition, chain.getLedgerEnd(fromPosition)) - fromPosition + 1;
    return ledgers.readEntries(
        chain.getAddress(partition, fromPosition),
        chain.ensemble(),
        maxCount,
        maxBytes,
        password,
        deadline);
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
      LedgerChain trimmed = stored.chain().withFirstPosition(position);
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
