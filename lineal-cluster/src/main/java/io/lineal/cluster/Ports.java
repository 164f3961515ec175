package io.lineal.cluster;

import io.lineal.admin.ListenPorts;
import io.lineal.config.Address;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds a free range of ports for a local cluster. */
final class Ports {
  // All ranges end below 16,384: some systems assign ephemeral ports from there up.
  private static final int FIRST_SEARCH_PORT = 9_000;
  private static final int SEARCH_PORT_COUNT = 5_000;
  private static final int SEARCH_RANGE_COUNT = SEARCH_PORT_COUNT / ClusterPlanner.MAX_PORT_COUNT;

  private Ports() {}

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
        .allMatch(port -> ListenPorts.isAvailable(new Address(ClusterPlanner.HOST, port)))) {
      return reservation;
    }
    reservation.close();
    return null;
  }
}
