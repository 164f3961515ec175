package io.lineal.check.load;

import io.lineal.admin.ClientCredentials;
import io.lineal.client.ClientBuilder;
import io.lineal.client.LinealClient;
import io.lineal.config.Address;
import io.lineal.config.ClusterConfig;
import io.lineal.security.CertificateAuthority;
import io.lineal.security.Credential;
import io.lineal.security.SecurityDirectory;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import javax.net.ServerSocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/** Opens connections of every interface: with TLS and a token if the cluster is secured. */
final class Connector {
  private static final Duration RELAY_CERTIFICATE_VALIDITY = Duration.ofDays(1);

  private final @Nullable SSLContext tls;
  private final String token;

  private Connector(@Nullable SSLContext tls, String token) {
    this.tls = tls;
    this.token = token;
  }

  static Connector forCluster(ClusterConfig config) throws IOException {
    Optional<SecurityDirectory> directory = SecurityDirectory.find(config);
    if (directory.isEmpty()) {
      return new Connector(null, "");
    }
    return new Connector(
        buildContext(
            SslContextBuilder.forClient().trustManager(directory.get().getTrustFile().toFile())),
        ClientCredentials.getDefaultToken(directory).strip());
  }

  /**
   * Returns the connector for both ends of a loopback relay. The relay must read the frames, so it
   * terminates TLS, with a temporary CA that only this connector trusts.
   */
  Connector forRelay() throws IOException {
    if (tls == null) {
      return this;
    }
    Instant expiry = Instant.now().plus(RELAY_CERTIFICATE_VALIDITY);
    CertificateAuthority authority =
        CertificateAuthority.create(new X500Principal("CN=Relay CA"), expiry);
    Credential credential =
        authority.issueCredential(
            "relay", InetAddress.getLoopbackAddress().getHostAddress(), expiry);
    return new Connector(
        buildContext(
            SslContextBuilder.forServer(credential.key(), credential.certificate())
                .trustManager(authority.credential().certificate())),
        token);
  }

  Connector withToken(String value) {
    return new Connector(tls, value);
  }

  /** Returns the token, or an empty string if there is none. */
  String getToken() {
    return token;
  }

  ClientBuilder createClientBuilder() {
    return tls == null ? LinealClient.builder() : LinealClient.builder().tls(tls).token(token);
  }

  /**
   * The client runs on virtual threads, as the calls do, so {@link TaskScheduler} notices its
   * backlog.
   */
  HttpClient createHttpClient() {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .executor(Thread::startVirtualThread);
    return (tls == null ? builder : builder.sslContext(tls)).build();
  }

  HttpRequest.Builder createHttpRequest(Address address, String pathAndQuery) {
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(
            URI.create((tls == null ? "http://" : "https://") + address + pathAndQuery));
    return token.isEmpty() ? builder : builder.header("Authorization", "Bearer " + token);
  }

  /** With TLS, the first read or write makes the handshake. */
  Socket openSocket(Address address, Duration connectTimeout) throws IOException {
    Socket socket = new Socket(Proxy.NO_PROXY);
    socket.connect(address.toSocketAddress(), (int) connectTimeout.toMillis());
    socket.setTcpNoDelay(true);
    if (tls == null) {
      return socket;
    }
    SSLSocket secured =
        (SSLSocket)
            tls.getSocketFactory().createSocket(socket, address.host(), address.port(), true);
    SSLParameters parameters = secured.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    secured.setSSLParameters(parameters);
    return secured;
  }

  ServerSocket openLoopbackListener() throws IOException {
    ServerSocketFactory factory =
        tls == null ? ServerSocketFactory.getDefault() : tls.getServerSocketFactory();
    return factory.createServerSocket(0, 0, InetAddress.getLoopbackAddress());
  }

  private static SSLContext buildContext(SslContextBuilder builder) throws SSLException {
    return ((JdkSslContext) builder.sslProvider(SslProvider.JDK).build()).context();
  }
}
