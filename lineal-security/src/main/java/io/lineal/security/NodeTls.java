package io.lineal.security;

import io.lineal.config.Address;
import io.lineal.security.audit.AuditEvent;
import io.lineal.security.audit.AuditLog;
import io.lineal.security.audit.Origin;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.X509KeyManager;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The TLS endpoints of one node. A new connection uses the files as last loaded. Thread-safe. */
public final class NodeTls {
  private static final Logger LOG = LoggerFactory.getLogger(NodeTls.class);

  private final Path credentialFile;
  private final Path trustFile;
  private final Path revocationFile;
  private final AuditLog auditLog;
  private final RevocationEnforcer revocations;
  private final @Nullable String host;
  private final MemoryFile validatedCredential = new MemoryFile();
  private final MemoryFile validatedAuthorities = new MemoryFile();
  private volatile TlsMaterial material;

  /** Uses the node's credential only as a client, for which its host does not matter. */
  public NodeTls(SecurityDirectory directory, String nodeName) throws IOException {
    this(directory, nodeName, null, AuditLog.DISCARDING);
  }

  /** Refuses, now and at each reload, a certificate that is not valid for {@code host}. */
  NodeTls(SecurityDirectory directory, String nodeName, @Nullable String host, AuditLog auditLog)
      throws IOException {
    this.auditLog = auditLog;
    this.host = host;
    credentialFile = directory.getNodeFile(nodeName);
    trustFile = directory.getTrustFile();
    if (!Files.exists(credentialFile)) {
      throw new IOException(
          credentialFile + " does not exist; create it with 'lineal certs create'");
    }
    revocationFile = directory.getRevocationFile();
    revocations = new RevocationEnforcer(RevocationList.read(revocationFile), auditLog);
    Credential credential = Pem.readCredential(credentialFile);
    checkNotRevoked(credential);
    material = createMaterial(credential, Pem.readCertificates(trustFile));
  }

  /** Returns a PEM file with the credential in use. The file on disk may have become invalid. */
  public Path getCredentialFile() throws IOException {
    return validatedCredential.write(Pem.formatCredential(material.credential()));
  }

  public Instant getCertificateExpiry() {
    return material.credential().certificate().getNotAfter().toInstant();
  }

  /** Returns false if this node's certificate has expired or is revoked. */
  public boolean isCertificateValid() {
    return !Instant.now().isAfter(getCertificateExpiry())
        && !revocations.getList().isRevoked(material.credential().certificate());
  }

  /** Like {@link #getCredentialFile}, for the trusted CAs. */
  public Path getTrustFile() throws IOException {
    return validatedAuthorities.write(Pem.formatCertificates(material.authorities()));
  }

  /** Returns a context that follows every later rotation and revocation. */
  public SSLContext getContext() {
    return new DelegatingContext(() -> material.context(), revocations);
  }

  public X509KeyManager getKeyManager() {
    return material.keyManager();
  }

  public X509TrustManager getTrustManager() {
    return material.trustManager();
  }

  /** Creates the handler for a port that clients share with nodes; see {@link #isNode}. */
  public SslHandler createServerHandler(Channel channel) {
    InetSocketAddress peer = (InetSocketAddress) channel.remoteAddress();
    // The signatures of many handshakes must not delay the requests of an event loop.
    return trackHandler(
        material
            .channelServerContext()
            .newHandler(
                PooledByteBufAllocator.DEFAULT,
                peer == null ? null : peer.getHostString(),
                peer == null ? -1 : peer.getPort(),
                ForkJoinPool.commonPool()));
  }

  /** Creates the handler for a connection to the node at {@code address}. */
  public SslHandler createClientHandler(Address address) {
    return trackHandler(
        material
            .channelClientContext()
            .newHandler(PooledByteBufAllocator.DEFAULT, address.host(), address.port()));
  }

  /**
   * Closes the channel of {@code handler} once its peer's certificate is revoked, and returns it.
   */
  public SslHandler trackHandler(SslHandler handler) {
    revocations.trackHandler(handler);
    return handler;
  }

  /**
   * Passes a library's {@code connection} to {@code closer} once {@code peer} is revoked. That must
   * neither block nor refer to the connection.
   */
  public <T> void trackConnection(
      Class<T> type, T connection, X509Certificate peer, Consumer<T> closer) {
    revocations.trackConnection(type, connection, peer, closer);
  }

  /** Secures a socket that is connected to the node at {@code host}. */
  public Socket wrapClientSocket(Socket socket, String host) throws IOException {
    SSLSocket secured =
        (SSLSocket)
            getContext().getSocketFactory().createSocket(socket, host, socket.getPort(), true);
    secured.setTcpNoDelay(true);
    secured.setSSLParameters(addHostVerification(secured.getSSLParameters()));
    return secured;
  }

  /** Secures an accepted socket of a port that only nodes may use. */
  public Socket wrapServerSocket(Socket socket) throws IOException {
    SSLSocket secured =
        (SSLSocket) getContext().getSocketFactory().createSocket(socket, null, true);
    secured.setTcpNoDelay(true);
    secured.setNeedClientAuth(true);
    return secured;
  }

  /** Returns true if the peer of {@code channel} has proved in its handshake that it is a node. */
  public static boolean isNode(Channel channel) {
    return isNode(channel, Instant.now());
  }

  /** Logs that the peer of {@code channel} has claimed to be a node, without a certificate. */
  public void logMissingCertificate(Channel channel) {
    Origin origin = Origin.of("native", channel.remoteAddress());
    auditLog.addEvent(AuditEvent.forFailedAuthentication(null, origin, "no_certificate", null));
  }

  /** Returns the name in the peer's certificate, or null unless {@link #isNode} is true. */
  public static @Nullable String findNodeName(Channel channel) {
    X509Certificate peer = findPeerCertificate(channel, Instant.now());
    return peer == null ? null : CertificateAuthority.getNodeName(peer);
  }

  static boolean isNode(Channel channel, Instant now) {
    return findPeerCertificate(channel, now) != null;
  }

  /** A resumed session skips the validation, and BoringSSL's TLS 1.3 tickets last for two days. */
  private static @Nullable X509Certificate findPeerCertificate(Channel channel, Instant now) {
    SslHandler handler = channel.pipeline().get(SslHandler.class);
    try {
      return handler != null
              && handler.engine().getSession().getPeerCertificates()[0]
                  instanceof X509Certificate peer
              && !now.isAfter(peer.getNotAfter().toInstant())
          ? peer
          : null;
    } catch (SSLPeerUnverifiedException _) {
      return null;
    }
  }

  /** If the files are invalid, this throws, and the previous ones remain in use. */
  void reloadFiles() throws IOException {
    Credential credential = Pem.readCredential(credentialFile);
    List<X509Certificate> authorities = Pem.readCertificates(trustFile);
    if (!credential.equals(material.credential()) || !authorities.equals(material.authorities())) {
      if (!credential.equals(material.credential())) {
        checkNotRevoked(credential);
      }
      material = createMaterial(credential, authorities);
      String summary = "certificate=[" + credential + "] trusted_ca_count=" + authorities.size();
      LOG.info("{}", summary);
      auditLog.addEvent(AuditEvent.forChange("load_certificates", summary));
    }
  }

  /**
   * Applies the revocation list, whatever the other files contain. This throws if the list is
   * invalid, and then the previous one remains.
   */
  public void reloadRevocations() throws IOException {
    try {
      RevocationList list = RevocationList.read(revocationFile);
      if (!list.equals(revocations.getList())) {
        revocations.setList(list);
        String summary = "min_not_before=" + new TreeMap<>(list.minStartTimes());
        auditLog.addEvent(AuditEvent.forChange("load_revocations", summary));
        if (list.isRevoked(material.credential().certificate())) {
          LOG.error("This node's certificate is revoked; replace it with 'lineal certs renew'");
        }
        // A resumed session would skip the trust manager, and new contexts resume none.
        material = createMaterial(material.credential(), material.authorities());
        LOG.info("Loaded the revocations {}", summary);
      }
    } finally {
      revocations.closeRevokedConnections();
    }
  }

  private void checkNotRevoked(Credential credential) throws IOException {
    if (revocations.getList().isRevoked(credential.certificate())) {
      throw new IOException(
          "%s (%s) is revoked by %s; replace it with 'lineal certs renew'"
              .formatted(credentialFile, credential, revocationFile));
    }
  }

  private TlsMaterial createMaterial(Credential credential, List<X509Certificate> authorities)
      throws IOException {
    try {
      if (host != null) {
        CertificateHosts.checkHost(credential.certificate(), host);
      }
      return TlsMaterial.create(credential, authorities, revocations);
    } catch (SSLPeerUnverifiedException e) {
      throw new IOException(
          "%s: %s; replace it with 'lineal certs renew'".formatted(credentialFile, e.getMessage()),
          e);
    } catch (GeneralSecurityException e) {
      throw new IOException(
          "%s (%s) has expired or is not from a CA in %s: %s"
              .formatted(credentialFile, credential, trustFile, e.getMessage()),
          e);
    }
  }

  private static SSLParameters addHostVerification(SSLParameters parameters) {
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    return parameters;
  }
}
