package io.lineal.fuzz;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;

/** Connections that each send the same bytes, never read, and stay open until this is closed. */
final class SlowConnections implements AutoCloseable {
  private static final int SOCKET_BUFFER_BYTES = 4096;

  /** If no socket accepts a byte for this long, the node has stopped reading from them. */
  private static final long STALL_MILLIS = 1000;

  private final List<SocketChannel> channels = new ArrayList<>();

  /** Returns when each connection has sent {@code payload}, is stalled, or was closed. */
  void openConnections(InetSocketAddress address, int count, byte[] payload) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocateDirect(payload.length).put(payload).flip();
    try (Selector selector = Selector.open()) {
      for (int index = 0; index < count; index++) {
        SocketChannel channel = SocketChannel.open();
        channels.add(channel);
        channel.setOption(StandardSocketOptions.SO_RCVBUF, SOCKET_BUFFER_BYTES).connect(address);
        channel
            .configureBlocking(false)
            .register(selector, SelectionKey.OP_WRITE, bytes.duplicate());
      }
      while (selector.keys().stream().anyMatch(SelectionKey::isValid)) {
        if (selector.select(SlowConnections::sendBytes, STALL_MILLIS) == 0) {
          return;
        }
      }
    }
  }

  private static void sendBytes(SelectionKey key) {
    ByteBuffer remaining = (ByteBuffer) key.attachment();
    try {
      ((SocketChannel) key.channel()).write(remaining);
      if (!remaining.hasRemaining()) {
        key.cancel();
      }
    } catch (IOException _) {
      // The node may close any of these connections.
      key.cancel();
    }
  }

  @Override
  public void close() throws IOException {
    for (SocketChannel channel : channels) {
      channel.close();
    }
  }
}
