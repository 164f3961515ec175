package io.lineal.frontend.net;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** The use of a port's shared buffers, in all and by client address. Thread-safe. */
final class BufferUsage {
  /** What the open connections of one address hold. */
  final class Client {
    private final InetAddress address;
    private final AtomicLong bytes = new AtomicLong();
    private int connectionCount;

    private Client(InetAddress address) {
      this.address = address;
    }

    /** Returns the new usage of the whole port. */
    long addBytes(long change) {
      bytes.addAndGet(change);
      return totalBytes.addAndGet(change);
    }

    long getBytes() {
      return bytes.get();
    }

    long getTotalBytes() {
      return totalBytes.get();
    }

    void removeConnection() {
      synchronized (clients) {
        if (--connectionCount == 0) {
          clients.remove(address);
        }
      }
    }
  }

  private final AtomicLong totalBytes = new AtomicLong();
  private final Map<InetAddress, Client> clients = new HashMap<>();

  Client addConnection(InetAddress address) {
    synchronized (clients) {
      Client client = clients.computeIfAbsent(address, Client::new);
      client.connectionCount++;
      return client;
    }
  }

  long getTotalBytes() {
    return totalBytes.get();
  }
}
