package io.lineal.queue;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Makes a port of a {@link TestSite} reachable at another address. */
final class TcpForwarder implements AutoCloseable {
  private final ServerSocket listener;
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private volatile boolean silent;

  TcpForwarder(InetAddress address, int port, int targetPort) throws IOException {
    listener = new ServerSocket(port, 0, address);
    Thread.startVirtualThread(() -> acceptConnections(targetPort));
  }

  /** Discards all bytes from now on and closes nothing, like a host that has vanished. */
  void makeSilent() {
    silent = true;
  }

  private void acceptConnections(int targetPort) {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket target = new Socket(TestSite.LOOPBACK, targetPort);
        sockets.addAll(List.of(client, target));
        Thread.startVirtualThread(() -> copyBytes(client, target));
        Thread.startVirtualThread(() -> copyBytes(target, client));
      }
    } catch (IOException closed) {
      // The test has ended.
    }
  }

  private void copyBytes(Socket source, Socket target) {
    byte[] buffer = new byte[1 << 16];
    try {
      InputStream input = source.getInputStream();
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        if (!silent) {
          target.getOutputStream().write(buffer, 0, count);
        }
      }
      if (!silent) {
        target.close();
      }
    } catch (IOException closed) {
      // The other direction has ended.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
