package io.lineal.server;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.lineal.config.ClusterConfig;
import io.lineal.config.QueueNodeConfig;
import io.lineal.frontend.monitor.ProcessMeters;
import io.lineal.queue.QueueNodeHealth;
import io.lineal.queue.journal.JournalStatistics;
import io.lineal.security.AuthenticationException;
import io.lineal.security.NodeSecurity;
import io.lineal.security.audit.Origin;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** The optional HTTP port of a queue node: health probes and metrics. See docs/monitoring.md. */
public final class QueueHttpServer implements AutoCloseable {
  private static final String JSON_TYPE = "application/json";
  private static final String METRICS_TYPE = "text/plain; version=0.0.4; charset=utf-8";
  private static final String BEARER_PREFIX = "Bearer ";
  private static final String MAX_EXCHANGE_SECONDS = "5";
  private static final String MAX_CONNECTION_COUNT = "256";
  private static final double NANOS_PER_SECOND = 1e9;

  private final Supplier<Optional<QueueNodeHealth>> health;
  private final @Nullable NodeSecurity security;
  private final PrometheusMeterRegistry registry;
  private final HttpServer server;

  /**
   * Listens on the HTTP port of {@code self}. {@code health} is empty until the journal is open.
   */
  public QueueHttpServer(
      ClusterConfig config,
      QueueNodeConfig self,
      Supplier<Optional<QueueNodeHealth>> health,
      @Nullable NodeSecurity security)
      throws IOException {
    this.health = health;
    this.security = security;
    this.registry =
        ProcessMeters.createRegistry(config.getSite(self.site()).name(), self.name(), security);
    registerMeters();
    // The JDK's server has no other interface for its limits, and by default it has none.
    System.setProperty("sun.net.httpserver.maxReqTime", MAX_EXCHANGE_SECONDS);
    System.setProperty("sun.net.httpserver.maxRspTime", MAX_EXCHANGE_SECONDS);
    System.setProperty("jdk.httpserver.maxConnections", MAX_CONNECTION_COUNT);
    this.server =
        bindServer(
            self.getListenAddress(self.findHttpAddress().orElseThrow()).resolveListenAddress(),
            security);
    server.createContext("/", this::handleExchange);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  private static HttpServer bindServer(InetSocketAddress address, @Nullable NodeSecurity security)
      throws IOException {
    if (security == null) {
      return HttpServer.create(address, /* backlog= */ 0);
    }
    HttpsServer secured = HttpsServer.create(address, /* backlog= */ 0);
    secured.setHttpsConfigurator(new HttpsConfigurator(security.tls().getContext()));
    return secured;
  }

  private void registerMeters() {
    Gauge.builder("lineal.queue.node.ready", () -> isReady() ? 1 : 0)
        .description("1 if the node has caught up and is in a quorum")
        .register(registry);
    Gauge.builder(
            "lineal.queue.node.journal.bytes", () -> readJournal(JournalStatistics::sizeBytes))
        .description("Size of the journal files")
        .register(registry);
    Gauge.builder(
            "lineal.queue.node.disk.free.bytes",
            () -> readJournal(JournalStatistics::diskFreeBytes))
        .description("Free space beside them")
        .register(registry);
    FunctionCounter.builder(
            "lineal.queue.node.fsyncs", this, _ -> readJournal(JournalStatistics::writeCount))
        .description("Journal batches made durable")
        .register(registry);
    FunctionCounter.builder(
            "lineal.queue.node.fsync.seconds",
            this,
            _ -> readJournal(JournalStatistics::writeNanos) / NANOS_PER_SECOND)
        .description("Time of those writes")
        .register(registry);
  }

  private double readJournal(ToDoubleFunction<JournalStatistics> reader) {
    return health.get().map(report -> reader.applyAsDouble(report.journal())).orElse(Double.NaN);
  }

  private boolean isReady() {
    return health.get().filter(QueueNodeHealth::ready).isPresent();
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (!exchange.getRequestMethod().equals("GET") && !isHead(exchange)) {
        exchange.getResponseHeaders().set("Allow", "GET, HEAD");
        sendStatus(exchange, HTTP_BAD_METHOD, "method_not_allowed");
        return;
      }
      switch (exchange.getRequestURI().getPath()) {
        case "/health/live" -> sendStatus(exchange, HTTP_OK, "live");
        case "/health/ready" -> {
          boolean isReady = isReady();
          sendStatus(
              exchange, isReady ? HTTP_OK : HTTP_UNAVAILABLE, isReady ? "ready" : "not_ready");
        }
        case "/metrics" -> sendMetrics(exchange);
        default -> sendStatus(exchange, HTTP_NOT_FOUND, "not_found");
      }
    }
  }

  private void sendMetrics(HttpExchange exchange) throws IOException {
    if (isAuthenticated(exchange)) {
      sendBody(exchange, HTTP_OK, METRICS_TYPE, registry.scrape());
    } else {
      exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
      sendStatus(exchange, HTTP_UNAUTHORIZED, "unauthorized");
    }
  }

  /** As at a storage node, any valid identity may read the metrics. */
  private boolean isAuthenticated(HttpExchange exchange) {
    if (security == null) {
      return true;
    }
    Origin origin = Origin.of("http", exchange.getRemoteAddress());
    String authorization = exchange.getRequestHeaders().getFirst("Authorization");
    if (authorization == null
        || !authorization.regionMatches(
            /* ignoreCase= */ true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
      security.authenticator().logFailure(null, origin, "no_token");
      return false;
    }
    try {
      var _ =
          security
              .authenticator()
              .authenticateRequest(authorization.substring(BEARER_PREFIX.length()).strip(), origin);
      return true;
    } catch (AuthenticationException _) {
      return false;
    }
  }

  private static void sendStatus(HttpExchange exchange, int code, String status)
      throws IOException {
    sendBody(exchange, code, JSON_TYPE, "{\"status\":\"" + status + "\"}");
  }

  private static void sendBody(HttpExchange exchange, int code, String type, String text)
      throws IOException {
    byte[] body = text.getBytes(UTF_8);
    exchange.getResponseHeaders().set("Content-Type", type);
    exchange.sendResponseHeaders(code, isHead(exchange) ? -1 : body.length);
    if (!isHead(exchange)) {
      exchange.getResponseBody().write(body);
    }
  }

  private static boolean isHead(HttpExchange exchange) {
    return exchange.getRequestMethod().equals("HEAD");
  }

  @Override
  public void close() {
    server.stop(/* delay= */ 0);
    registry.close();
  }
}
