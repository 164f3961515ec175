package io.lineal.queue;

import io.lineal.security.NodeTls;
import io.netty.buffer.PooledByteBufAllocator;
import java.io.Closeable;
import java.io.IOException;
import org.apache.bookkeeper.bookie.Bookie;
import org.apache.bookkeeper.bookie.UncleanShutdownDetection;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.proto.BookieServer;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.jspecify.annotations.Nullable;

/** BookKeeper's network server, in front of a {@link Bookie}. */
final class EmbeddedBookie implements Closeable {
  private final BookieServer server;

  EmbeddedBookie(QueueNodeAddress address, @Nullable NodeTls tls, Bookie bookie)
      throws IOException {
    try {
      server =
          new BookieServer(
              createConfiguration(address, tls),
              bookie,
              NullStatsLogger.INSTANCE,
              PooledByteBufAllocator.DEFAULT,
              new AlwaysUnclean());
      server.start();
    } catch (Exception e) {
      throw new IOException(
          "cannot start the bookie on " + address.host() + ":" + address.bookiePort() + ": " + e,
          e);
    }
  }

  private static ServerConfiguration createConfiguration(
      QueueNodeAddress address, @Nullable NodeTls tls) {
    ServerConfiguration configuration = new ServerConfiguration();
    configuration.setBookiePort(address.bookiePort());
    configuration.setAdvertisedAddress(address.host());
    // With any interface name the server binds the advertised address; with none, all addresses.
    configuration.setListeningInterface("advertised");
    configuration.setAllowLoopback(true);
    configuration.setNettyMaxFrameSizeBytes(LedgerClient.MAX_FRAME_BYTES);
    configuration.setMaxBatchReadSize(LedgerClient.MAX_FRAME_BYTES);
    configuration.setServerNumIOThreads(1);
    // The I/O thread writes adds to the journal itself.
    configuration.setNumAddWorkerThreads(0);
    configuration.setNumReadWorkerThreads(2);
    configuration.setNumHighPriorityWorkerThreads(4);
    configuration.setStatisticsEnabled(false);
    if (tls != null) {
      BookKeeperTls.configureServer(configuration, tls);
    }
    return configuration;
  }

  @Override
  public void close() {
    server.shutdown();
  }

  /** A queue node catches up at every start, so it does not track how it was stopped. */
  private static final class AlwaysUnclean implements UncleanShutdownDetection {
    @Override
    public void registerStartUp() {}

    @Override
    public void registerCleanShutdown() {}

    @Override
    public boolean lastShutdownWasUnclean() {
      return true;
    }
  }
}
