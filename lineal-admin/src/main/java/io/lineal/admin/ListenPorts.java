package io.lineal.admin;

import io.lineal.config.Address;
import java.io.IOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** Checks that ports can be bound before a node needs them. */
public final class ListenPorts {
  /** A process that was just killed holds its ports until the kernel has freed its memory. */
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(3);

  private ListenPorts() {}

  /** Throws an exception that names {@code owner} and the first address that cannot be bound. */
  public static void checkAvailable(String owner, List<Address> addresses) throws IOException {
    for (Address address : addresses) {
      if (!Polling.waitUntil(RELEASE_TIMEOUT, () -> isAvailable(address))) {
        try {
          bindAndClose(address);
        } catch (IOException e) {
          throw new BindException(
              String.format(
                  Locale.ROOT,
                  "%s cannot listen on port %d of %s: %s",
                  owner,
                  address.port(),
                  address.host(),
                  e.getMessage()));
        }
      }
    }
  }

  public static boolean isAvailable(Address address) {
    try {
      bindAndClose(address);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static void bindAndClose(Address address) throws IOException {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(address.resolveListenAddress());
    }
  }
}
