package io.lineal.security;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.util.encoders.DecoderException;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;

/** The PEM text of certificates and of PKCS #8 elliptic-curve keys. */
final class Pem {
  private static final String CERTIFICATE = "CERTIFICATE";
  private static final String PRIVATE_KEY = "PRIVATE KEY";

  private Pem() {}

  /** Returns at least one certificate. */
  static List<X509Certificate> readCertificates(Path file) throws IOException {
    return parseCertificates(file, Files.readString(file));
  }

  static Credential readCredential(Path file) throws IOException {
    String text = Files.readString(file);
    byte[] key = parseBlocks(file, text, PRIVATE_KEY).getFirst();
    try {
      return new Credential(
          KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(key)),
          parseCertificates(file, text).getFirst());
    } catch (GeneralSecurityException e) {
      throw new IOException(file + ": expected an elliptic-curve key: " + e.getMessage(), e);
    }
  }

  static String formatCertificates(List<X509Certificate> certificates) throws IOException {
    StringBuilder text = new StringBuilder();
    for (X509Certificate certificate : certificates) {
      try {
        text.append(formatBlock(CERTIFICATE, certificate.getEncoded()));
      } catch (CertificateException e) {
        throw new IOException("cannot encode a certificate", e);
      }
    }
    return text.toString();
  }

  static String formatCredential(Credential credential) throws IOException {
    return formatBlock(PRIVATE_KEY, credential.key().getEncoded())
        + formatCertificates(List.of(credential.certificate()));
  }

  private static List<X509Certificate> parseCertificates(Path file, String text)
      throws IOException {
    List<X509Certificate> certificates = new ArrayList<>();
    try {
      CertificateFactory factory = CertificateFactory.getInstance("X.509");
      for (byte[] block : parseBlocks(file, text, CERTIFICATE)) {
        certificates.add(
            (X509Certificate) factory.generateCertificate(new ByteArrayInputStream(block)));
      }
    } catch (CertificateException e) {
      throw new IOException(file + ": invalid certificate: " + e.getMessage(), e);
    }
    return certificates;
  }

  private static List<byte[]> parseBlocks(Path file, String text, String type) throws IOException {
    List<byte[]> blocks = new ArrayList<>();
    try (PemReader reader = new PemReader(new StringReader(text))) {
      for (PemObject block = reader.readPemObject();
          block != null;
          block = reader.readPemObject()) {
        if (block.getType().equals(type)) {
          blocks.add(block.getContent());
        }
      }
    } catch (IOException | DecoderException e) {
      throw new IOException(file + ": invalid PEM: " + e.getMessage(), e);
    }
    if (blocks.isEmpty()) {
      throw new IOException(file + ": expected a PEM block of type " + type);
    }
    return blocks;
  }

  private static String formatBlock(String type, byte[] content) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, content));
    }
    return text.toString();
  }
}
