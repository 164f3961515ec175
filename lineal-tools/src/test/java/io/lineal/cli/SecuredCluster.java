package io.lineal.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.lineal.client.ClientBuilder;
import io.lineal.client.LinealClient;
import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.NodeConfig;
import io.lineal.config.SiteConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.Limits;
import io.lineal.security.CertificateAuthority;
import io.lineal.security.Credential;
import io.lineal.security.SecurityAdmin;
import io.lineal.security.SecurityDirectory;
import io.lineal.security.audit.FileAuditLog;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** A secured local cluster of real processes, and TLS connections to it. */
final class SecuredCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final LocalCluster cluster;

  SecuredCluster(int siteCount, int storageNodeCount, int queueNodeCount) throws IOException {
    cluster =
        LocalCluster.start(
            ClusterOptions.forTemporaryDirectory()
                .withSecure(true)
                .withSiteCount(siteCount)
                .withStorageNodeCount(storageNodeCount)
                .withQueueNodeCount(queueNodeCount));
  }

  LocalCluster getCluster() {
    return cluster;
  }

  SiteConfig getSite() {
    return cluster.getConfig().sites().getFirst();
  }

  StorageNodeConfig getNode() {
    return getSite().storageNodes().getFirst();
  }

  SecurityDirectory getSecurityDirectory() {
    return SecurityDirectory.find(cluster.getConfig()).orElseThrow();
  }

  String readAdminToken() throws IOException {
    return Files.readString(getSecurityDirectory().getAdminTokenFile()).strip();
  }

  CommandResult runCommand(Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--directory", cluster.getDirectory()))
            .toArray());
  }

  /** Adds an identity, waits until every storage node knows it, and returns its token. */
  String addIdentity(String name, String... options) {
    String token =
        runCommand(Stream.concat(Stream.of("identity", "add", name), Stream.of(options)).toArray())
            .assertSuccess()
            .output()
            .strip();
    for (StorageNodeConfig node : cluster.getConfig().getStorageNodes()) {
      await().atMost(TIMEOUT).until(() -> readLog(node).contains(name + "["));
    }
    return token;
  }

  String readLog(NodeConfig node) throws IOException {
    return Files.readString(cluster.getLogFile(node.name()));
  }

  /** Returns the audit lines of all nodes, which may end with a partial line. */
  String readAuditLogs() throws IOException {
    StringBuilder lines = new StringBuilder();
    for (NodeConfig node : cluster.getConfig().getNodes()) {
      Path directory = node.dataDirectory().resolve(FileAuditLog.DIRECTORY_NAME);
      if (Files.exists(directory)) {
        try (Stream<Path> files = Files.list(directory)) {
          for (Path file : files.sorted().toList()) {
            lines.append(Files.readString(file));
          }
        }
      }
    }
    return lines.toString();
  }

  /** Returns the member of an audit line that stands for {@code key}. */
  String formatAuditKey(String key) throws IOException {
    JsonNode digests = runCommand("encryption", "hash-keys", key).parseJson();
    return "'key_hmac':'" + digests.findValue("key_hmac").asText() + "'";
  }

  /** Waits for an audit line with {@code members}, which are JSON with single quotes. */
  void waitForAuditLine(String... members) {
    List<String> expected = Stream.of(members).map(member -> member.replace('\'', '"')).toList();
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(readAuditLogs().lines())
                    .as("a line with %s", expected)
                    .anyMatch(line -> expected.stream().allMatch(line::contains)));
  }

  ClientBuilder createBuilder(String token) {
    return createBuilder(getNode(), token);
  }

  ClientBuilder createBuilder(StorageNodeConfig seed, String token) {
    return LinealClient.builder()
        .seeds(List.of(seed.getNativeAddress().toString()))
        .timeout(Limits.MAX_TIMEOUT)
        .connectTimeout(TIMEOUT)
        .tls(getSecurityDirectory().getTrustFile())
        .token(token);
  }

  CertificateAuthority readAuthority() throws IOException {
    try (SecurityAdmin admin = new SecurityAdmin(cluster.getConfig())) {
      return admin.readAuthority();
    }
  }

  /**
   * Returns a context that trusts the newest CA and presents {@code credential}, if there is one.
   */
  SSLContext createContext(@Nullable Credential credential) throws IOException {
    try {
      KeyStore store = KeyStore.getInstance("PKCS12");
      store.load(null, null);
      store.setCertificateEntry("ca", readAuthority().credential().certificate());
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(
          credential == null ? new KeyManager[0] : new KeyManager[] {credential.createKeyManager()},
          trust.getTrustManagers(),
          null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  static Socket connectPlain(int port) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    return socket;
  }

  static SSLSocket startTls(SSLContext context, Socket socket) throws IOException {
    return (SSLSocket)
        context.getSocketFactory().createSocket(socket, "127.0.0.1", socket.getPort(), true);
  }

  /** Sends {@code request} over TLS, and returns all that arrives until the server closes. */
  static String exchangeText(SSLContext context, int port, String request) throws IOException {
    try (Socket socket = startTls(context, connectPlain(port))) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  /** Returns the whole response. An empty {@code authorization} omits the header. */
  String sendHttp(String authorization, String methodAndPath, String body) throws IOException {
    String header = authorization.isEmpty() ? "" : "Authorization: " + authorization + "\r\n";
    return exchangeText(
        createContext(null),
        getNode().httpPort(),
        String.format(
            Locale.ROOT,
            "%s HTTP/1.0\r\n%sContent-Length: %d\r\n\r\n%s",
            methodAndPath,
            header,
            body.length(),
            body));
  }

  /** Pipelines inline commands on a new connection, and returns the lines of their replies. */
  List<String> sendRedis(String... commands) throws IOException {
    List<String> lines =
        exchangeText(
                createContext(null),
                getNode().respPort(),
                String.join("\r\n", commands) + "\r\nQUIT\r\n")
            .lines()
            .toList();
    return lines.subList(0, lines.size() - 1);
  }

  @Override
  public void close() throws IOException {
    cluster.close();
  }
}
