package io.lineal.frontend.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.lineal.frontend.NodeContext;
import io.lineal.frontend.diagnosis.RequestDiagnostics;
import io.lineal.frontend.monitor.ActivityHistory;
import io.lineal.frontend.monitor.ClusterMonitor;
import io.lineal.security.KeyScope;
import io.lineal.security.Right;
import io.lineal.status.KeyText;
import io.lineal.status.StatusJson;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The hot keys, slow requests and recent counters of this node, or of every node. */
record DiagnosisEndpoints(NodeContext node, ClusterMonitor monitor, ActivityHistory history) {
  private static final String HOT_KEYS_PATH = "/v1/hot-keys";
  private static final String SLOW_REQUESTS_PATH = "/v1/slow-requests";
  private static final String HISTORY_PATH = "/v1/history";
  private static final int DEFAULT_LIMIT = 20;

  private enum Scope {
    NODE,
    CLUSTER
  }

  void addRoutes(EndpointDispatcher dispatcher) {
    dispatcher.addRoute(GET, HOT_KEYS_PATH, List.of("scope", "limit"), this::listHotKeys);
    dispatcher.addRoute(
        GET, SLOW_REQUESTS_PATH, List.of("scope", "limit", "min_ms"), this::listSlowRequests);
    dispatcher.addRoute(GET, HISTORY_PATH, List.of("scope"), this::getHistory);
  }

  private CompletableFuture<Response> listHotKeys(ApiRequest request) {
    KeyScope keys = authorizeKeys(request);
    return isForCluster(request)
        ? collectVisibleEntries(request, HOT_KEYS_PATH + "?", "keys", keys)
        : encodeReport(
            node.view()
                .getDiagnostics()
                .getHotKeys()
                .createReport(keys::contains, getLimit(request)));
  }

  private CompletableFuture<Response> listSlowRequests(ApiRequest request) {
    KeyScope keys = authorizeKeys(request);
    long minMillis = request.parameters().getNumber("min_ms", 0, 0, Integer.MAX_VALUE);
    return isForCluster(request)
        ? collectVisibleEntries(
            request, SLOW_REQUESTS_PATH + "?min_ms=" + minMillis + "&", "requests", keys)
        : encodeReport(
            node.view()
                .getDiagnostics()
                .getSlowRequests()
                .createReport(keys::contains, getLimit(request), minMillis));
  }

  private CompletableFuture<Response> getHistory(ApiRequest request) {
    return isForCluster(request)
        ? monitor.queryAllNodes(HISTORY_PATH).thenApplyAsync(DiagnosisEndpoints::encodeNodes)
        : encodeReport(history.createReport());
  }

  /** The other nodes answer with a node's rights, so the caller's key prefixes are applied here. */
  private CompletableFuture<Response> collectVisibleEntries(
      ApiRequest request, String targetPrefix, String listName, KeyScope keys) {
    int limit = getLimit(request);
    int peerLimit = request.caller().policy().isRestricted() ? RequestDiagnostics.MAX_LIMIT : limit;
    return monitor
        .queryAllNodes(targetPrefix + "limit=" + peerLimit)
        .thenApplyAsync(
            answers -> {
              for (JsonNode answer : answers) {
                if (answer.get(listName) instanceof ArrayNode entries) {
                  List<JsonNode> visible =
                      entries
                          .valueStream()
                          .filter(entry -> isVisible(entry, keys))
                          .limit(limit)
                          .toList();
                  entries.removeAll().addAll(visible);
                }
              }
              return encodeNodes(answers);
            });
  }

  private static boolean isVisible(JsonNode entry, KeyScope keys) {
    return keys.contains(
        new KeyText(entry.path("key").textValue(), entry.path("key_base64").textValue()).toKey());
  }

  /** The right is that of a scan, which lists the same keys. */
  private static KeyScope authorizeKeys(ApiRequest request) {
    request.caller().policy().checkRight(Right.READ);
    return request.caller().policy().getKeyScope();
  }

  private static boolean isForCluster(ApiRequest request) {
    return request.parameters().getChoice("scope", Scope.NODE) == Scope.CLUSTER;
  }

  private static int getLimit(ApiRequest request) {
    return (int)
        request.parameters().getNumber("limit", DEFAULT_LIMIT, 1, RequestDiagnostics.MAX_LIMIT);
  }

  private static CompletableFuture<Response> encodeReport(Object report) {
    return completedFuture(Response.ofJson((StatusJson.format(report) + "\n").getBytes(UTF_8)));
  }

  private static Response encodeNodes(ArrayNode answers) {
    return Response.ofJson(
        generator -> {
          generator.writeNumberField("time_millis", System.currentTimeMillis());
          generator.writeObjectField("nodes", answers);
        });
  }
}
