package io.lineal.queue;

import java.util.Arrays;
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
  private static final String BOOKIES_KEY = "fixedEnsembleBookies";

  private List<BookieId> bookies = List.of();

  static void configure(ClientConfiguration configuration, List<QueueNodeAddress> nodes) {
    MetadataDrivers.registerClientDriver(SCHEME, FixedEnsembleDriver.class, true);
    configuration.setMetadataServiceUri(SCHEME + "://ensemble/ledgers");
    configuration.setBookieAddressResolverEnabled(false);
    configuration.setProperty(
        BOOKIES_KEY, nodes.stream().map(QueueNodeAddress::getBookieId).toList());
  }

  @Override
  public MetadataClientDriver initialize(
      ClientConfiguration configuration,
      ScheduledExecutorService scheduler,
      StatsLogger statsLogger,
      Optional<Object> context) {
    bookies =
        Arrays.stream(configuration.getStringArray(BOOKIES_KEY)).map(BookieId::parse).toList();
    return this;
  }

  @Override
  public String getScheme() {
    return SCHEME;
  }

  @Override
  public RegistrationClient getRegistrationClient() {
    return new FixedRegistration();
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

  private static <T> Versioned<T> toVersioned(T value) {
    return new Versioned<>(value, new LongVersion(0));
  }

  /** Reports every ledger as open, so that opening one with recovery always fences it. */
  private static final class FixedLedgerManager extends NullLedgerManager {
    @Override
    public CompletableFuture<Versioned<LedgerMetadata>> readLedgerMetadata(long ledgerId) {
      return completeMetadata(LedgerMetadataBuilder.create().withId(ledgerId));
    }

    /** Replaces the ensemble that BookKeeper drew from the registration. */
    @Override
    public CompletableFuture<Versioned<LedgerMetadata>> createLedgerMetadata(
        long ledgerId, LedgerMetadata drawn) {
      return completeMetadata(
          LedgerMetadataBuilder.create()
              .withId(ledgerId)
              .withDigestType(drawn.getDigestType())
              .withPassword(drawn.getPassword()));
    }

    private CompletableFuture<Versioned<LedgerMetadata>> completeMetadata(
        LedgerMetadataBuilder builder) {
      List<BookieId> ensemble = ENSEMBLE.get().bookieIds().stream().map(BookieId::parse).toList();
      LedgerMetadata metadata =
          builder
              .withEnsembleSize(ensemble.size())
              .withWriteQuorumSize(ensemble.size())
              .withAckQuorumSize(Quorums.getMajority(ensemble.size()))
              .newEnsembleEntry(0, ensemble)
              .build();
      return CompletableFuture.completedFuture(toVersioned(metadata));
    }

    @Override
    public CompletableFuture<Versioned<LedgerMetadata>> writeLedgerMetadata(
        long ledgerId, LedgerMetadata metadata, Version version) {
      return CompletableFuture.completedFuture(toVersioned(metadata));
    }
  }

  /** Reports every bookie as writable, so that a ledger can be created while a minority is down. */
  private final class FixedRegistration implements RegistrationClient {
    @Override
    public CompletableFuture<Versioned<Set<BookieId>>> getAllBookies() {
      return CompletableFuture.completedFuture(toVersioned(Set.copyOf(bookies)));
    }

    @Override
    public CompletableFuture<Versioned<Set<BookieId>>> getWritableBookies() {
      return getAllBookies();
    }

    @Override
    public CompletableFuture<Versioned<Set<BookieId>>> getReadOnlyBookies() {
      return CompletableFuture.completedFuture(toVersioned(Set.of()));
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
