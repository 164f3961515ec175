package io.lineal.cluster.wan;

import java.io.IOException;
import java.nio.channels.SocketChannel;

/** An established connection: both sockets, and the link in each direction. */
record Tunnel(
    SocketChannel client,
    SocketChannel server,
    Link outbound,
    Link inbound,
    Runnable closeListener) {

  void close() throws IOException {
    try (client;
        server) {
      closeListener.run();
    }
  }
}
