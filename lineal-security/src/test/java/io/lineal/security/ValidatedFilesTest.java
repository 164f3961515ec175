package io.lineal.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The files that ZooKeeper's client reads for each of its connections. */
final class ValidatedFilesTest {
  @TempDir Path root;

  @Test
  void followARotationButNotAnInvalidFile() throws IOException {
    SecurityDirectory directory = new SecurityDirectory(root);
    Instant expiry = Instant.now().plusSeconds(3600);
    CertificateAuthority authority =
        CertificateAuthority.create(new X500Principal("CN=test"), expiry);
    List<X509Certificate> trusted = List.of(authority.credential().certificate());
    SecurityDirectory.writePublic(directory.getTrustFile(), Pem.formatCertificates(trusted));
    Credential first = authority.issueCredential("a", "a.example", expiry);
    SecurityDirectory.writeSecret(directory.getNodeFile("a"), Pem.formatCredential(first));
    NodeTls tls = new NodeTls(directory, "a");
    assertThat(Pem.readCredential(tls.getCredentialFile())).isEqualTo(first);
    Credential renewed = authority.issueCredential("a", "a.example", expiry);
    SecurityDirectory.writeSecret(directory.getNodeFile("a"), Pem.formatCredential(renewed));
    tls.reloadFiles();

    SecurityDirectory.writeSecret(directory.getNodeFile("a"), Pem.formatCredential(first));
    SecurityDirectory.writePublic(directory.getTrustFile(), "");

    assertThatThrownBy(tls::reloadFiles).isInstanceOf(IOException.class);
    assertThat(Pem.readCredential(tls.getCredentialFile())).isEqualTo(renewed);
    assertThat(Pem.readCertificates(tls.getTrustFile())).isEqualTo(trusted);
  }
}
