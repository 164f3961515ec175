package io.lineal.frontend.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import io.netty.util.NetUtil;
import java.net.InetAddress;

/** Refuses the requests that a foreign web page can make a browser send. Thread-safe. */
final class OriginPolicy {
  private static final AsciiString FETCH_SITE = AsciiString.cached("sec-fetch-site");

  private final boolean anyHost;

  /** Saves parsing the same address for each request. */
  private volatile String lastLoopbackHost = "localhost";

  /**
   * {@code anyHost} is true if the node may be reached under any name, as behind a load balancer.
   */
  OriginPolicy(boolean anyHost) {
    this.anyHost = anyHost;
  }

  void checkRequest(HttpHeaders headers) {
    String host = headers.get(HttpHeaderNames.HOST);
    // With DNS rebinding, a foreign page is same-origin, and only its Host header reveals it.
    if (host != null && !anyHost && !host.equals(lastLoopbackHost)) {
      if (!isLoopback(host)) {
        throw createProblem("Host is '" + host + "'; expected localhost or a loopback address");
      }
      lastLoopbackHost = host;
    }
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    if (origin != null
        && !origin.equalsIgnoreCase("http://" + host)
        && !origin.equalsIgnoreCase("https://" + host)) {
      throw createProblem("Origin is '" + origin + "'; cross-origin requests are not allowed");
    }
    // Images and scripts are fetched without Origin, and their status would reveal which keys
    // exist.
    String fetchSite = headers.get(FETCH_SITE, "none");
    if (fetchSite.endsWith("-site") && !headers.contains("sec-fetch-dest", "document", true)) {
      throw createProblem("Sec-Fetch-Site is '" + fetchSite + "'; expected same-origin");
    }
  }

  private static boolean isLoopback(String authority) {
    int portIndex = authority.lastIndexOf(':');
    String host =
        portIndex > authority.lastIndexOf(']') ? authority.substring(0, portIndex) : authority;
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    return literal == null ? host.equalsIgnoreCase("localhost") : literal.isLoopbackAddress();
  }

  private static Problem createProblem(String detail) {
    return new Problem(HttpResponseStatus.FORBIDDEN, "foreign_origin", detail);
  }
}
