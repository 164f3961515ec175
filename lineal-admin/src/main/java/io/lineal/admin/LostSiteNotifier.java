package io.lineal.admin;

import io.lineal.admin.SiteReport.PartitionReport;
import io.lineal.admin.SiteReport.State;
import io.lineal.client.LinealClient;
import io.lineal.client.RefusedException;
import io.lineal.config.SiteConfig;
import io.lineal.protocol.admin.ReplicaCommand.RetireSite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * F10: retires a lost site, which cannot hear of its fences from the survivors if it is only cut
 * off. It connects in the background, because the site is usually down.
 */
final class LostSiteNotifier implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

  /** Outlasts a failover at the lost site. */
  private static final Duration RETIREMENT_TIMEOUT = Duration.ofSeconds(10);

  /** The states from which a partition cannot log its retirement, or has no leader to log it. */
  private static final List<State> UNRETIRABLE_STATES =
      List.of(
          State.LEADERLESS,
          State.JOINING,
          State.LOST,
          State.EXHAUSTED,
          State.SOURCELESS,
          State.REBUILDING);

  private final long clusterId;
  private final CompletableFuture<LinealClient> client;
  private final CompletableFuture<?> connectAttempt;

  LostSiteNotifier(SiteConnector connector, SiteConfig site, long clusterId) {
    this.clusterId = clusterId;
    this.client =
        CompletableFuture.supplyAsync(() -> connectTo(connector, site), Thread::startVirtualThread);
    this.connectAttempt =
        client
            .copy()
            .orTimeout(CONNECT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .exceptionally(_ -> null);
  }

  private static LinealClient connectTo(SiteConnector connector, SiteConfig site) {
    try {
      return connector.connect(site);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns once the attempt to connect has ended, or has lasted {@link #CONNECT_TIMEOUT}. */
  void awaitConnection() {
    var _ = connectAttempt.join();
  }

  /**
   * Returns true if every partition of the site has a leader that can log its retirement. Nodes of
   * an earlier incarnation than {@code survivor} knows do not count, since the current ones run
   * elsewhere.
   */
  boolean canRetireSite(SiteAdmin survivor) throws IOException {
    awaitConnection();
    if (!isConnected()) {
      return false;
    }
    SiteAdmin admin = new SiteAdmin(client.resultNow());
    int site = client.resultNow().getSite();
    List<Integer> incarnations = admin.fetchIncarnations(site);
    List<Integer> knownIncarnations = survivor.fetchIncarnations(site);
    return UNRETIRABLE_STATES.stream().noneMatch(admin.fetchReport()::hasPartitionIn)
        && IntStream.range(0, incarnations.size())
            .allMatch(partition -> incarnations.get(partition) >= knownIncarnations.get(partition));
  }

  /**
   * Returns true once every partition of the site has committed its retirement, or false after
   * {@link #RETIREMENT_TIMEOUT}. Requires {@link #canRetireSite}.
   */
  boolean retireSite() throws IOException {
    SiteAdmin admin = new SiteAdmin(client.resultNow());
    int site = client.resultNow().getSite();
    return Polling.waitUntil(
        RETIREMENT_TIMEOUT,
        () -> {
          sendFences(admin.fetchIncarnations(site).stream().map(current -> current + 1).toList());
          return admin.fetchReport().partitions().stream()
              .map(PartitionReport::state)
              .allMatch(state -> state == State.RETIRED || state == State.REMOVED);
        });
  }

  private boolean isConnected() {
    return client.state() == Future.State.SUCCESS && client.resultNow().getClusterId() == clusterId;
  }

  /** Does nothing unless nodes of the site, and of this cluster, have answered. */
  void sendFences(List<Integer> incarnations) {
    if (!isConnected()) {
      return;
    }
    try {
      new SiteNodes(client.resultNow().getAdmin()).sendCommand(new RetireSite(incarnations));
    } catch (RefusedException _) {
      // A node with an outdated identity file must not stop the takeover.
    }
  }

  @Override
  public void close() {
    var _ = client.thenAccept(LinealClient::close);
  }
}
