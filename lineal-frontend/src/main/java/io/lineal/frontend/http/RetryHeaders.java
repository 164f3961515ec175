package io.lineal.frontend.http;

import io.lineal.client.IdempotencyKey;
import io.lineal.frontend.service.WriteDeadline;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.AsciiString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the headers that make the repeat or the delay of a write harmless. */
final class RetryHeaders {
  private static final AsciiString IDEMPOTENCY_KEY = AsciiString.cached("Idempotency-Key");
  private static final AsciiString DEADLINE = AsciiString.cached("Lineal-Deadline");

  private RetryHeaders() {}

  /** Returns true if {@code request} is a write with an idempotency key. */
  static boolean isKeyedWrite(HttpRequest request) {
    return request.headers().contains(IDEMPOTENCY_KEY)
        && !request.method().equals(HttpMethod.GET)
        && !request.method().equals(HttpMethod.HEAD)
        && !request.uri().startsWith("/v1/multi-get");
  }

  /** The IETF draft of the header puts the key in double quotes, and most clients do not. */
  static @Nullable IdempotencyKey parseIdempotencyKey(HttpHeaders headers) {
    if (!headers.contains(IDEMPOTENCY_KEY)) {
      return null;
    }
    List<String> values = headers.getAll(IDEMPOTENCY_KEY);
    if (values.size() > 1) {
      throw Problem.ofBadRequest("invalid_idempotency_key", "Idempotency-Key is repeated");
    }
    String value = values.getFirst();
    boolean isQuoted = value.length() > 1 && value.startsWith("\"") && value.endsWith("\"");
    try {
      return IdempotencyKey.parse(isQuoted ? value.substring(1, value.length() - 1) : value);
    } catch (IllegalArgumentException exception) {
      throw Problem.ofBadRequest("invalid_idempotency_key", String.valueOf(exception.getMessage()));
    }
  }

  static @Nullable WriteDeadline parseDeadline(HttpHeaders headers) {
    String time = headers.get(DEADLINE);
    if (time == null) {
      return null;
    }
    if (!time.matches("[0-9]{1,18}")) {
      throw Problem.ofBadRequest(
          "invalid_deadline", "Lineal-Deadline must be a Unix time in milliseconds");
    }
    return new WriteDeadline(Long.parseLong(time));
  }
}
