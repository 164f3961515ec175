package io.lineal.cluster;

import io.lineal.config.Address;
import java.io.IOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Checks that ports can be bound before a node needs them. */
public final class Ports {
  /** A process that was just killed holds its ports until the kernel has freed its memory. */
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(3);

  // All ranges end below 16,384: some systems assign ephemeral ports from there up.
  private static final int FIRST_SEARCH_PORT = 9_000;
  private static final int SEARCH_RANGE_COUNT = 14;

  private Ports() {}

  /** Throws an exception that names {@code owner} and the first address that cannot be bound. */
  public static void checkAvailable(String owner, List<Address> addresses) throws IOException {
    for (Address address : addresses) {
      if (!Polling.waitUntil(RELEASE_TIMEOUT, () -> isAvailable(address))) {
        try {
          bindAndClose(address);
        } catch (IOException e) {
          throw new BindException(
              "%s cannot listen on port %d of %s: %s"
                  .formatted(owner, address.port(), address.host(), e.getMessage()));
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

  /** Starts at a random range, so that concurrent callers rarely choose the same one. */
  static int findFreeBasePort() throws BindException {
    int firstIndex = ThreadLocalRandom.current().nextInt(SEARCH_RANGE_COUNT);
    for (int index = firstIndex; index < firstIndex + SEARCH_RANGE_COUNT; index++) {
      int basePort = FIRST_SEARCH_PORT + index % SEARCH_RANGE_COUNT * ClusterPlanner.MAX_PORT_COUNT;
      if (IntStream.range(basePort, basePort + ClusterPlanner.MAX_PORT_COUNT)
          .allMatch(port -> isAvailable(new Address(ClusterPlanner.HOST, port)))) {
        return basePort;
      }
    }
    throw new BindException(
        "no range of %d ports from %d up is free; choose one with --base-port"
            .formatted(ClusterPlanner.MAX_PORT_COUNT, FIRST_SEARCH_PORT));
  }

  private static void bindAndClose(Address address) throws IOException {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(address.toSocketAddress());
    }
  }
}
