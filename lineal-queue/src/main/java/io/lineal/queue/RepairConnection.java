package io.lineal.queue;

import io.lineal.security.NodeTls;
import java.io.BufferedInputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.apache.zookeeper.common.IOUtils;
import org.jspecify.annotations.Nullable;

/** A blocking connection to a {@link RepairServer}. */
final class RepairConnection implements AutoCloseable {
  private final Socket socket = new Socket();
  private final DataInputStream input;
  private final OutputStream output;

  RepairConnection(QueueNodeAddress node, InetAddress address, @Nullable NodeTls tls)
      throws IOException {
    try {
      socket.connect(
          new InetSocketAddress(address, node.repairPort()), RepairServer.TIMEOUT_MILLIS);
      socket.setSoTimeout(RepairServer.TIMEOUT_MILLIS);
      Socket stream = tls == null ? socket : tls.wrapClientSocket(socket, node.host());
      input = new DataInputStream(new BufferedInputStream(stream.getInputStream(), 64 << 10));
      output = stream.getOutputStream();
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  InetAddress getAddress() {
    return socket.getInetAddress();
  }

  /** Returns the identity that starts the response. {@link #getInput} has the rest. */
  QueueNodeIdentity sendRequest(byte[] request) throws IOException {
    output.write(request);
    return QueueNodeIdentity.read(input);
  }

  void setReadTimeout(int timeoutMillis) throws IOException {
    socket.setSoTimeout(timeoutMillis);
  }

  DataInput getInput() {
    return input;
  }

  @Override
  public void close() {
    IOUtils.closeStream(socket);
  }
}
