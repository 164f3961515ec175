package io.lineal.sdk;

import io.lineal.config.StorageNodeConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/** Relays connections to a node's HTTP port, and can drop the next response. */
final class FaultyProxy implements AutoCloseable {
  enum Fault {
    NONE,
    /** Closes the connection instead of passing the response. */
    RESET,
    /** Like {@link #RESET}, and refuses all later connections. */
    CRASH,
    /** Passes no further byte on that connection, and keeps it open. */
    HANG
  }

  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final AtomicReference<Fault> nextFault = new AtomicReference<>(Fault.NONE);
  private final AtomicInteger faultCount = new AtomicInteger();

  FaultyProxy(StorageNodeConfig node) throws IOException {
    Thread.ofVirtual().start(() -> acceptConnections(node));
  }

  String getUrl() {
    return "https://127.0.0.1:" + listener.getLocalPort();
  }

  /** Call it while the client has an idle connection, so that the fault meets no handshake. */
  void injectFault(Fault fault) {
    nextFault.set(fault);
  }

  int getFaultCount() {
    return faultCount.get();
  }

  private void acceptConnections(StorageNodeConfig node) {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(node.host(), node.httpPort());
        Thread.ofVirtual()
            .start(() -> relayBytes(client, server, new AtomicReference<>(Fault.NONE)));
        Thread.ofVirtual().start(() -> relayBytes(server, client, nextFault));
      }
    } catch (IOException _) {
      // The listener is closed.
    }
  }

  private void relayBytes(Socket source, Socket target, AtomicReference<Fault> faults) {
    try (source;
        target) {
      byte[] buffer = new byte[1 << 16];
      Fault fault = Fault.NONE;
      while (fault == Fault.NONE || fault == Fault.HANG) {
        int length = source.getInputStream().read(buffer);
        if (length < 0) {
          return;
        }
        if (fault == Fault.NONE) {
          fault = faults.getAndSet(Fault.NONE);
          faultCount.addAndGet(fault == Fault.NONE ? 0 : 1);
          target.getOutputStream().write(buffer, 0, fault == Fault.NONE ? length : 0);
        }
      }
      if (fault == Fault.CRASH) {
        listener.close();
      }
    } catch (IOException _) {
      // One side has closed its connection.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
