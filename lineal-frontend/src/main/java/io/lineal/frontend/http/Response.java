package io.lineal.frontend.http;

import io.lineal.config.ConsistencyRules;
import io.lineal.protocol.ReadLevel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import org.jspecify.annotations.Nullable;

/**
 * A response.
 *
 * @param headerLines each with its line end, and without those that {@link ResponseWriter} adds
 */
record Response(HttpResponseStatus status, String headerLines, byte[] body) {
  static Response of(HttpResponseStatus status, CharSequence contentType, byte[] body) {
    return new Response(status, "", body)
        .withHeader(HttpHeaderNames.CONTENT_TYPE, contentType.toString());
  }

  /** Returns a 200 response with a JSON object. */
  static Response ofJson(Json.Members members) {
    return ofJson(Json.writeObject(members));
  }

  static Response ofJson(byte[] json) {
    return of(HttpResponseStatus.OK, HttpHeaderValues.APPLICATION_JSON, json);
  }

  Response withHeader(CharSequence name, String value) {
    if (value.indexOf('\r') >= 0 || value.indexOf('\n') >= 0) {
      throw new IllegalArgumentException("the value of header " + name + " has a line break");
    }
    return new Response(status, headerLines + name + ": " + value + "\r\n", body);
  }

  /** States the level at which the read was served, if it is known. */
  Response withLevel(@Nullable ReadLevel level) {
    return level == null
        ? this
        : withHeader("Lineal-Consistency", ConsistencyRules.formatLevel(level));
  }

  Response withVersion(long version) {
    return withHeader(HttpHeaderNames.ETAG, "\"" + version + "\"");
  }
}
