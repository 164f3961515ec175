package io.lineal.cluster.wan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.config.Address;
import io.lineal.config.ClusterConfig;
import io.lineal.config.QueueNodeConfig;
import io.lineal.config.Settings;
import io.lineal.config.SiteConfig;
import io.lineal.config.StorageNodeConfig;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A proxy between the sites west and east, and a listener in the role of east's storage node. */
final class ProxyFixture implements AutoCloseable {
  static final int WEST = 0;
  static final int EAST = 1;
  static final Duration ROUND_TRIP = Duration.ofMillis(40);
  static final int TIMEOUT_MILLIS = 30_000;
  static final Address PROXY = new Address("127.0.0.1", 15_900);
  static final int EAST_PORT = 15_920;

  private static final int WEST_PORT = 15_910;
  private static final int REPLY_BYTES = 14;
  private static final int REPLY_CODE_INDEX = 5;

  private final Path directory;
  private final ServerSocket listener;
  private WanProxy proxy;

  ProxyFixture(Path directory) throws IOException {
    this.directory = directory;
    this.listener = new ServerSocket(EAST_PORT, 0, InetAddress.getLoopbackAddress());
    this.listener.setSoTimeout(TIMEOUT_MILLIS);
    this.proxy = startProxy(directory);
  }

  void restartProxy() throws IOException {
    proxy.close();
    proxy = startProxy(directory);
  }

  /** Sends a complete SOCKS handshake, without waiting for a reply. */
  static Socket sendRequest(String userName, int targetPort) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), PROXY.port());
    socket.setSoTimeout(TIMEOUT_MILLIS);
    socket.setTcpNoDelay(true);
    DataOutputStream output = new DataOutputStream(socket.getOutputStream());
    output.write(new byte[] {5, 2, 0, 2, 1, (byte) userName.length()});
    output.write(userName.getBytes(UTF_8));
    output.write(new byte[] {1, 'x', 5, 1, 0, 1, 127, 0, 0, 1});
    output.writeShort(targetPort);
    return socket;
  }

  static byte readReplyCode(Socket socket) throws IOException {
    return socket.getInputStream().readNBytes(REPLY_BYTES)[REPLY_CODE_INDEX];
  }

  static Socket connectFromWest() throws IOException {
    Socket socket = sendRequest("west", EAST_PORT);
    if (readReplyCode(socket) != SocksHandshake.SUCCEEDED) {
      throw new IOException("the proxy refused the connection");
    }
    return socket;
  }

  Socket acceptAtEast() throws IOException {
    Socket socket = listener.accept();
    socket.setSoTimeout(TIMEOUT_MILLIS);
    socket.setTcpNoDelay(true);
    return socket;
  }

  @Override
  public void close() throws IOException {
    proxy.close();
    listener.close();
  }

  private static WanProxy startProxy(Path directory) throws IOException {
    List<SiteConfig> sites =
        List.of(createSite(WEST, "west", WEST_PORT), createSite(EAST, "east", EAST_PORT));
    return WanProxy.start(
        new ClusterConfig("test", 1, 1, false, Optional.of(PROXY), Settings.DEFAULTS, sites),
        directory.resolve("wan.json"));
  }

  private static SiteConfig createSite(int id, String name, int port) {
    String queue = name + "-queue";
    return new SiteConfig(
        id,
        name,
        List.of(
            new StorageNodeConfig(
                id, id, name, PROXY.host(), port, port + 1, port + 2, Path.of(name))),
        List.of(
            new QueueNodeConfig(
                id,
                queue,
                PROXY.host(),
                port + 3,
                port + 4,
                port + 5,
                port + 6,
                port + 7,
                Path.of(queue))),
        id == EAST ? Map.of("west", ROUND_TRIP) : Map.of());
  }
}
