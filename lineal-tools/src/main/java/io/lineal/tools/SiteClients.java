package io.lineal.tools;

import io.lineal.client.LinealClient;
import io.lineal.config.SiteConfig;
import java.time.Duration;

/** Connects to one site of a local cluster. */
public final class SiteClients {
  /** Outlasts a failover on a small machine. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private SiteClients() {}

  public static LinealClient connectClient(SiteConfig site) {
    return LinealClient.builder()
        .seeds(
            site.storageNodes().stream().map(node -> node.getNativeAddress().toString()).toList())
        .timeout(TIMEOUT)
        .connectTimeout(TIMEOUT)
        .connect();
  }
}
