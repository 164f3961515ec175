package io.lineal.admin;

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

/**
 * F10: sends a lost site its fences, which it cannot hear of from the survivors if it is only cut
 * off. It connects in the background, because the site is usually down.
 */
final class LostSiteNotifier implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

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

  /** Does nothing unless nodes of the site, and of this cluster, have answered. */
  void sendFences(List<Integer> incarnations) {
    if (client.state() != Future.State.SUCCESS || client.resultNow().getClusterId() != clusterId) {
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
