package io.lineal.security;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509KeyManager;
import javax.net.ssl.X509TrustManager;

/**
 * One generation of a node's key and trusted CAs. Its TLS sessions cannot be resumed in the next.
 */
record TlsMaterial(
    Credential credential,
    List<X509Certificate> authorities,
    X509KeyManager keyManager,
    X509TrustManager trustManager,
    SSLContext context) {
  /** A resumed session skips the validation of certificates. */
  private static final int SESSION_TIMEOUT_SECONDS = 600;

  /** Fails if the node's peers would refuse {@code credential}. */
  static TlsMaterial create(Credential credential, List<X509Certificate> authorities)
      throws GeneralSecurityException, IOException {
    X509TrustManager trustManager = createTrustManager(authorities);
    trustManager.checkClientTrusted(new X509Certificate[] {credential.certificate()}, "EC");
    X509KeyManager keyManager = credential.createKeyManager();
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(new KeyManager[] {keyManager}, new TrustManager[] {trustManager}, null);
    context.getServerSessionContext().setSessionTimeout(SESSION_TIMEOUT_SECONDS);
    return new TlsMaterial(credential, authorities, keyManager, trustManager, context);
  }

  private static X509TrustManager createTrustManager(List<X509Certificate> authorities)
      throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    for (X509Certificate authority : authorities) {
      store.setCertificateEntry("ca" + store.size(), authority);
    }
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(store);
    return (X509TrustManager) factory.getTrustManagers()[0];
  }
}
