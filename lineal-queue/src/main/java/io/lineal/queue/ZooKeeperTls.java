package io.lineal.queue;

import static java.util.Objects.requireNonNull;

import io.lineal.security.NodeTls;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.X509KeyManager;
import javax.net.ssl.X509TrustManager;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ObservedClientSocket;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.ServerCnxn;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.auth.X509AuthenticationProvider;
import org.jspecify.annotations.Nullable;

/**
 * Configures mutual TLS for ZooKeeper. Its server reads system properties and instantiates the
 * nested classes by reflection, so a process can hold only one secured queue node.
 */
public final class ZooKeeperTls {
  private static final Map<String, String> SERVER_PROPERTIES =
      Map.of(
          "zookeeper.ssl.quorum.context.supplier.class", QuorumContext.class.getName(),
          "zookeeper.ssl.quorum.clientAuth", "need",
          "zookeeper.authProvider.x509", ClientPortKeys.class.getName(),
          "zookeeper.ssl.authProvider", "x509",
          "zookeeper.ssl.clientAuth", "need",
          // Closing a TLS socket can block while its peer is frozen, which would delay an election.
          "zookeeper.leader.closeSocketAsync", "true",
          "zookeeper.learner.closeSocketAsync", "true");

  private static volatile @Nullable NodeTls serverTls;

  private ZooKeeperTls() {}

  /** Must precede any use of ZooKeeper's server classes. */
  static void configureServer(NodeTls tls) {
    serverTls = tls;
    SERVER_PROPERTIES.forEach(System::setProperty);
    System.setProperty(
        ServerCnxnFactory.ZOOKEEPER_SERVER_CNXN_FACTORY, NettyServerCnxnFactory.class.getName());
  }

  /** Each ZooKeeper handle reads the files anew, and a handle is replaced when it disconnects. */
  static ZKClientConfig createClientConfig(NodeTls tls) throws IOException {
    ZKClientConfig config =
        new ObservedClientSocket.Config(
            channel -> tls.trackHandler(channel.pipeline().get(SslHandler.class)));
    config.setProperty(ZKClientConfig.SECURE_CLIENT, "true");
    config.setProperty("zookeeper.ssl.keyStore.type", "PEM");
    config.setProperty("zookeeper.ssl.trustStore.type", "PEM");
    config.setProperty("zookeeper.ssl.keyStore.location", tls.getCredentialFile().toString());
    config.setProperty("zookeeper.ssl.trustStore.location", tls.getTrustFile().toString());
    return config;
  }

  /** Serves the quorum and election ports. */
  public static final class QuorumContext implements Supplier<SSLContext> {
    @Override
    public SSLContext get() {
      return requireNonNull(serverTls).getContext();
    }
  }

  /** Serves the client port, which asks for the managers at each connection. */
  public static final class ClientPortKeys extends X509AuthenticationProvider {
    public ClientPortKeys() {
      super(null, null);
    }

    @Override
    public X509KeyManager getKeyManager() {
      return requireNonNull(serverTls).getKeyManager();
    }

    @Override
    public X509TrustManager getTrustManager() {
      return requireNonNull(serverTls).getTrustManager();
    }

    /** The handshake has verified the certificate, and no znode has an ACL that needs its name. */
    @Override
    public KeeperException.Code handleAuthentication(ServerCnxn connection, byte[] data) {
      requireNonNull(serverTls)
          .trackConnection(
              ServerCnxn.class,
              connection,
              (X509Certificate) connection.getClientCertificateChain()[0],
              revoked -> revoked.close(ServerCnxn.DisconnectReason.FAILED_HANDSHAKE));
      return KeeperException.Code.OK;
    }
  }
}
