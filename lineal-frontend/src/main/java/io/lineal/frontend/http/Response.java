package io.lineal.frontend.http;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import io.lineal.config.ConsistencyRules;
import io.lineal.protocol.ReadLevel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A response.
 *
 * @param headerLines each with its line end, and without those that {@link ResponseWriter} adds
 */
record Response(HttpResponseStatus status, String headerLines, byte[] body) {
  private static final String JSON_LINE = "content-type: application/json\r\n";

  private static final Map<ReadLevel, String> LEVEL_LINES =
      Stream.of(ReadLevel.values())
          .collect(
              toMap(
                  level -> level,
                  level -> "Lineal-Consistency: " + ConsistencyRules.formatLevel(level) + "\r\n"));

  static Response of(HttpResponseStatus status, CharSequence contentType, byte[] body) {
    return new Response(status, "", body)
        .withHeader(HttpHeaderNames.CONTENT_TYPE, contentType.toString());
  }

  /** Returns a 200 response with a JSON object. */
  static Response ofJson(Json.Members members) {
    return ofJson(Json.writeObject(members));
  }

  static Response ofJson(byte[] json) {
    return new Response(HttpResponseStatus.OK, JSON_LINE, json);
  }

  Response withHeader(CharSequence name, String value) {
    if (value.indexOf('\r') >= 0 || value.indexOf('\n') >= 0) {
      throw new IllegalArgumentException("the value of header " + name + " has a line break");
    }
    return new Response(status, headerLines + name + ": " + value + "\r\n", body);
  }

  /** States the level at which the read was served, if it is known. */
  Response withLevel(@Nullable ReadLevel level) {
    return new Response(status, headerLines + getLevelLine(level), body);
  }

  Response withVersion(long version) {
    return withVersion(version, null);
  }

  Response withVersion(long version, @Nullable ReadLevel level) {
    return new Response(
        status, headerLines + "etag: \"" + version + "\"\r\n" + getLevelLine(level), body);
  }

  private static String getLevelLine(@Nullable ReadLevel level) {
    return level == null ? "" : requireNonNull(LEVEL_LINES.get(level));
  }
}
