package io.lineal.net;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;

/** Selects the address that a server binds. Methods block for a name lookup. */
public final class LocalAddresses {
  private LocalAddresses() {}

  /** Returns the first address of {@code address} that belongs to this machine. */
  public static InetSocketAddress resolveListenAddress(HostPort address) throws IOException {
    for (InetAddress candidate : InetAddress.getAllByName(address.host())) {
      if (candidate.isAnyLocalAddress()
          || candidate.isLoopbackAddress()
          || NetworkInterface.getByInetAddress(candidate) != null) {
        return new InetSocketAddress(candidate, address.port());
      }
    }
    throw new BindException(
        "cannot listen on " + address + ": it is not an address of this machine; set listen_host");
  }
}
