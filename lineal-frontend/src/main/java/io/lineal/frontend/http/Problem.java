package io.lineal.frontend.http;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.GATEWAY_TIMEOUT;
import static io.netty.handler.codec.http.HttpResponseStatus.INTERNAL_SERVER_ERROR;
import static io.netty.handler.codec.http.HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;

import com.fasterxml.jackson.core.JsonGenerator;
import io.lineal.client.InvalidTokenException;
import io.lineal.client.LinealException;
import io.lineal.client.RefusedException;
import io.lineal.client.UnknownOutcomeException;
import io.lineal.protocol.RecordTooLargeException;
import io.lineal.protocol.Status;
import io.lineal.security.AuthenticationException;
import io.lineal.security.AuthorizationException;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An error response in the format of RFC 9457, with a machine-readable {@code code}. */
final class Problem extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final Logger LOGGER = LoggerFactory.getLogger(Problem.class);

  private final int statusCode;
  private final String code;

  /** The code with which this attempt of a keyed write was refused, or null. */
  private final @Nullable String refusalCode;

  Problem(HttpResponseStatus status, String code, String detail) {
    this(status, code, detail, /* refusalCode= */ null);
  }

  private Problem(
      HttpResponseStatus status, String code, String detail, @Nullable String refusalCode) {
    super(detail, null, false, false);
    this.refusalCode = refusalCode;
    this.statusCode = status.code();
    this.code = code;
  }

  static Problem ofBadRequest(String code, String detail) {
    return new Problem(BAD_REQUEST, code, detail);
  }

  static Problem ofOverload(String detail) {
    return new Problem(HttpResponseStatus.SERVICE_UNAVAILABLE, "overloaded", detail);
  }

  static Problem from(Throwable failure) {
    Throwable cause = LinealException.unwrap(failure);
    String detail = String.valueOf(cause.getMessage());
    return switch (cause) {
      case Problem problem -> problem;
      case AuthenticationException _ ->
          new Problem(HttpResponseStatus.UNAUTHORIZED, "unauthenticated", detail);
      case AuthorizationException _ ->
          new Problem(HttpResponseStatus.FORBIDDEN, "forbidden", detail);
      case RefusedException refusal -> fromRefusal(refusal, detail);
      case UnknownOutcomeException _ -> new Problem(GATEWAY_TIMEOUT, "unknown_outcome", detail);
      case RecordTooLargeException _ -> new Problem(REQUEST_ENTITY_TOO_LARGE, "too_large", detail);
      case InvalidTokenException _ -> ofBadRequest("invalid_token", detail);
      case IllegalArgumentException _ -> ofBadRequest("invalid", detail);
      default -> {
        LOGGER.error("An HTTP request failed", cause);
        yield new Problem(INTERNAL_SERVER_ERROR, "internal_error", "see the node's log");
      }
    };
  }

  private static Problem fromRefusal(RefusedException refusal, String detail) {
    if (refusal.isRateLimited()) {
      return new Problem(HttpResponseStatus.TOO_MANY_REQUESTS, "rate_limited", detail);
    }
    HttpResponseStatus status =
        switch (refusal.getStatus()) {
          case TOO_LARGE -> REQUEST_ENTITY_TOO_LARGE;
          case KEY_REUSED -> HttpResponseStatus.UNPROCESSABLE_ENTITY;
          case INVALID -> BAD_REQUEST;
          case FORBIDDEN -> HttpResponseStatus.FORBIDDEN;
          case NOT_AN_INTEGER, OVERFLOW, VERSION_NOT_FOUND, ALIAS_TAKEN ->
              HttpResponseStatus.CONFLICT;
          default -> SERVICE_UNAVAILABLE;
        };
    return new Problem(status, getCode(refusal.getStatus()), detail);
  }

  private static String getCode(Status status) {
    String name = status.name().toLowerCase(Locale.ROOT);
    return switch (status) {
      case KEY_REUSED, KEY_EXPIRED, KEY_IN_FUTURE, KEY_LIMIT -> "idempotency_" + name;
      case NOT_FINALIZED -> "upgrade_" + name;
      default -> name;
    };
  }

  /** T3: the refusal of a keyed write says nothing about its other attempts. */
  Problem forRequest(HttpRequest request) {
    boolean isRefusal =
        statusCode == SERVICE_UNAVAILABLE.code()
            || statusCode == HttpResponseStatus.TOO_MANY_REQUESTS.code();
    if (!isRefusal || !RetryHeaders.isKeyedWrite(request)) {
      return this;
    }
    String detail = UnknownOutcomeException.describeRefusedAttempt(String.valueOf(getMessage()));
    return new Problem(GATEWAY_TIMEOUT, "unknown_outcome", detail, code);
  }

  Response toResponse() {
    return toResponse(_ -> {});
  }

  Response toResponse(Json.Members extraMembers) {
    byte[] body =
        Json.writeObject(
            generator -> {
              writeMembers(generator);
              extraMembers.writeTo(generator);
            });
    return Response.of(HttpResponseStatus.valueOf(statusCode), "application/problem+json", body);
  }

  void writeMembers(JsonGenerator generator) throws IOException {
    generator.writeStringField("title", HttpResponseStatus.valueOf(statusCode).reasonPhrase());
    generator.writeNumberField("status", statusCode);
    generator.writeStringField("code", code);
    generator.writeStringField("detail", getMessage());
    if (refusalCode != null) {
      generator.writeStringField("refusal", refusalCode);
    }
  }
}
