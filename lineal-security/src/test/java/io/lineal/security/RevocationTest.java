package io.lineal.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.config.ClusterConfig;
import io.lineal.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RevocationTest {
  private static final Duration VALIDITY = Duration.ofDays(1);

  private ClusterConfig config;
  private SecurityDirectory directory;
  private SecurityAdmin admin;

  @BeforeEach
  void createDirectory(@TempDir Path root) throws IOException {
    String text =
        """
        name = "test"
        partitions = 1
        replicas = 1
        security_directory = "security"
        [[sites]]
        name = "west"
        [[sites.storage_nodes]]
        name = "a"
        host = "127.0.0.1"
        data_directory = "a"
        native_port = 1100
        http_port = 1101
        resp_port = 1200
        [[sites.queue_nodes]]
        name = "q"
        host = "127.0.0.1"
        data_directory = "q"
        bookie_port = 1001
        zookeeper_port = 1002
        quorum_port = 1003
        election_port = 1004
        repair_port = 1005
        """;
    config = ClusterConfig.read(Files.writeString(root.resolve("cluster.toml"), text), false);
    directory = SecurityDirectory.find(config).orElseThrow();
    admin = new SecurityAdmin(config);
    admin.createMissingFiles(VALIDITY);
  }

  @AfterEach
  void closeAdmin() throws IOException {
    admin.close();
  }

  /** Many steps fall into one second, which is the resolution of a certificate's times. */
  @Test
  void revokesExactlyTheCertificatesIssuedSoFar() throws IOException {
    NodeConfig node = config.getNode("a");
    List<X509Certificate> issued = new ArrayList<>(List.of(readCertificate("a")));
    int revokedCount = 0;
    Random random = new Random(1);
    for (int step = 0; step < 40; step++) {
      switch (random.nextInt(5)) {
        case 0 -> {
          admin.revokeCertificates(List.of("a"), /* keepsCurrent= */ false);
          revokedCount = issued.size();
        }
        case 1 -> {
          admin.revokeCertificates(List.of("a"), /* keepsCurrent= */ true);
          revokedCount = Math.max(revokedCount, issued.size() - 1);
        }
        case 2 -> admin.addAuthority();
        default -> {
          admin.renewCertificate(node, VALIDITY);
          issued.add(readCertificate("a"));
        }
      }

      for (int index = 0; index < issued.size(); index++) {
        assertThat(admin.isRevoked(issued.get(index))).isEqualTo(index < revokedCount);
      }
    }
    assertThat(admin.isRevoked(readCertificate("q"))).isFalse();
  }

  @Test
  void revokedNodeDoesNotStartUntilItHasANewCertificate() throws IOException {
    admin.revokeCertificates(List.of("a"), /* keepsCurrent= */ false);
    assertThatThrownBy(() -> new NodeTls(directory, "a")).hasMessageContaining("is revoked by");

    admin.createMissingFiles(VALIDITY);

    assertThat(new NodeTls(directory, "a").isCertificateValid()).isTrue();
  }

  @Test
  void listAppliesDespiteAnInvalidCredentialAndOutlastsAnInvalidList() throws IOException {
    NodeTls tls = new NodeTls(directory, "q");
    X509Certificate[] chain = {readCertificate("a")};
    admin.revokeCertificates(List.of("a"), /* keepsCurrent= */ false);
    Files.writeString(directory.getNodeFile("q"), "invalid");

    tls.reloadRevocations();
    Files.writeString(directory.getRevocationFile(), "");

    assertThatThrownBy(tls::reloadRevocations).hasMessageContaining("revoked.toml");
    assertThatThrownBy(() -> tls.getTrustManager().checkClientTrusted(chain, "EC"))
        .hasMessageContaining("is revoked");
  }

  @Test
  void refusesAnUnknownNameAndRevokesNothing() {
    assertThatThrownBy(() -> admin.revokeCertificates(List.of("a", "b"), /* keepsCurrent= */ false))
        .hasMessageContaining("node 'b' has no certificate");
    assertThat(directory.getRevocationFile()).doesNotExist();
  }

  private X509Certificate readCertificate(String nodeName) throws IOException {
    return Pem.readCertificates(directory.getNodeFile(nodeName)).getFirst();
  }
}
