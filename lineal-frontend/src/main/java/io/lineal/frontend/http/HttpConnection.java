package io.lineal.frontend.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.frontend.net.ConnectionGuard;
import io.lineal.security.AccessPolicy;
import io.lineal.security.AuthenticationException;
import io.lineal.security.Authenticator;
import io.lineal.security.NodeSecurity;
import io.lineal.security.NodeTls;
import io.lineal.security.audit.Origin;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Base64;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates the requests of one connection.
 *
 * @param worker the connection's first thread, for work that is too long for a replica's
 * @param security null if the cluster has none
 */
record HttpConnection(
    Channel channel,
    Origin origin,
    Executor worker,
    @Nullable NodeSecurity security,
    ConnectionGuard guard) {
  /**
   * Adds {@code WWW-Authenticate} to a 401. Basic makes a browser ask for the status page's token.
   * A script whose token was refused does not get it, because the dialog would hold the 401 back
   * from the page.
   */
  static Response addChallenge(Response response, HttpHeaders requestHeaders) {
    if (!response.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
      return response;
    }
    boolean isRefusedScript =
        requestHeaders.contains(HttpHeaderNames.AUTHORIZATION)
            && requestHeaders.contains("sec-fetch-dest", "empty", true);
    return response.withHeader(
        "www-authenticate",
        (isRefusedScript ? "" : "Basic realm=\"Lineal\", ") + "Bearer realm=\"Lineal\"");
  }

  /**
   * Returns the policy of the token in {@code headers}, or else that of a node certificate.
   *
   * @throws AuthenticationException if the request has neither
   */
  AccessPolicy authenticateRequest(HttpHeaders headers) {
    AccessPolicy policy = findPolicy(headers);
    guard.recordAuthentication();
    return policy;
  }

  private AccessPolicy findPolicy(HttpHeaders headers) {
    if (security == null) {
      return AccessPolicy.UNRESTRICTED;
    }
    Authenticator authenticator = security.authenticator();
    String authorization = headers.get(HttpHeaderNames.AUTHORIZATION);
    String token = authorization == null ? null : parseToken(authorization);
    if (token != null) {
      return authenticator.authenticateRequest(token, origin);
    }
    String nodeName = authorization == null ? NodeTls.findNodeName(channel) : null;
    if (nodeName != null) {
      return authenticator.createNodePolicy(nodeName, origin);
    }
    throw authenticator.refuseMissingToken(
        origin, "expected the header Authorization: Bearer TOKEN");
  }

  /** Returns null for a malformed header. With Basic, the password is the token. */
  private static @Nullable String parseToken(String authorization) {
    String[] parts = authorization.split(" +", 2);
    if (parts.length == 2 && parts[0].equalsIgnoreCase("Bearer")) {
      return parts[1];
    }
    if (parts.length == 2 && parts[0].equalsIgnoreCase("Basic")) {
      try {
        String credentials = new String(Base64.getDecoder().decode(parts[1]), UTF_8);
        return credentials.substring(credentials.indexOf(':') + 1);
      } catch (IllegalArgumentException _) {
        return null;
      }
    }
    return null;
  }
}
