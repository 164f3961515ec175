package io.lineal.queue;

import io.lineal.queue.journal.EntryAddress;
import io.lineal.queue.journal.LedgerStore;
import io.lineal.security.NodeTls;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.api.DigestType;
import org.apache.bookkeeper.client.api.LedgerEntries;
import org.apache.bookkeeper.client.api.LedgerEntry;
import org.apache.bookkeeper.client.api.ReadHandle;
import org.apache.bookkeeper.client.api.WriteAdvHandle;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.jspecify.annotations.Nullable;

/**
 * BookKeeper's client, configured for a fixed ensemble. Methods block. Handles have no state
 * outside this process (see {@link FixedEnsembleDriver}), so they need no closing.
 */
final class LedgerClient implements AutoCloseable {
  /** The largest frame of BookKeeper's protocol, in either direction. */
  static final int MAX_FRAME_BYTES = LedgerStore.MAX_PAYLOAD_BYTES + 4096;

  /**
   * The entries after which a ledger is replaced. BookKeeper casts an entry ID to an int to select
   * its bookies, so it can neither write nor recover the IDs from 2^31 - 4.
   */
  static final long MAX_ENTRY_COUNT = 1L << 30;

  private static final int MAX_READ_ENTRY_COUNT = 4096;
  private static final int REQUEST_TIMEOUT_SECONDS = 3;

  private final BookieClientLoop loop = new BookieClientLoop();
  private final BookKeeper bookKeeper;

  LedgerClient(@Nullable NodeTls tls) throws IOException {
    try {
      bookKeeper = BookKeeper.forConfig(createConfiguration(tls)).eventLoopGroup(loop).build();
    } catch (BKException | InterruptedException e) {
      var _ = loop.shutdownGracefully();
      throw new IOException("cannot start the BookKeeper client", e);
    }
  }

  private static ClientConfiguration createConfiguration(@Nullable NodeTls tls) {
    ClientConfiguration configuration = new ClientConfiguration();
    FixedEnsembleDriver.configure(configuration);
    // The V2 protocol costs less CPU than V3, and only it has batch reads.
    configuration.setUseV2WireProtocol(true);
    configuration.setNettyMaxFrameSizeBytes(MAX_FRAME_BYTES);
    configuration.setNumWorkerThreads(1);
    configuration.setThrottleValue(0);
    // An append succeeds with a majority, instead of asking for a replacement bookie.
    configuration.setDelayEnsembleChange(true);
    // A bookie with a full send buffer is skipped, which bounds memory; repair fills it in later.
    // The limit is above what the logs of one storage node keep uncommitted.
    configuration.setWaitTimeoutOnBackpressureMillis(0);
    configuration.setClientWriteBufferHighWaterMark(64 << 20);
    configuration.setClientWriteBufferLowWaterMark(48 << 20);
    configuration.setAddEntryTimeout(REQUEST_TIMEOUT_SECONDS);
    configuration.setReadEntryTimeout(REQUEST_TIMEOUT_SECONDS);
    configuration.setTimeoutMonitorIntervalSec(1);
    configuration.setClientConnectTimeoutMillis(1000);
    // With a larger batch, a bookie that returns one entry suppresses the speculative reads of the
    // others, and recovery then waits for a frozen bookie.
    configuration.setRecoveryReadBatchSize(1);
    configuration.setFirstSpeculativeReadTimeout(15);
    configuration.setMaxSpeculativeReadTimeout(15);
    if (tls != null) {
      BookKeeperTls.configureClient(configuration, tls);
    }
    return configuration;
  }

  WriteAdvHandle createLedger(long ledgerId, Ensemble ensemble, byte[] password, Deadline deadline)
      throws IOException {
    int size = ensemble.bookieIds().size();
    var operation =
        bookKeeper
            .newCreateLedgerOp()
            .withEnsembleSize(size)
            .withWriteQuorumSize(size)
            .withAckQuorumSize(Quorums.getMajority(size))
            .withDigestType(DigestType.CRC32C)
            .withPassword(password)
            .makeAdv()
            .withLedgerId(ledgerId);
    return deadline.await(
        ScopedValue.where(FixedEnsembleDriver.ENSEMBLE, ensemble).call(operation::execute));
  }

  /** Fences a ledger and stores its tail on a majority. Returns the number of its entries. */
  long recoverLedger(long ledgerId, Ensemble ensemble, byte[] password, Deadline deadline)
      throws IOException {
    return openLedger(ledgerId, ensemble, password, true, deadline).getLastAddConfirmed() + 1;
  }

  /** Reads at least one entry from {@code first}. The caller knows that they are committed. */
  List<byte[]> readEntries(
      EntryAddress first,
      Ensemble ensemble,
      long maxCount,
      int maxBytes,
      byte[] password,
      Deadline deadline)
      throws IOException {
    ReadHandle ledger = openLedger(first.ledgerId(), ensemble, password, false, deadline);
    int count = (int) Math.min(maxCount, MAX_READ_ENTRY_COUNT);
    // Entries compress to about half, and those past maxBytes would be transferred for nothing.
    int size = Math.clamp(maxBytes / 2, 1, LedgerStore.MAX_PAYLOAD_BYTES / 2);
    List<byte[]> entries = new ArrayList<>();
    try (LedgerEntries batch =
        awaitBatch(ledger.batchReadUnconfirmedAsync(first.entryId(), count, size), deadline)) {
      long totalBytes = 0;
      for (LedgerEntry stored : batch) {
        byte[] entry = EntryCodec.decode(stored.getEntryBytes());
        entries.add(entry);
        // The bookie applied the limit to the compressed size.
        totalBytes += entry.length;
        if (totalBytes >= maxBytes) {
          break;
        }
      }
    }
    return entries;
  }

  /** Releases a batch that arrives after {@code deadline}. */
  private static LedgerEntries awaitBatch(CompletableFuture<LedgerEntries> batch, Deadline deadline)
      throws IOException {
    try {
      return deadline.await(batch);
    } catch (IOException e) {
      var _ = batch.thenAccept(LedgerEntries::close);
      throw e;
    }
  }

  private ReadHandle openLedger(
      long ledgerId, Ensemble ensemble, byte[] password, boolean recover, Deadline deadline)
      throws IOException {
    var operation =
        bookKeeper
            .newOpenLedgerOp()
            .withLedgerId(ledgerId)
            .withDigestType(DigestType.CRC32C)
            .withPassword(password)
            .withRecovery(recover);
    return deadline.await(
        ScopedValue.where(FixedEnsembleDriver.ENSEMBLE, ensemble).call(operation::execute));
  }

  @Override
  public void close() {
    try {
      bookKeeper.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (BKException e) {
      throw new IllegalStateException("cannot close the BookKeeper client", e);
    } finally {
      var _ = loop.shutdownGracefully();
    }
  }
}
