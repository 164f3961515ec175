package io.lineal.config;

import io.lineal.net.HostPort;
import io.lineal.net.LocalAddresses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;

/** A {@link HostPort} in the configuration: invalid values throw {@link ConfigException}. */
public record Address(String host, int port) {
  public static final int MAX_PORT = HostPort.MAX_PORT;

  public Address {
    host = Checks.checkHost(host);
    Checks.checkRange("port", port, 1, MAX_PORT);
  }

  public static Address parse(String text) {
    HostPort address = Checks.parseWith(HostPort::parse, text);
    return new Address(address.host(), address.port());
  }

  public HostPort toHostPort() {
    return new HostPort(host, port);
  }

  /** Returns true for {@code localhost} and loopback literals. It never queries DNS. */
  public boolean isLoopback() {
    try {
      return host.equalsIgnoreCase("localhost") || InetAddress.ofLiteral(host).isLoopbackAddress();
    } catch (IllegalArgumentException notLiteral) {
      return false;
    }
  }

  /** Returns true if the host resolves to an address of this machine. */
  public boolean isLocal() {
    InetAddress address = toSocketAddress().getAddress();
    try {
      return isLoopback()
          || (address != null
              && (address.isLoopbackAddress()
                  || NetworkInterface.getByInetAddress(address) != null));
    } catch (SocketException e) {
      throw new UncheckedIOException("cannot list the network interfaces", e);
    }
  }

  /** Returns the first address of the host that belongs to this machine. Blocks. */
  public InetSocketAddress resolveListenAddress() throws IOException {
    return LocalAddresses.resolveListenAddress(toHostPort());
  }

  /** Resolves the host. The result is unresolved if the lookup fails. */
  @SuppressWarnings("AddressSelection") // A node listens on exactly one address.
  public InetSocketAddress toSocketAddress() {
    return new InetSocketAddress(host, port);
  }

  @Override
  public String toString() {
    return toHostPort().toString();
  }
}
