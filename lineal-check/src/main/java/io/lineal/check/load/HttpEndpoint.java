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
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP API of one node. Its reply does not say whether a write took a version, so callers send
 * no moves, and deletes only with {@link Request#IF_PRESENT}.
 */
record HttpEndpoint(Connector connector, HttpClient client, StorageNodeConfig node)
    implements BatchEndpoint.MultiReader {
  /** Longer than a freeze, so that a resumed node's replies are checked. */
  static final Duration REPLY_TIMEOUT = Duration.ofSeconds(10);

  private static final String SESSION_HEADER = "Lineal-Session";
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @Override
  public Response sendRequest(long callId, Request request, Cookie cookie)
      throws InterruptedException {
    try {
      HttpResponse<byte[]> reply =
          sendWithToken(createRequest(request, createBody(callId, request)), cookie);
      return parseReply(reply.statusCode(), MAPPER.readTree(reply.body()));
    } catch (IOException e) {
      return convertFailure(e);
    }
  }

  @Override
  public List<Response> sendPipeline(long firstCallId, List<Request> requests) {
    List<Response> responses = new ArrayList<>();
    try (HttpPipeline pipeline =
        new HttpPipeline(connector, node.getHttpAddress(), REPLY_TIMEOUT)) {
      for (int index = 0; index < requests.size(); index++) {
        byte[] body = createBody(firstCallId + index, requests.get(index));
        pipeline.addRequest(createRequest(requests.get(index), body).build(), body);
      }
      pipeline.sendRequests();
      HttpPipeline.Reply reply;
      do {
        reply = pipeline.readReply();
        responses.add(parseReply(reply.status(), MAPPER.readTree(reply.body())));
      } while (responses.size() < requests.size() && !reply.isLast());
    } catch (IOException e) {
      responses.addAll(Collections.nCopies(requests.size() - responses.size(), convertFailure(e)));
    }
    return responses;
  }

  @Override
  public List<Response> sendMultiRead(List<String> keys, Request.Level level, Cookie cookie)
      throws InterruptedException {
    try {
      HttpRequest.Builder request =
          connector
              .createHttpRequest(
                  node.getHttpAddress(), "/v1/multi-get?" + formatLevel(level) + "encoding=utf8")
              .POST(BodyPublishers.ofByteArray(MAPPER.writeValueAsBytes(Map.of("keys", keys))));
      HttpResponse<byte[]> reply = sendWithToken(request, cookie);
      JsonNode body = MAPPER.readTree(reply.body());
      if (reply.statusCode() != 200) {
        return Collections.nCopies(keys.size(), parseReply(reply.statusCode(), body));
      }
      JsonNode records = body.required("records");
      return IntStream.range(0, keys.size())
          .mapToObj(records::required)
          .map(
              record ->
                  record.has("error")
                      ? parseReply(503, record.get("error"))
                      : parseReply(200, record))
          .toList();
    } catch (IOException e) {
      return Collections.nCopies(keys.size(), convertFailure(e));
    }
  }

  @Override
  public Object sendHashCommand(List<String> words) throws InterruptedException {
    boolean isIncrement = words.getFirst().equals("HINCRBY");
    String path = (isIncrement ? "/v1/increment/" : "/v1/set-if-absent/") + words.get(1);
    try {
      byte[] fields = MAPPER.writeValueAsBytes(Map.of(words.get(2), words.get(3)));
      HttpResponse<byte[]> reply =
          sendWithToken(
              connector
                  .createHttpRequest(node.getHttpAddress(), path)
                  .POST(BodyPublishers.ofByteArray(fields)),
              new Cookie(0));
      JsonNode body = MAPPER.readTree(reply.body());
      return reply.statusCode() == 200
          ? body.required(isIncrement ? "value" : "changed").asLong()
          : parseReply(reply.statusCode(), body);
    } catch (IOException e) {
      return convertFailure(e);
    }
  }

  @Override
  public Target getTarget() {
    return new Target(Call.Protocol.HTTP, node.site(), node.name());
  }

  private HttpResponse<byte[]> sendWithToken(HttpRequest.Builder request, Cookie cookie)
      throws IOException, InterruptedException {
    if (cookie.token != null) {
      request.header(SESSION_HEADER, cookie.token);
    }
    HttpResponse<byte[]> reply =
        client.send(request.timeout(REPLY_TIMEOUT).build(), BodyHandlers.ofByteArray());
    reply.headers().firstValue(SESSION_HEADER).ifPresent(token -> cookie.token = token);
    return reply;
  }

  private static Response convertFailure(IOException failure) {
    return failure instanceof ConnectException || failure instanceof HttpConnectTimeoutException
        ? Response.createFailure(Outcome.REFUSED, "not connected")
        : Response.createFailure(Outcome.NO_REPLY, failure.getClass().getSimpleName());
  }

  /**
   * Returns the first parameter of a query with its separator, or nothing for the default level.
   */
  private static String formatLevel(Request.Level level) {
    return level == Request.Level.DEFAULT
        ? ""
        : "consistency=" + level.name().toLowerCase(Locale.ROOT) + "&";
  }

  private static byte[] createBody(long callId, Request request) throws IOException {
    Map<String, @Nullable String> fields =
        new HashMap<>(FieldValues.createValues(callId, request.setFields()));
    request.removedFields().forEach(field -> fields.put(field, null));
    return request.isRead() ? new byte[0] : MAPPER.writeValueAsBytes(fields);
  }

  private HttpRequest.Builder createRequest(Request request, byte[] body) {
    return request.isRead()
        ? createBuilder(
            request, formatLevel(request.level()) + "min_version=" + request.minVersion())
        : createWrite(request, BodyPublishers.ofByteArray(body));
  }

  private HttpRequest.Builder createWrite(Request request, HttpRequest.BodyPublisher publisher) {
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
      case 409, 503 -> Response.createFailure(Outcome.REFUSED, body.path("code").asText());
      case 504 -> Response.createFailure(Outcome.UNKNOWN, "");
      default ->
          throw new IllegalStateException(
              String.format(Locale.ROOT, "unexpected HTTP status %d: %s", status, body));
    };
  }
}
