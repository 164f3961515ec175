package io.lineal.cluster;

import io.lineal.config.Address;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks that ports can be bound before a node needs them. */
public final class Ports {
  /** A process that was just killed holds its ports until the kernel has freed its memory. */
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(3);

  // All ranges end below 16,384: some systems assign ephemeral ports from there up.
  private static final int FIRST_SEARCH_PORT = 9_000;
  private static final int SEARCH_PORT_COUNT = 5_000;
  private static final int SEARCH_RANGE_COUNT = SEARCH_PORT_COUNT / ClusterPlanner.MAX_PORT_COUNT;

  private Ports() {}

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

  static boolean isAvailable(Address address) {
    try {
      bindAndClose(address);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /**
   * Returns a UDP socket on the first port of a free range. Until it is closed, no other caller on
   * this machine gets that range, although the nodes need seconds to bind their TCP ports.
   */
  static DatagramSocket reserveFreeRange() throws BindException {
    int firstIndex = ThreadLocalRandom.current().nextInt(SEARCH_RANGE_COUNT);
    for (int index = firstIndex; index < firstIndex + SEARCH_RANGE_COUNT; index++) {
      DatagramSocket reservation =
          tryReserveRange(
              FIRST_SEARCH_PORT + index % SEARCH_RANGE_COUNT * ClusterPlanner.MAX_PORT_COUNT);
      if (reservation != null) {
        return reservation;
      }
    }
    throw new BindException(
        String.format(
            Locale.ROOT,
            "no range of %d ports from %d up is free; choose one with --base-port",
            ClusterPlanner.MAX_PORT_COUNT,
            FIRST_SEARCH_PORT));
  }

  private static @Nullable DatagramSocket tryReserveRange(int basePort) {
    DatagramSocket reservation;
    try {
      reservation =
          new DatagramSocket(new Address(ClusterPlanner.HOST, basePort).toSocketAddress());
    } catch (IOException _) {
      return null;
    }
    if (IntStream.range(basePort, basePort + ClusterPlanner.MAX_PORT_COUNT)
        .allMatch(port -> isAvailable(new Address(ClusterPlanner.HOST, port)))) {
      return reservation;
    }
    reservation.close();
    return null;
  }

  private static void bindAndClose(Address address) throws IOException {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(address.resolveListenAddress());
    }
  }
}
