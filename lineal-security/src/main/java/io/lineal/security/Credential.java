package io.lineal.security;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Locale;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.X509KeyManager;

/** A private key and its certificate. */
public record Credential(PrivateKey key, X509Certificate certificate) {
  /** The password of a key store that exists only in memory. */
  private static final char[] NO_PASSWORD = {};

  public X509KeyManager createKeyManager() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    store.setKeyEntry("node", key, NO_PASSWORD, new X509Certificate[] {certificate});
    KeyManagerFactory factory =
        KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    factory.init(store, NO_PASSWORD);
    return (X509KeyManager) factory.getKeyManagers()[0];
  }

  /** Omits the key, so that it cannot reach a log. */
  @Override
  public String toString() {
    return describe(certificate);
  }

  static String describe(X509Certificate certificate) {
    return String.format(
        Locale.ROOT,
        "%s, serial %x, valid until %s",
        certificate.getSubjectX500Principal(),
        certificate.getSerialNumber(),
        certificate.getNotAfter().toInstant());
  }
}
