package io.lineal.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lineal.config.Address;
import io.lineal.protocol.Key;
import io.lineal.security.audit.AuditLog;
import io.lineal.security.audit.Origin;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509KeyManager;
import javax.security.auth.x500.X500Principal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a node does with files that were edited by hand, are invalid or have expired. */
final class ReloadTest {
  private final String token = Tokens.generateToken();

  @TempDir Path root;

  @Test
  void readsAnIdentityFileAsAnEditorSavesIt() throws IOException {
    Path file = writeIdentity("Rights = ['READ']\r\nExpires = 2999-01-01T00:00:00Z");

    AccessPolicy policy =
        new Authenticator(file, AuditLog.DISCARDING).authenticateRequest(token, Origin.NONE);

    assertThat(policy.hasRight(Right.READ)).isTrue();
    assertThat(policy.hasRight(Right.WRITE)).isFalse();
  }

  @Test
  void keepsThePreviousIdentitiesIfTheFileIsInvalid() throws IOException {
    Authenticator authenticator =
        new Authenticator(writeIdentity("excluded_fields = ['password']"), AuditLog.DISCARDING);
    Principal principal = authenticator.authenticateConnection(token, Origin.NONE);

    writeIdentity("exclude_fields = ['password']");

    assertThatThrownBy(authenticator::reloadIdentities)
        .hasMessageContaining("identities.toml:6: unknown key");
    assertThat(principal.getPolicy().hasHiddenFields()).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "allowed_fields = []|allowed_fields is empty",
        "allowed_fields = [' name']|starts or ends with white space",
        "allowed_fields = ['a'];excluded_fields = ['b']|but not both"
      })
  void refusesAnAmbiguousListOfFields(String lines, String cause) throws IOException {
    Path file = writeIdentity(lines.replace(';', '\n'));

    assertThatThrownBy(() -> new Authenticator(file, AuditLog.DISCARDING))
        .hasMessageContaining(cause);
  }

  @Test
  void logsFailuresAndChangesOfIdentities() throws IOException {
    RecordingAuditLog log = new RecordingAuditLog();
    Authenticator authenticator = new Authenticator(writeIdentity(""), log);
    Principal principal = authenticator.authenticateConnection(token, Origin.NONE);

    assertThatThrownBy(() -> authenticator.authenticateRequest("other", Origin.NONE))
        .isInstanceOf(AuthenticationException.class);
    writeIdentity("audit_access = true\nrights = ['read']");
    authenticator.reloadIdentities();
    principal.getPolicy().checkRead(Key.of("ada"));
    writeIdentity("expires = 2001-01-01 00:00:00Z");
    authenticator.reloadIdentities();
    assertThatThrownBy(principal::getPolicy).isInstanceOf(AuthenticationException.class);

    assertThat(log.listEvents())
        .containsExactly(
            "ADMIN load_identity",
            "AUTHENTICATION authenticate unknown_token",
            "ADMIN load_identity",
            "ACCESS read a ada",
            "ADMIN remove_identity",
            "AUTHENTICATION authenticate a token_removed");
  }

  @Test
  void expiryReachesAnAuthenticatedPrincipal() throws IOException {
    Authenticator authenticator = new Authenticator(writeIdentity(""), AuditLog.DISCARDING);
    Principal principal = authenticator.authenticateConnection(token, Origin.NONE);

    writeIdentity("expires = 2001-01-01 00:00:00Z");
    authenticator.reloadIdentities();

    assertThatThrownBy(principal::getPolicy).isInstanceOf(AuthenticationException.class);
  }

  @Test
  void refusesToStartWithOrSwitchToAnExpiredCertificate() throws IOException {
    Instant future = Instant.now().plusSeconds(3600);
    CertificateAuthority authority = createAuthority(future);
    SecurityDirectory directory = createNodeFiles(authority, future);
    NodeTls tls = new NodeTls(directory, "a");
    X509KeyManager previous = tls.getKeyManager();

    SecurityDirectory.writeSecret(
        directory.getNodeFile("a"),
        Pem.formatCredential(
            authority.issueCredential("a", "a.example", Instant.now().minusSeconds(60))));

    assertThatThrownBy(tls::reloadFiles).hasMessageContaining("has expired");
    assertThat(tls.getKeyManager()).isSameAs(previous);
    assertThatThrownBy(() -> new NodeTls(directory, "a")).hasMessageContaining("has expired");
    assertThat(Files.getPosixFilePermissions(directory.getNodeFile("a")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void refusesToStartWithOrSwitchToTheCertificateOfAnotherHost() throws IOException {
    Instant future = Instant.now().plusSeconds(3600);
    CertificateAuthority authority = createAuthority(future);
    SecurityDirectory directory = createNodeFiles(authority, future);
    NodeTls tls = new NodeTls(directory, "a", "a.example", AuditLog.DISCARDING);
    X509KeyManager previous = tls.getKeyManager();

    SecurityDirectory.writeSecret(
        directory.getNodeFile("a"),
        Pem.formatCredential(authority.issueCredential("b", "b.example", future)));

    assertThatThrownBy(tls::reloadFiles).hasMessageContaining("not valid for the host a.example");
    assertThat(tls.getKeyManager()).isSameAs(previous);
    assertThatThrownBy(() -> new NodeTls(directory, "a", "a.example", AuditLog.DISCARDING))
        .hasMessageContaining("a.pem");
  }

  @ParameterizedTest
  @CsvSource({
    "a.example, A.Example., true",
    "a.example, aXexample, false",
    "*.example, a.example, true",
    "*.example, a.b.example, false",
    "::1, 0:0:0:0:0:0:0:1, true",
    "10.0.0.1, 10.0.0.2, false",
    "10.0.0.1, common-name, true",
    "a.example, common-name, false"
  })
  void matchesAHostAsHttpsDoes(String certifiedHost, String host, boolean isValid)
      throws IOException {
    Instant future = Instant.now().plusSeconds(3600);
    Credential credential =
        createAuthority(future).issueCredential("common-name", certifiedHost, future);

    assertThat(
            catchThrowable(() -> CertificateHosts.checkHost(credential.certificate(), host))
                == null)
        .isEqualTo(isValid);
  }

  @Test
  void sessionProvesNoNodeOnceItsCertificateHasExpired() throws IOException {
    Instant expiry = Instant.now().plusSeconds(3600);
    NodeTls tls = new NodeTls(createNodeFiles(createAuthority(expiry), expiry), "a");
    SSLEngine serverEngine = tls.getContext().createSSLEngine();
    serverEngine.setUseClientMode(false);
    serverEngine.setNeedClientAuth(true);
    SslHandler handler = new SslHandler(serverEngine);
    EmbeddedChannel server = new EmbeddedChannel(handler);
    EmbeddedChannel client =
        new EmbeddedChannel(tls.createClientHandler(new Address("a.example", 1)));
    while (!handler.handshakeFuture().isDone()) {
      transferMessages(client, server);
      transferMessages(server, client);
    }

    assertThat(NodeTls.isNode(server, Instant.now())).isTrue();
    assertThat(NodeTls.isNode(server, expiry.plusSeconds(1))).isFalse();
  }

  private static void transferMessages(EmbeddedChannel source, EmbeddedChannel target) {
    source.runPendingTasks();
    for (Object message = source.readOutbound(); message != null; message = source.readOutbound()) {
      target.writeInbound(message);
    }
  }

  private static CertificateAuthority createAuthority(Instant expiry) throws IOException {
    return CertificateAuthority.create(new X500Principal("CN=test"), expiry);
  }

  private SecurityDirectory createNodeFiles(CertificateAuthority authority, Instant expiry)
      throws IOException {
    SecurityDirectory directory = new SecurityDirectory(root);
    SecurityDirectory.writePublic(
        directory.getTrustFile(),
        Pem.formatCertificates(List.of(authority.credential().certificate())));
    SecurityDirectory.writeSecret(
        directory.getNodeFile("a"),
        Pem.formatCredential(authority.issueCredential("a", "a.example", expiry)));
    return directory;
  }

  private Path writeIdentity(String extraLines) throws IOException {
    return Files.writeString(
        root.resolve("identities.toml"),
        "\uFEFFformat = 1\r\n\r\n[[identities]]\r\nname = 'a'\r\ntoken_sha256 = '%s'\r\n%s\r\n"
            .formatted(Tokens.computeHash(token), extraLines));
  }
}
