package io.lineal.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509KeyManager;
import javax.net.ssl.X509TrustManager;

/**
 * One version of a node's key and trusted CAs. Its TLS sessions cannot be resumed in the next.
 *
 * @param context for blocking sockets and ZooKeeper
 * @param channelServerContext uses BoringSSL where Netty has it, as does {@code
 *     channelClientContext}, because the JDK's engine costs several times as much per byte
 *     (journal/security.md)
 */
record TlsMaterial(
    Credential credential,
    List<X509Certificate> authorities,
    X509KeyManager keyManager,
    X509TrustManager trustManager,
    SSLContext context,
    SslContext channelServerContext,
    SslContext channelClientContext) {
  /** A resumed session skips the validation of certificates. */
  private static final int SESSION_TIMEOUT_SECONDS = 600;

  private static final List<String> PROTOCOLS = List.of("TLSv1.3", "TLSv1.2");

  /** Fails if {@code credential} has expired, or is from none of {@code authorities}. */
  static TlsMaterial create(
      Credential credential, List<X509Certificate> authorities, RevocationEnforcer revocations)
      throws GeneralSecurityException, IOException {
    X509ExtendedTrustManager chainChecker = createTrustManager(authorities);
    chainChecker.checkClientTrusted(new X509Certificate[] {credential.certificate()}, "EC");
    X509TrustManager trustManager = new NodeTrustManager(chainChecker, revocations);
    X509KeyManager keyManager = credential.createKeyManager();
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(new KeyManager[] {keyManager}, new TrustManager[] {trustManager}, null);
    context.getServerSessionContext().setSessionTimeout(SESSION_TIMEOUT_SECONDS);
    return new TlsMaterial(
        credential,
        authorities,
        keyManager,
        trustManager,
        context,
        SslContextBuilder.forServer(keyManager)
            .trustManager(trustManager)
            .protocols(PROTOCOLS)
            .clientAuth(ClientAuth.OPTIONAL)
            .sessionTimeout(SESSION_TIMEOUT_SECONDS)
            .build(),
        SslContextBuilder.forClient()
            .keyManager(keyManager)
            .trustManager(trustManager)
            .protocols(PROTOCOLS)
            .endpointIdentificationAlgorithm("HTTPS")
            .build());
  }

  private static X509ExtendedTrustManager createTrustManager(List<X509Certificate> authorities)
      throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    for (X509Certificate authority : authorities) {
      store.setCertificateEntry("ca" + store.size(), authority);
    }
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(store);
    return (X509ExtendedTrustManager) factory.getTrustManagers()[0];
  }
}
