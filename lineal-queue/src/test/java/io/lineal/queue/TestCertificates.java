package io.lineal.queue;

import io.lineal.security.CertificateAuthority;
import io.lineal.security.Credential;
import io.lineal.security.NodeTls;
import io.lineal.security.SecurityDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.Base64;
import javax.security.auth.x500.X500Principal;

/** A security directory whose certificates are for 127.0.0.1. */
public final class TestCertificates {
  private final Instant expiry = Instant.now().plusSeconds(3600);
  private final CertificateAuthority authority;
  private final SecurityDirectory directory;

  public TestCertificates(Path root) throws IOException, GeneralSecurityException {
    authority = CertificateAuthority.create(new X500Principal("CN=ca"), expiry);
    directory = new SecurityDirectory(root);
    Files.createDirectories(root.resolve("nodes"));
    Files.writeString(
        directory.getTrustFile(),
        formatPem("CERTIFICATE", authority.credential().certificate().getEncoded()));
  }

  public NodeTls createTls(String nodeName) throws IOException, GeneralSecurityException {
    Credential credential = authority.issueCredential(nodeName, "127.0.0.1", expiry);
    Files.writeString(
        directory.getNodeFile(nodeName),
        formatPem("PRIVATE KEY", credential.key().getEncoded())
            + formatPem("CERTIFICATE", credential.certificate().getEncoded()));
    return new NodeTls(directory, nodeName);
  }

  /** Replaces the revocation list. */
  public void revokeNode(String nodeName) throws IOException {
    Files.writeString(
        directory.getRevocationFile(),
        "format = 1\n[[nodes]]\nname = '" + nodeName + "'\nmin_not_before = '" + expiry + "'\n");
  }

  private static String formatPem(String type, byte[] bytes) {
    String text = Base64.getMimeEncoder().encodeToString(bytes);
    return "-----BEGIN " + type + "-----\n" + text + "\n-----END " + type + "-----\n";
  }
}
