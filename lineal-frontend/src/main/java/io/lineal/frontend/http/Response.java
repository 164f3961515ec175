package io.lineal.frontend.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;

/** A response. Its headers are completed on the way to the connection. */
record Response(HttpResponseStatus status, HttpHeaders headers, byte[] body) {
  static Response of(HttpResponseStatus status, CharSequence contentType, byte[] body) {
    return new Response(
        status, new DefaultHttpHeaders().set(HttpHeaderNames.CONTENT_TYPE, contentType), body);
  }

  /** Returns a 200 response with a JSON object. */
  static Response ofJson(Json.Members members) {
    return of(HttpResponseStatus.OK, HttpHeaderValues.APPLICATION_JSON, Json.writeObject(members));
  }

  Response setHeader(CharSequence name, String value) {
    headers.set(name, value);
    return this;
  }

  Response setVersion(long version) {
    return setHeader(HttpHeaderNames.ETAG, "\"" + version + "\"");
  }
}
