package io.lineal.security;

import io.lineal.config.Address;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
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
  private final @Nullable String host;
  private final MemoryFile validatedCredential = new MemoryFile();
  private final MemoryFile validatedAuthorities = new MemoryFile();
  private volatile TlsMaterial material;

  /** Uses the node's credential only as a client, for which its host does not matter. */
  public NodeTls(SecurityDirectory directory, String nodeName) throws IOException {
    this(directory, nodeName, null);
  }

  /** Refuses, now and at each reload, a certificate that is not valid for {@code host}. */
  NodeTls(SecurityDirectory directory, String nodeName, @Nullable String host) throws IOException {
    this.host = host;
    credentialFile = directory.getNodeFile(nodeName);
    trustFile = directory.getTrustFile();
    if (!Files.exists(credentialFile)) {
      throw new IOException(
          credentialFile + " does not exist; create it with 'lineal certs create'");
    }
    material = createMaterial(Pem.readCredential(credentialFile), Pem.readCertificates(trustFile));
  }

  /** Returns a PEM file with the credential in use. The file on disk may have become invalid. */
  public Path getCredentialFile() throws IOException {
    return validatedCredential.write(Pem.formatCredential(material.credential()));
  }

  public Instant getCertificateExpiry() {
    return material.credential().certificate().getNotAfter().toInstant();
  }

  /** Like {@link #getCredentialFile}, for the trusted CAs. */
  public Path getTrustFile() throws IOException {
    return validatedAuthorities.write(Pem.formatCertificates(material.authorities()));
  }

  /** Returns a context that follows every later rotation. */
  public SSLContext getContext() {
    return new DelegatingContext(() -> material.context());
  }

  public X509KeyManager getKeyManager() {
    return material.keyManager();
  }

  public X509TrustManager getTrustManager() {
    return material.trustManager();
  }

  /** Creates the handler for a port that clients share with nodes; see {@link #isNode}. */
  public SslHandler createServerHandler() {
    // The signatures of many handshakes must not delay the requests of an event loop.
    return material
        .channelServerContext()
        .newHandler(PooledByteBufAllocator.DEFAULT, ForkJoinPool.commonPool());
  }

  /** Creates the handler for a connection to the node at {@code address}. */
  public SslHandler createClientHandler(Address address) {
    return material
        .channelClientContext()
        .newHandler(PooledByteBufAllocator.DEFAULT, address.host(), address.port());
  }

  /** Secures a socket that is connected to the node at {@code host}. */
  public Socket wrapClientSocket(Socket socket, String host) throws IOException {
    SSLSocket secured =
        (SSLSocket)
            material
                .context()
                .getSocketFactory()
                .createSocket(socket, host, socket.getPort(), true);
    secured.setTcpNoDelay(true);
    secured.setSSLParameters(addHostVerification(secured.getSSLParameters()));
    return secured;
  }

  /** Secures an accepted socket of a port that only nodes may use. */
  public Socket wrapServerSocket(Socket socket) throws IOException {
    SSLSocket secured =
        (SSLSocket) material.context().getSocketFactory().createSocket(socket, null, true);
    secured.setTcpNoDelay(true);
    secured.setNeedClientAuth(true);
    return secured;
  }

  /** Returns true if the peer of {@code channel} has proved in its handshake that it is a node. */
  public static boolean isNode(Channel channel) {
    return isNode(channel, Instant.now());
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
      material = createMaterial(credential, authorities);
      LOG.info("certificate=[{}] trusted_ca_count={}", credential, authorities.size());
    }
  }

  private TlsMaterial createMaterial(Credential credential, List<X509Certificate> authorities)
      throws IOException {
    try {
      if (host != null) {
        CertificateHosts.checkHost(credential.certificate(), host);
      }
      return TlsMaterial.create(credential, authorities);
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
