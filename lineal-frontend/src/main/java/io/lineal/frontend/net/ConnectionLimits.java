package io.lineal.frontend.net;

import java.time.Duration;

/**
 * The resources that the connections of one listener may hold.
 *
 * @param sharedBytes the buffer memory of all connections, beyond a small allowance for each
 * @param idleTimeout closes a connection that has no request in progress
 * @param stallTimeout closes a connection that neither completes a request nor reads a reply, and
 *     an idle one while the port has {@code maxConnections}
 */
public record ConnectionLimits(
    int maxConnections, long sharedBytes, Duration idleTimeout, Duration stallTimeout) {
  public static final ConnectionLimits DEFAULT =
      new ConnectionLimits(4096, 128 << 20, Duration.ofMinutes(10), Duration.ofSeconds(30));
}
