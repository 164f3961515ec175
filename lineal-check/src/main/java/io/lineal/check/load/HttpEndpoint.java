package io.lineal.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lineal.check.history.Call;
import io.lineal.check.history.Request;
import io.lineal.check.history.Response;
import io.lineal.check.history.Response.Outcome;
import io.lineal.config.StorageNodeConfig;
import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP API of one node. Its reply does not say whether a write took a version, so callers send
 * no moves, and deletes only with {@link Request#IF_PRESENT}.
 */
record HttpEndpoint(Connector connector, HttpClient client, StorageNodeConfig node)
    implements Endpoint {
  /** Longer than a freeze, so that a resumed node's replies are checked. */
  static final Duration REPLY_TIMEOUT = Duration.ofSeconds(10);

  private static final String SESSION_HEADER = "Lineal-Session";
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @Override
  public Response sendRequest(long callId, Request request, Cookie cookie)
      throws InterruptedException {
    try {
      HttpRequest.Builder builder =
          request.isRead() ? createRead(request) : createWrite(callId, request);
      if (cookie.token != null) {
        builder.header(SESSION_HEADER, cookie.token);
      }
      HttpResponse<byte[]> reply =
          client.send(builder.timeout(REPLY_TIMEOUT).build(), BodyHandlers.ofByteArray());
      reply.headers().firstValue(SESSION_HEADER).ifPresent(token -> cookie.token = token);
      return parseReply(reply.statusCode(), MAPPER.readTree(reply.body()));
    } catch (ConnectException | HttpConnectTimeoutException e) {
      return Response.createFailure(Outcome.REFUSED, "not connected");
    } catch (IOException e) {
      return Response.createFailure(Outcome.NO_REPLY, e.getClass().getSimpleName());
    }
  }

  @Override
  public Call.Protocol getProtocol() {
    return Call.Protocol.HTTP;
  }

  @Override
  public int getSite() {
    return node.site();
  }

  @Override
  public String getNode() {
    return node.name();
  }

  private HttpRequest.Builder createRead(Request request) {
    return createBuilder(
        request,
        String.format(
            Locale.ROOT,
            "consistency=%s&min_version=%d",
            request.level().name().toLowerCase(Locale.ROOT),
            request.minVersion()));
  }

  private HttpRequest.Builder createWrite(long callId, Request request) throws IOException {
    Map<String, @Nullable String> body =
        new HashMap<>(FieldValues.createValues(callId, request.setFields()));
    request.removedFields().forEach(field -> body.put(field, null));
    HttpRequest.BodyPublisher publisher =
        BodyPublishers.ofByteArray(MAPPER.writeValueAsBytes(body));
    HttpRequest.Builder builder = createBuilder(request, "sites=" + request.siteCount());
    if (request.condition() == Request.IF_ABSENT) {
      builder.header("If-None-Match", "*");
    } else if (request.condition() == Request.IF_PRESENT) {
      builder.header("If-Match", "*");
    } else if (request.condition() >= 0) {
      builder.header("If-Match", "\"" + request.condition() + "\"");
    }
    return switch (request.operation()) {
      case UPDATE -> builder.method("PATCH", publisher);
      case REPLACE -> builder.PUT(publisher);
      case DELETE -> builder.DELETE();
      case READ, MOVE -> throw new IllegalArgumentException("cannot send " + request);
    };
  }

  private HttpRequest.Builder createBuilder(Request request, String query) {
    return connector.createHttpRequest(
        node.getHttpAddress(), "/v1/records/%s?%s".formatted(request.key(), query));
  }

  private static Response parseReply(int status, JsonNode body) {
    return switch (status) {
      case 200, 404 -> {
        Map<String, String> values = new HashMap<>();
        body.path("fields")
            .properties()
            .forEach(field -> values.put(field.getKey(), field.getValue().asText()));
        yield Response.createForRead(
            body.required("version").asLong(), -1, FieldValues.parseValues(values));
      }
      case 403 -> throw new AccessDeniedException(body.toString());
      case 412 ->
          Response.createForWrite(Outcome.CONDITION_FAILED, body.required("version").asLong(), -1);
      case 503 -> Response.createFailure(Outcome.REFUSED, body.path("code").asText());
      case 504 -> Response.createFailure(Outcome.UNKNOWN, "");
      default ->
          throw new IllegalStateException(
              String.format(Locale.ROOT, "unexpected HTTP status %d: %s", status, body));
    };
  }
}
