package com.example.login;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.Objects;

/** The URL-encoded parameters of a request: the query of a GET, otherwise the body. */
record Form(String encoding) {
  private static final int MAX_BODY_BYTES = 4096;
  private static final String REPLACEMENT_CHARACTER = "\uFFFD";

  static Form readForm(HttpExchange exchange) throws IOException {
    if (exchange.getRequestMethod().equals("GET")) {
      return new Form(Objects.requireNonNullElse(exchange.getRequestURI().getRawQuery(), ""));
    }
    byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES + 1);
    if (body.length > MAX_BODY_BYTES) {
      throw new HttpException(413, "the body is longer than " + MAX_BODY_BYTES + " bytes");
    }
    return new Form(new String(body, UTF_8));
  }

  String getParameter(String name) {
    String prefix = name + "=";
    return Arrays.stream(encoding.split("&"))
        .filter(pair -> pair.startsWith(prefix) && !pair.equals(prefix))
        .map(pair -> decodeValue(name, pair.substring(prefix.length())))
        .findFirst()
        .orElseThrow(() -> new HttpException(400, "the parameter '" + name + "' is missing"));
  }

  /** The decoder replaces all invalid bytes alike, so different passwords would become equal. */
  private static String decodeValue(String name, String encodedValue) {
    String value = URLDecoder.decode(encodedValue, UTF_8);
    if (value.contains(REPLACEMENT_CHARACTER)) {
      throw new HttpException(400, "the parameter '" + name + "' is not UTF-8");
    }
    return value;
  }
}
