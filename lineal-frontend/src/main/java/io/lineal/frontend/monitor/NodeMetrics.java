package io.lineal.frontend.monitor;

import io.lineal.frontend.NodeContext;
import io.lineal.frontend.net.Listener;
import io.lineal.status.NodeStatus;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.concurrent.CompletableFuture;

/** The Prometheus metrics of one storage node. docs/monitoring.md lists them. */
public final class NodeMetrics {
  private final NodeContext node;
  private final PrometheusMeterRegistry registry;

  public NodeMetrics(NodeContext node) {
    this.node = node;
    this.registry =
        ProcessMeters.createRegistry(
            node.getSiteName(node.self().site()), node.self().name(), node.security());
  }

  public RequestTimers createRequestTimers(String protocol) {
    return new RequestTimers(registry, protocol);
  }

  public void registerListener(String protocol, Listener listener) {
    Gauge.builder("lineal.frontend.connections", listener::getConnectionCount)
        .description("Open client connections")
        .tag("protocol", protocol)
        .register(registry);
    Gauge.builder("lineal.frontend.buffered.bytes", listener::getBufferedBytes)
        .description("Use of the buffer memory that the connections share")
        .tag("protocol", protocol)
        .register(registry);
  }

  /** Returns the text exposition format. Formatting runs outside the replicas' threads. */
  public CompletableFuture<String> scrape() {
    return node.view().collectStatus().thenApplyAsync(this::formatMetrics);
  }

  /** A snapshot gets its own registry, so the series of a former leader disappear with its role. */
  private String formatMetrics(NodeStatus status) {
    PrometheusMeterRegistry snapshot = createRegistry();
    new StatusMeters(node, snapshot).addNode(status);
    String text = snapshot.scrape() + registry.scrape() + node.view().getLatencies().scrape();
    snapshot.close();
    return text;
  }

  private PrometheusMeterRegistry createRegistry() {
    return createRegistry(node.getSiteName(node.self().site()), node.self().name());
  }

  static PrometheusMeterRegistry createRegistry(String siteName, String nodeName) {
    PrometheusMeterRegistry result = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    result.config().commonTags("site", siteName, "node", nodeName);
    return result;
  }
}
