package io.lineal.admin;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.config.Address;
import io.lineal.config.ClusterConfig;
import io.lineal.config.NodeConfig;
import io.lineal.config.QueueNodeConfig;
import io.lineal.config.SiteConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.queue.QueueNode;
import io.lineal.security.NodeTls;
import io.lineal.security.SecurityDirectory;
import io.lineal.server.QueueAddresses;
import io.lineal.status.NodeStatus;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.net.URLConnection;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;

/** Asks one node for its state. A node that does not answer in time counts as not ready. */
public final class NodeProbe {
  private static final int TIMEOUT_MILLIS = 2000;
  private static final int MAX_REPLY_BYTES = 16 << 20;

  private NodeProbe() {}

  public static Optional<NodeStatus> fetchStatus(ClusterConfig config, StorageNodeConfig node) {
    return fetchStatus(config, node, node);
  }

  /** Presents the certificate of {@code identity}. */
  static Optional<NodeStatus> fetchStatus(
      ClusterConfig config, StorageNodeConfig node, NodeConfig identity) {
    try {
      NodeTls tls = loadTls(config, identity);
      URI uri =
          URI.create((tls == null ? "http://" : "https://") + node.getHttpAddress() + "/v1/status");
      URLConnection connection = uri.toURL().openConnection(Proxy.NO_PROXY);
      if (tls != null) {
        ((HttpsURLConnection) connection).setSSLSocketFactory(tls.getContext().getSocketFactory());
        // No later request has this socket factory, so none could reuse the connection.
        connection.setRequestProperty("Connection", "close");
      }
      connection.setConnectTimeout(TIMEOUT_MILLIS);
      connection.setReadTimeout(TIMEOUT_MILLIS);
      try (InputStream body = connection.getInputStream()) {
        return Optional.of(
            NodeStatus.parseJson(new String(body.readNBytes(MAX_REPLY_BYTES), UTF_8)));
      }
    } catch (IOException unavailable) {
      return Optional.empty();
    }
  }

  public static boolean isReady(ClusterConfig config, QueueNodeConfig node) {
    return isReady(config, node, node);
  }

  /** Presents the certificate of {@code identity}. */
  static boolean isReady(ClusterConfig config, QueueNodeConfig node, NodeConfig identity) {
    SiteConfig site = config.getSite(node.site());
    try {
      return QueueNode.isReady(
          QueueAddresses.listForSite(site).addresses().get(site.queueNodes().indexOf(node)),
          QueueAddresses.describeSite(config, node.site()),
          loadTls(config, identity));
    } catch (IOException invalidCertificate) {
      return false;
    }
  }

  /** A local cluster's directory has the key of every node, so a probe presents its target's. */
  private static @Nullable NodeTls loadTls(ClusterConfig config, NodeConfig node)
      throws IOException {
    Optional<SecurityDirectory> directory = SecurityDirectory.find(config);
    return directory.isEmpty() ? null : new NodeTls(directory.get(), node.name());
  }

  public static boolean isZooKeeperLeader(ClusterConfig config, QueueNodeConfig node) {
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(node.getZookeeperAddress().toSocketAddress(), TIMEOUT_MILLIS);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      NodeTls tls = loadTls(config, node);
      Socket stream = tls == null ? socket : tls.wrapClientSocket(socket, node.host());
      stream.getOutputStream().write("srvr".getBytes(US_ASCII));
      return new String(stream.getInputStream().readNBytes(MAX_REPLY_BYTES), US_ASCII)
          .contains("Mode: leader");
    } catch (IOException unavailable) {
      return false;
    }
  }

  public static boolean isListening(Address address) {
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(address.toSocketAddress(), TIMEOUT_MILLIS);
      return true;
    } catch (IOException unavailable) {
      return false;
    }
  }
}
