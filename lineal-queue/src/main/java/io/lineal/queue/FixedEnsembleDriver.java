package io.lineal.queue;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.apache.bookkeeper.client.LedgerMetadataBuilder;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.discover.RegistrationClient;
import org.apache.bookkeeper.meta.LayoutManager;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.meta.LedgerManagerFactory;
import org.apache.bookkeeper.meta.MetadataClientDriver;
import org.apache.bookkeeper.meta.MetadataDrivers;
import org.apache.bookkeeper.meta.NullMetadataBookieDriver.NullLayoutManager;
import org.apache.bookkeeper.meta.NullMetadataBookieDriver.NullLedgerManager;
import org.apache.bookkeeper.meta.NullMetadataBookieDriver.NullLedgerManagerFactory;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.stats.StatsLogger;
import org.apache.bookkeeper.versioning.LongVersion;
import org.apache.bookkeeper.versioning.Version;
import org.apache.bookkeeper.versioning.Versioned;

/**
 * Gives BookKeeper's client its metadata without ZooKeeper. A ledger's ensemble never changes, and
 * the caller takes it from the {@link LedgerChain}. Where a ledger ends is the only other fact, and
 * the chain's compare-and-set decides that between rival recoveries.
 *
 * <p>This class is public only because BookKeeper instantiates it by reflection.
 */
public final class FixedEnsembleDriver implements MetadataClientDriver {
  /** BookKeeper asks for a ledger's metadata inside the call that creates or opens it. */
  static final ScopedValue<Ensemble> ENSEMBLE = ScopedValue.newInstance();

  private static final String SCHEME = "fixed";

  static void configure(ClientConfiguration configuration) {
    MetadataDrivers.registerClientDriver(SCHEME, FixedEnsembleDriver.class, true);
    configuration.setMetadataServiceUri(SCHEME + "://ensemble/ledgers");
    configuration.setBookieAddressResolverEnabled(false);
    configuration.setEnsemblePlacementPolicy(FixedEnsemblePolicy.class);
  }

  /** Returns the bookies of {@link #ENSEMBLE}. */
  static List<BookieId> getBoundBookies() {
    return ENSEMBLE.get().bookieIds().stream().map(BookieId::parse).toList();
  }

  @Override
  public MetadataClientDriver initialize(
      ClientConfiguration configuration,
      ScheduledExecutorService scheduler,
      StatsLogger statsLogger,
      Optional<Object> context) {
    return this;
  }

  @Override
  public String getScheme() {
    return SCHEME;
  }

  @Override
  public RegistrationClient getRegistrationClient() {
    return new EmptyRegistration();
  }

  @Override
  public LedgerManagerFactory getLedgerManagerFactory() {
    return new NullLedgerManagerFactory() {
      @Override
      public LedgerManager newLedgerManager() {
        return new FixedLedgerManager();
      }
    };
  }

  @Override
  public LayoutManager getLayoutManager() {
    return new NullLayoutManager();
  }

  @Override
  public void setSessionStateListener(SessionStateListener listener) {}

  @Override
  public void close() {}

  private static <T> CompletableFuture<Versioned<T>> completeWith(T value) {
    return CompletableFuture.completedFuture(new Versioned<>(value, new LongVersion(0)));
  }

  /** Reports every ledger as open, so that opening one with recovery always fences it. */
  private static final class FixedLedgerManager extends NullLedgerManager {
    @Override
    public CompletableFuture<Versioned<LedgerMetadata>> readLedgerMetadata(long ledgerId) {
      List<BookieId> ensemble = getBoundBookies();
      return completeWith(
          LedgerMetadataBuilder.create()
              .withId(ledgerId)
              .withEnsembleSize(ensemble.size())
              .withWriteQuorumSize(ensemble.size())
              .withAckQuorumSize(Quorums.getMajority(ensemble.size()))
              .newEnsembleEntry(0, ensemble)
              .build());
    }

    @Override
    public CompletableFuture<Versioned<LedgerMetadata>> createLedgerMetadata(
        long ledgerId, LedgerMetadata metadata) {
      return completeWith(metadata);
    }

    @Override
    public CompletableFuture<Versioned<LedgerMetadata>> writeLedgerMetadata(
        long ledgerId, LedgerMetadata metadata, Version version) {
      return completeWith(metadata);
    }
  }

  /** {@link FixedEnsemblePolicy} selects no bookie, so it needs no list of them. */
  private static final class EmptyRegistration implements RegistrationClient {
    @Override
    public CompletableFuture<Versioned<Set<BookieId>>> getAllBookies() {
      return completeWith(Set.of());
    }

    @Override
    public CompletableFuture<Versioned<Set<BookieId>>> getWritableBookies() {
      return getAllBookies();
    }

    @Override
    public CompletableFuture<Versioned<Set<BookieId>>> getReadOnlyBookies() {
      return getAllBookies();
    }

    @Override
    public CompletableFuture<Void> watchWritableBookies(RegistrationListener listener) {
      return getWritableBookies().thenAccept(listener::onBookiesChanged);
    }

    @Override
    public CompletableFuture<Void> watchReadOnlyBookies(RegistrationListener listener) {
      return getReadOnlyBookies().thenAccept(listener::onBookiesChanged);
    }

    @Override
    public void unwatchWritableBookies(RegistrationListener listener) {}

    @Override
    public void unwatchReadOnlyBookies(RegistrationListener listener) {}

    @Override
    public void close() {}
  }
}
