package io.lineal.frontend.http;

import static io.netty.handler.codec.http.HttpResponseStatus.METHOD_NOT_ALLOWED;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lineal.client.InvalidTokenException;
import io.lineal.client.LinealClient;
import io.lineal.client.Session;
import io.lineal.frontend.NodeContext;
import io.lineal.frontend.service.Caller;
import io.lineal.security.AccessPolicy;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.AsciiString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Checks a request, restores its session and passes it to its endpoint. */
final class EndpointDispatcher {
  /** Ends the path of a route that takes a key. */
  static final String KEY = "{key}";

  static final AsciiString SESSION_HEADER = AsciiString.cached("Lineal-Session");

  /** The largest body or record that is parsed or rendered on a replica's thread. */
  static final int MAX_INLINE_BYTES = 16 << 10;

  private static final String API_PREFIX = "/v1/";

  /** The paths that need no credential, because a load balancer's probes have none. */
  private static final Set<String> PUBLIC_PATHS = Set.of("/health/live", "/health/ready");

  /** Answers a request. It may throw, or fail with, whatever {@link Problem#from} accepts. */
  @FunctionalInterface
  interface Endpoint {
    CompletableFuture<Response> handle(ApiRequest request);
  }

  private record Route(List<String> parameterNames, Endpoint endpoint) {}

  private final Map<String, Map<HttpMethod, Route>> routes = new HashMap<>();
  private final LinealClient client;
  private final OriginPolicy originPolicy;

  EndpointDispatcher(NodeContext node) {
    this.client = node.client();
    this.originPolicy = new OriginPolicy(node.config().insecure() || node.security() != null);
  }

  /** Adds a route, before the first request. A route for GET also serves HEAD. */
  void addRoute(HttpMethod method, String path, List<String> parameterNames, Endpoint endpoint) {
    routes
        .computeIfAbsent(path, _ -> new TreeMap<>())
        .put(method, new Route(parameterNames, endpoint));
    if (method.equals(HttpMethod.GET)) {
      addRoute(HttpMethod.HEAD, path, parameterNames, endpoint);
    }
  }

  CompletableFuture<Response> dispatch(
      ReceivedRequest message,
      HttpConnection connection,
      Function<AccessPolicy, Caller> callerFactory) {
    String token = message.getSessionTokens();
    if (message.failure() != null
        && (token.isEmpty() || message.head().decoderResult().isFailure())) {
      // A token may be in the part that was not read, and a weaker one would replace it.
      return completedFuture(message.failure().forRequest(message.head()).toResponse());
    }
    Session session;
    try {
      session = token.isEmpty() ? client.createSession() : client.restoreSession(token);
    } catch (InvalidTokenException exception) {
      // No token is returned: a new one would silently drop the session's guarantee.
      return completedFuture(Problem.from(exception).toResponse());
    }
    CompletableFuture<Response> result;
    try {
      result = callEndpoint(message, session, connection, callerFactory);
    } catch (RuntimeException failure) {
      result = CompletableFuture.failedFuture(failure);
    }
    return result.handle(new Finisher(message, session));
  }

  /** Turns a failure into a response, and adds the session's token. */
  private record Finisher(ReceivedRequest message, Session session)
      implements BiFunction<Response, @Nullable Throwable, Response> {
    @Override
    public Response apply(Response result, @Nullable Throwable failure) {
      Response response =
          failure == null
              ? result
              : HttpConnection.addChallenge(
                  Problem.from(failure).forRequest(message.head()).toResponse(),
                  message.head().headers());
      return response.withHeader(SESSION_HEADER, session.getToken().encode());
    }
  }

  private CompletableFuture<Response> callEndpoint(
      ReceivedRequest message,
      Session session,
      HttpConnection connection,
      Function<AccessPolicy, Caller> callerFactory) {
    if (message.failure() != null) {
      throw message.failure();
    }
    originPolicy.checkRequest(message.head().headers());
    // ISO 8859-1 maps bytes to characters one to one, so binary keys survive percent-decoding.
    QueryStringDecoder uri =
        QueryStringDecoder.builder()
            .charset(ISO_8859_1)
            .semicolonIsNormalChar(true)
            .maxParams(Integer.MAX_VALUE)
            .build(message.head().uri());
    String path = uri.path();
    AccessPolicy policy =
        PUBLIC_PATHS.contains(path)
            ? AccessPolicy.ANONYMOUS
            : connection.authenticateRequest(message.head().headers());
    int keyIndex = path.startsWith(API_PREFIX) ? path.indexOf('/', API_PREFIX.length()) + 1 : 0;
    Map<HttpMethod, Route> methods =
        routes.get(keyIndex == 0 ? path : path.substring(0, keyIndex) + KEY);
    if (methods == null) {
      throw new Problem(NOT_FOUND, "unknown_path", "no endpoint has the path " + uri.rawPath());
    }
    Route route = methods.get(message.head().method());
    if (route == null) {
      String allowed = String.join(", ", methods.keySet().stream().map(HttpMethod::name).toList());
      return completedFuture(
          new Problem(METHOD_NOT_ALLOWED, "method_not_allowed", "expected one of " + allowed)
              .toResponse()
              .withHeader(HttpHeaderNames.ALLOW, allowed));
    }
    Parameters parameters = new Parameters(uri.parameters(), uri.rawQuery());
    // Links, cache busters and probes add parameters, which only the API could misread.
    if (path.startsWith(API_PREFIX)) {
      parameters.checkNames(route.parameterNames());
    }
    ApiRequest request =
        new ApiRequest(
            message,
            path.substring(keyIndex),
            parameters,
            session,
            callerFactory.apply(policy),
            connection.worker());
    return keyIndex != 0 && message.body().length <= MAX_INLINE_BYTES
        ? route.endpoint().handle(request)
        : completedFuture(request).thenComposeAsync(route.endpoint()::handle, request.worker());
  }
}
