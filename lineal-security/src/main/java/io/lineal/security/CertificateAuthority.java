package io.lineal.security;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Date;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * A cluster's own CA. It signs node certificates and nothing else, so its signature is what proves
 * that a peer is a node. Clients have tokens.
 */
public record CertificateAuthority(Credential credential) {
  /** Makes a new certificate valid on a host whose clock is behind. */
  private static final Duration BACKDATING = Duration.ofHours(1);

  private static final int SERIAL_BITS = 127;
  private static final SecureRandom RANDOM = new SecureRandom();

  public static CertificateAuthority create(X500Principal subject, Instant expiry)
      throws IOException {
    try {
      KeyPair keys = generateKeys();
      X509v3CertificateBuilder builder =
          createBuilder(subject, subject, keys.getPublic(), computeStartTime(), expiry)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      return new CertificateAuthority(
          new Credential(keys.getPrivate(), signCertificate(builder, keys.getPrivate())));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot create a CA: " + e.getMessage(), e);
    }
  }

  /** Creates a key and a certificate with which a node acts as a TLS server and as a TLS client. */
  public Credential issueCredential(String nodeName, String host, Instant expiry)
      throws IOException {
    return issueCredential(nodeName, host, computeStartTime(), expiry);
  }

  /** Returns the usual {@code notBefore} of a certificate that is issued now. */
  static Instant computeStartTime() {
    return Instant.now().minus(BACKDATING).truncatedTo(ChronoUnit.SECONDS);
  }

  Credential issueCredential(String nodeName, String host, Instant startTime, Instant expiry)
      throws IOException {
    X509Certificate issuer = credential.certificate();
    int hostType =
        NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)
            ? GeneralName.iPAddress
            : GeneralName.dNSName;
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    try {
      KeyPair keys = generateKeys();
      X509v3CertificateBuilder builder =
          createBuilder(
                  issuer.getSubjectX500Principal(),
                  new X500Principal("CN=" + nodeName),
                  keys.getPublic(),
                  startTime,
                  expiry)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
              .addExtension(
                  Extension.subjectAlternativeName,
                  false,
                  new GeneralNames(new GeneralName(hostType, host)))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(issuer.getPublicKey()));
      return new Credential(keys.getPrivate(), signCertificate(builder, credential.key()));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot issue a certificate to " + nodeName + ": " + e.getMessage(), e);
    }
  }

  /** Returns the name to which {@link #issueCredential} has issued {@code certificate}. */
  static String getNodeName(X509Certificate certificate) {
    return certificate.getSubjectX500Principal().getName().replaceFirst("^CN=", "");
  }

  boolean isIssuerOf(X509Certificate certificate) {
    try {
      certificate.verify(credential.certificate().getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Principal issuer, X500Principal subject, PublicKey key, Instant startTime, Instant expiry)
      throws GeneralSecurityException, IOException {
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(SERIAL_BITS, RANDOM),
            Date.from(startTime),
            Date.from(expiry),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static X509Certificate signCertificate(X509v3CertificateBuilder builder, PrivateKey key)
      throws CertificateException, OperatorCreationException {
    return new JcaX509CertificateConverter()
        .getCertificate(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
  }
}
