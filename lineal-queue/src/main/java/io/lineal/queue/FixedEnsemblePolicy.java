package io.lineal.queue;

import io.netty.util.HashedWheelTimer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.bookkeeper.client.BKException.BKNotEnoughBookiesException;
import org.apache.bookkeeper.client.BookiesHealthInfo;
import org.apache.bookkeeper.client.DistributionSchedule.WriteSet;
import org.apache.bookkeeper.client.EnsemblePlacementPolicy;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.feature.FeatureProvider;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.net.DNSToSwitchMapping;
import org.apache.bookkeeper.proto.BookieAddressResolver;
import org.apache.bookkeeper.stats.StatsLogger;

/**
 * Q1: puts a ledger on the ensemble of its {@link LedgerChain}, and never replaces a bookie. This
 * class is public only because BookKeeper instantiates it by reflection.
 */
public final class FixedEnsemblePolicy implements EnsemblePlacementPolicy {
  @Override
  public PlacementResult<List<BookieId>> newEnsemble(
      int ensembleSize,
      int writeQuorumSize,
      int ackQuorumSize,
      Map<String, byte[]> customMetadata,
      Set<BookieId> excludedBookies) {
    return PlacementResult.of(
        FixedEnsembleDriver.getBoundBookies(), PlacementPolicyAdherence.MEETS_STRICT);
  }

  /**
   * BookKeeper calls this when an add, of a writer or of a recovery, can no longer reach a
   * majority. The next recovery would neither fence nor read a replacement, so the add must fail.
   */
  @Override
  public PlacementResult<BookieId> replaceBookie(
      int ensembleSize,
      int writeQuorumSize,
      int ackQuorumSize,
      Map<String, byte[]> customMetadata,
      List<BookieId> ensemble,
      BookieId failedBookie,
      Set<BookieId> excludedBookies)
      throws BKNotEnoughBookiesException {
    throw new BKNotEnoughBookiesException();
  }

  @Override
  public EnsemblePlacementPolicy initialize(
      ClientConfiguration configuration,
      Optional<DNSToSwitchMapping> dnsResolver,
      HashedWheelTimer timer,
      FeatureProvider features,
      StatsLogger statsLogger,
      BookieAddressResolver addressResolver) {
    return this;
  }

  @Override
  public void uninitalize() {}

  @Override
  public Set<BookieId> onClusterChanged(Set<BookieId> writable, Set<BookieId> readOnly) {
    return Set.of();
  }

  @Override
  public void registerSlowBookie(BookieId bookie, long entryId) {}

  @Override
  public WriteSet reorderReadSequence(
      List<BookieId> ensemble, BookiesHealthInfo health, WriteSet writeSet) {
    return writeSet;
  }

  @Override
  public WriteSet reorderReadLACSequence(
      List<BookieId> ensemble, BookiesHealthInfo health, WriteSet writeSet) {
    return writeSet;
  }
}
