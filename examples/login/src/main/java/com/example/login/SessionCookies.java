package com.example.login;

import com.sun.net.httpserver.Headers;
import io.lineal.client.InvalidTokenException;
import io.lineal.client.LinealClient;
import io.lineal.client.Session;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * The session tokens in one request's cookies. A browser's requests overlap, so with one cookie the
 * slowest response would overwrite a newer token. Each new token therefore gets a cookie of its
 * own, which replaces only the cookies that its request had.
 */
final class SessionCookies {
  private static final String NAME_PREFIX = "lineal_session";
  private static final String ATTRIBUTES = "; Path=/; HttpOnly";

  private final Map<String, String> tokensByName = new HashMap<>();

  SessionCookies(Headers requestHeaders) {
    requestHeaders.getOrDefault("Cookie", List.of()).stream()
        .flatMap(header -> Arrays.stream(header.split("; *")))
        .map(cookie -> cookie.split("=", 2))
        .filter(parts -> parts.length == 2 && parts[0].startsWith(NAME_PREFIX))
        .forEach(parts -> tokensByName.put(parts[0], parts[1]));
  }

  /** A token only keeps reads fresh and grants nothing, so invalid ones are replaced. */
  Session openSession(LinealClient client) {
    try {
      return tokensByName.isEmpty() ? client.createSession() : client.restoreSession(joinTokens());
    } catch (InvalidTokenException e) {
      return client.createSession();
    }
  }

  void saveToken(Session session, Headers responseHeaders) {
    String token = session.getToken().encode();
    if (token.equals(joinTokens())) {
      return;
    }
    String name = NAME_PREFIX + "_" + UUID.randomUUID();
    responseHeaders.add("Set-Cookie", name + "=" + token + ATTRIBUTES);
    for (String oldName : tokensByName.keySet()) {
      responseHeaders.add("Set-Cookie", oldName + "=; Max-Age=0" + ATTRIBUTES);
    }
  }

  private String joinTokens() {
    return String.join(",", tokensByName.values());
  }
}
