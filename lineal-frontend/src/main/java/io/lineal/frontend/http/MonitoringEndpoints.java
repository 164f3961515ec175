package io.lineal.frontend.http;

import static io.netty.handler.codec.http.HttpHeaderValues.APPLICATION_JSON;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.lineal.config.StorageNodeConfig;
import io.lineal.frontend.NodeContext;
import io.lineal.frontend.monitor.ClusterMonitor;
import io.lineal.frontend.monitor.NodeMetrics;
import io.lineal.protocol.Key;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Probes, metrics, status, key lookup and the static files. */
record MonitoringEndpoints(NodeContext node, NodeMetrics metrics, ClusterMonitor monitor) {
  private static final String SCRIPT_TYPE = "text/javascript; charset=utf-8";

  private static final String METRICS_TYPE = "text/plain; version=0.0.4; charset=utf-8";
  private static final String SECURITY_POLICY = "default-src 'self'; frame-ancestors 'none'";

  private static final long READINESS_POLL_MILLIS = 25;
  private static final int MAX_READINESS_POLL_COUNT = 16;

  void addRoutes(EndpointDispatcher dispatcher) {
    Map<String, EndpointDispatcher.Endpoint> endpoints =
        Map.ofEntries(
            Map.entry("/health/live", _ -> completedFuture(describeHealth("live"))),
            Map.entry("/health/ready", request -> checkReadiness(request, 1)),
            Map.entry("/metrics", this::scrapeMetrics),
            Map.entry("/v1/status", this::getNodeStatus),
            Map.entry("/v1/nodes", _ -> completedFuture(listNodes())),
            Map.entry("/v1/cluster", this::getClusterStatus),
            Map.entry("/v1/locate/" + EndpointDispatcher.KEY, this::locateKey),
            Map.entry("/v1/replica/" + EndpointDispatcher.KEY, this::getReplicaVersion),
            Map.entry("/v1/openapi.yaml", loadFile("openapi.yaml", "application/yaml")),
            Map.entry("/", loadFile("status.html", "text/html; charset=utf-8")),
            Map.entry("/status.css", loadFile("status.css", "text/css; charset=utf-8")),
            Map.entry("/charts.js", loadFile("charts.js", SCRIPT_TYPE)),
            Map.entry("/diagnosis.js", loadFile("diagnosis.js", SCRIPT_TYPE)),
            Map.entry("/page.js", loadFile("page.js", SCRIPT_TYPE)),
            Map.entry("/samples.js", loadFile("samples.js", SCRIPT_TYPE)),
            Map.entry("/problems.js", loadFile("problems.js", SCRIPT_TYPE)),
            Map.entry("/status.js", loadFile("status.js", SCRIPT_TYPE)));
    endpoints.forEach((path, endpoint) -> dispatcher.addRoute(GET, path, List.of(), endpoint));
  }

  /**
   * Waits out a handover, during which the partition has no leader. Otherwise all nodes with one of
   * its replicas would fail their probes together, although they hold and then serve its requests.
   */
  private CompletableFuture<Response> checkReadiness(ApiRequest request, int pollCount) {
    boolean lacksLeader =
        IntStream.range(0, node.config().partitionCount())
            .anyMatch(partition -> node.view().getLeader(partition) < 0);
    if (node.view().isReady()) {
      return completedFuture(describeHealth("ready"));
    }
    if (lacksLeader && pollCount < MAX_READINESS_POLL_COUNT) {
      return completedFuture(request)
          .thenComposeAsync(
              _ -> checkReadiness(request, pollCount + 1),
              delayedExecutor(READINESS_POLL_MILLIS, MILLISECONDS, request.worker()));
    }
    throw new Problem(
        SERVICE_UNAVAILABLE,
        "not_ready",
        "the node has not caught up, is impaired or cut from another, or its certificate has expired");
  }

  private static Response describeHealth(String state) {
    return Response.ofJson(generator -> generator.writeStringField("status", state));
  }

  private CompletableFuture<Response> scrapeMetrics(ApiRequest request) {
    return metrics.scrape().thenApply(text -> Response.of(OK, METRICS_TYPE, text.getBytes(UTF_8)));
  }

  private CompletableFuture<Response> getNodeStatus(ApiRequest request) {
    return node.client()
        .getAdmin()
        .getNodeStatusAsync(node.self().id())
        .thenApply(json -> Response.of(OK, APPLICATION_JSON, json.getBytes(UTF_8)));
  }

  /** Lists the storage nodes of this site, for clients that fail over among them. */
  private Response listNodes() {
    int site = node.self().site();
    boolean isFinalized = node.view().isCurrentFormat();
    return Response.ofJson(
        generator -> {
          generator.writeStringField("site", node.getSiteName(site));
          generator.writeNumberField("partition_count", node.config().partitionCount());
          generator.writeBooleanField("finalized", isFinalized);
          generator.writeArrayFieldStart("nodes");
          for (StorageNodeConfig member : node.view().getPlacement().getSite(site).nodes()) {
            generator.writeStartObject();
            generator.writeStringField("name", member.name());
            generator.writeStringField("address", member.getHttpAddress().toString());
            generator.writeEndObject();
          }
          generator.writeEndArray();
        });
  }

  private CompletableFuture<Response> getClusterStatus(ApiRequest request) {
    return monitor
        .collectStatus()
        .thenApplyAsync(status -> Response.ofJson(generator -> copyMembers(generator, status)));
  }

  private CompletableFuture<Response> locateKey(ApiRequest request) {
    Key key = request.getKey();
    request.caller().policy().checkRead(key);
    return monitor
        .locate(key)
        .thenApply(
            location ->
                Response.ofJson(
                    generator -> {
                      RecordJson.writeKey(generator, key);
                      copyMembers(generator, location);
                    }));
  }

  private CompletableFuture<Response> getReplicaVersion(ApiRequest request) {
    request.caller().policy().checkRead(request.getKey());
    return node.client()
        .getAdmin()
        .getFromNodeAsync(node.self().id(), request.getKey())
        .thenApply(
            record ->
                Response.ofJson(
                    generator -> {
                      generator.writeNumberField("version", record.getVersion());
                      generator.writeBooleanField("present", record.isPresent());
                      generator.writeStringField(
                          "master_site", node.getSiteName(record.getMasterSite()));
                    }));
  }

  private static void copyMembers(JsonGenerator generator, JsonNode object) throws IOException {
    for (Map.Entry<String, JsonNode> member : object.properties()) {
      generator.writeObjectField(member.getKey(), member.getValue());
    }
  }

  private static EndpointDispatcher.Endpoint loadFile(String name, String contentType) {
    try (InputStream input = MonitoringEndpoints.class.getResourceAsStream(name)) {
      byte[] content = requireNonNull(input, name).readAllBytes();
      return _ ->
          completedFuture(
              Response.of(OK, contentType, content)
                  .withHeader(HttpHeaderNames.CONTENT_SECURITY_POLICY, SECURITY_POLICY));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
