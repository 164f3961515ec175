package io.lineal.frontend.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.lineal.client.ReadOptions;
import io.lineal.client.VersionedRecord;
import io.lineal.frontend.NodeContext;
import io.lineal.frontend.diagnosis.KeyFilter;
import io.lineal.frontend.diagnosis.RequestDiagnostics;
import io.lineal.frontend.monitor.ActivityHistory;
import io.lineal.frontend.monitor.ClusterMonitor;
import io.lineal.protocol.Key;
import io.lineal.security.Right;
import io.lineal.status.KeyText;
import io.lineal.status.StatusJson;
import java.util.ArrayList;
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
    KeyFilter filter = authorizeKeys(request);
    return isForCluster(request)
        ? collectVisibleEntries(request, HOT_KEYS_PATH + "?", "keys", filter)
        : filter
            .listHotKeys(node.view().getDiagnostics().getHotKeys(), getLimit(request))
            .thenCompose(DiagnosisEndpoints::encodeReport);
  }

  private CompletableFuture<Response> listSlowRequests(ApiRequest request) {
    KeyFilter filter = authorizeKeys(request);
    long minMillis = request.parameters().getNumber("min_ms", 0, 0, Integer.MAX_VALUE);
    return isForCluster(request)
        ? collectVisibleEntries(
            request, SLOW_REQUESTS_PATH + "?min_ms=" + minMillis + "&", "requests", filter)
        : filter
            .listSlowRequests(
                node.view().getDiagnostics().getSlowRequests(), getLimit(request), minMillis)
            .thenCompose(DiagnosisEndpoints::encodeReport);
  }

  private CompletableFuture<Response> getHistory(ApiRequest request) {
    return isForCluster(request)
        ? monitor.queryAllNodes(HISTORY_PATH).thenApplyAsync(DiagnosisEndpoints::encodeNodes)
        : encodeReport(history.createReport());
  }

  /** The other nodes answer with a node's rights, so the caller's are applied here. */
  private CompletableFuture<Response> collectVisibleEntries(
      ApiRequest request, String targetPrefix, String listName, KeyFilter filter) {
    int limit = getLimit(request);
    boolean seesAllKeys = !filter.policy().isRestricted() && filter.policy().hasRight(Right.ADMIN);
    return monitor
        .queryAllNodes(
            targetPrefix + "limit=" + (seesAllKeys ? limit : RequestDiagnostics.MAX_LIMIT))
        .thenComposeAsync(
            answers -> {
              List<CompletableFuture<?>> selections = new ArrayList<>();
              for (JsonNode answer : answers) {
                if (answer.get(listName) instanceof ArrayNode entries) {
                  selections.add(
                      filter
                          .selectEntries(
                              entries.valueStream().toList(), DiagnosisEndpoints::parseKey, limit)
                          .thenAccept(visible -> entries.removeAll().addAll(visible)));
                }
              }
              return CompletableFuture.allOf(selections.toArray(CompletableFuture<?>[]::new))
                  .thenApply(_ -> encodeNodes(answers));
            });
  }

  private static Key parseKey(JsonNode entry) {
    return new KeyText(entry.path("key").textValue(), entry.path("key_base64").textValue()).toKey();
  }

  /** The right is that of a scan, which lists the same keys. */
  private KeyFilter authorizeKeys(ApiRequest request) {
    request.caller().policy().checkKeyListing();
    return new KeyFilter(
        request.caller().policy(),
        key -> node.client().getAsync(key, ReadOptions.ANY).thenApply(VersionedRecord::isPresent));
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
