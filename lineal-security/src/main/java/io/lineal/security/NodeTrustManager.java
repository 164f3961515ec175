package io.lineal.security;

import io.lineal.security.audit.Origin;
import io.netty.util.NetUtil;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/** Also refuses revoked certificates, and logs each certificate that it refuses of a client. */
final class NodeTrustManager extends X509ExtendedTrustManager {
  private static final String INTERFACE_NAME = "tls";

  private interface Check {
    void run() throws CertificateException;
  }

  private final X509ExtendedTrustManager delegate;
  private final RevocationEnforcer revocations;

  NodeTrustManager(X509ExtendedTrustManager delegate, RevocationEnforcer revocations) {
    this.delegate = delegate;
    this.revocations = revocations;
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    checkClient(
        chain, Origin.of(INTERFACE_NAME, null), () -> delegate.checkClientTrusted(chain, authType));
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkClient(
        chain,
        Origin.of(INTERFACE_NAME, socket.getRemoteSocketAddress()),
        () -> delegate.checkClientTrusted(chain, authType, socket));
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    String host = engine.getPeerHost();
    Origin origin =
        new Origin(
            INTERFACE_NAME,
            host == null ? null : NetUtil.createInetAddressFromIpAddressString(host),
            Math.max(engine.getPeerPort(), 0));
    checkClient(chain, origin, () -> delegate.checkClientTrusted(chain, authType, engine));
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    delegate.checkServerTrusted(chain, authType);
    checkNotRevoked(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    delegate.checkServerTrusted(chain, authType, socket);
    checkNotRevoked(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    delegate.checkServerTrusted(chain, authType, engine);
    checkNotRevoked(chain[0]);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return delegate.getAcceptedIssuers();
  }

  private void checkClient(X509Certificate[] chain, Origin origin, Check chainCheck)
      throws CertificateException {
    String reason = "invalid_certificate";
    try {
      chainCheck.run();
      reason = "revoked_certificate";
      checkNotRevoked(chain[0]);
    } catch (CertificateException refusal) {
      revocations.logRefusal(chain[0], origin, reason);
      throw refusal;
    }
  }

  private void checkNotRevoked(X509Certificate certificate) throws CertificateException {
    if (revocations.getList().isRevoked(certificate)) {
      throw new CertificateException(
          "the certificate is revoked: " + Credential.describe(certificate));
    }
  }
}
