package io.lineal.check.load;

import java.io.Closeable;
import java.io.IOException;

/** Socket operations that the relay and the Redis client share. */
final class Sockets {
  private Sockets() {}

  static void closeQuietly(Closeable socket) {
    try {
      socket.close();
    } catch (IOException ignored) {
      // The descriptor is released in any case, and no buffered data matters.
    }
  }
}
