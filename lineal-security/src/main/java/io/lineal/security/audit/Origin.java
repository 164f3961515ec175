package io.lineal.security.audit;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * The connection on which a request arrived.
 *
 * @param interfaceName such as {@code http}, or null for an event without a request
 * @param address of the remote end, or null if it is unknown
 * @param port of the remote end, or 0 if it is unknown
 */
public record Origin(@Nullable String interfaceName, @Nullable InetAddress address, int port) {
  public static final Origin NONE = new Origin(null, null, 0);

  public static Origin of(String interfaceName, @Nullable SocketAddress remoteAddress) {
    return remoteAddress instanceof InetSocketAddress remote
        ? new Origin(interfaceName, remote.getAddress(), remote.getPort())
        : new Origin(interfaceName, null, 0);
  }
}
