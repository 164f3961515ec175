package io.lineal.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.config.Checks;
import io.lineal.config.ClusterConfig;
import io.lineal.config.ConfigException;
import io.lineal.config.ConsistencyRules;
import io.lineal.config.NodeConfig;
import io.lineal.encryption.MasterKeyFile;
import io.lineal.encryption.MasterKeys;
import io.lineal.files.DurableFiles;
import io.lineal.files.PrivateFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/**
 * Changes a {@link SecurityDirectory}, which it locks until it is closed. Each change is appended
 * to the directory's {@code audit.log}.
 */
public final class SecurityAdmin implements Closeable {
  public static final int DEFAULT_VALIDITY_DAYS = 365;
  private static final Duration CA_VALIDITY = Duration.ofDays(3650);

  private final SecurityDirectory directory;
  private final List<NodeConfig> nodes;
  private final int siteCount;
  private final FileChannel auditLog;

  public SecurityAdmin(ClusterConfig config) throws IOException {
    directory =
        SecurityDirectory.find(config)
            .orElseThrow(() -> new ConfigException("the configuration has no security_directory"));
    nodes = config.getNodes();
    siteCount = config.sites().size();
    Path auditFile = Files.createDirectories(directory.root()).resolve("audit.log");
    auditLog = FileChannel.open(auditFile, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    PrivateFiles.restrictToOwner(auditFile);
    if (auditLog.tryLock() == null) {
      auditLog.close();
      throw new IOException("another command is changing " + directory.root());
    }
  }

  /**
   * Creates the CA, the identity file and the node certificates that do not exist yet. With the CA,
   * it creates a master key, so a new cluster is encrypted.
   */
  public void createMissingFiles(Duration validity) throws IOException {
    if (!Files.exists(directory.getTrustFile())) {
      if (!directory.getMasterKeyFile().exists()) {
        MasterKeys keys = MasterKeys.generate();
        writeMasterKeys(
            directory.getMasterKeyFile(), keys, "created master key " + keys.activeKey());
      }
      installAuthority(List.of());
    }
    if (!Files.exists(directory.getIdentityFile())) {
      writeIdentities(List.of());
    }
    for (NodeConfig node : nodes) {
      X509Certificate current = findCertificate(node.name());
      if (current == null
          ? !Files.exists(directory.getNodeFile(node.name()))
          : isRevoked(current)) {
        renewCertificate(node, validity);
      }
    }
  }

  /** Gives {@code node} a new key, and a certificate from the newest CA. */
  public void renewCertificate(NodeConfig node, Duration validity) throws IOException {
    Instant startTime = computeNextStartTime(node.name(), readRevocations());
    Credential credential =
        readAuthority()
            .issueCredential(node.name(), node.host(), startTime, Instant.now().plus(validity));
    SecurityDirectory.writeSecret(
        directory.getNodeFile(node.name()), Pem.formatCredential(credential));
    logAction("issued " + credential);
  }

  /**
   * Revokes the certificates that have been issued to {@code nodeNames} so far, by any CA. The
   * names may be of nodes that the configuration no longer lists.
   *
   * @param keepsCurrent true to keep the certificate that each node's file has
   */
  public void revokeCertificates(List<String> nodeNames, boolean keepsCurrent) throws IOException {
    RevocationList list = readRevocations();
    for (String givenName : nodeNames) {
      Optional<String> configuredName =
          nodes.stream().map(NodeConfig::name).filter(givenName::equalsIgnoreCase).findAny();
      String name = configuredName.orElse(Checks.checkName(givenName));
      X509Certificate current = findCertificate(name);
      if (current == null && (keepsCurrent || configuredName.isEmpty())) {
        throw new ConfigException(
            "node '%s' has no certificate in %s".formatted(name, directory.getNodeFile(name)));
      }
      Instant minStartTime =
          keepsCurrent && current != null
              ? current.getNotBefore().toInstant()
              : computeNextStartTime(name, list).plusSeconds(1);
      list = list.withMinStartTime(name, minStartTime);
    }
    SecurityDirectory.writePublic(directory.getRevocationFile(), list.formatText());
    logAction(
        "revoked %s certificates of %s".formatted(keepsCurrent ? "the earlier" : "all", nodeNames));
  }

  public boolean isRevoked(X509Certificate certificate) throws IOException {
    return readRevocations().isRevoked(certificate);
  }

  private RevocationList readRevocations() throws IOException {
    return RevocationList.read(directory.getRevocationFile());
  }

  /** Each certificate of a node starts later than the last, even if the clock has gone back. */
  private Instant computeNextStartTime(String nodeName, RevocationList revocations) {
    List<Instant> times = new ArrayList<>();
    times.add(CertificateAuthority.computeStartTime());
    times.add(revocations.getMinStartTime(nodeName));
    X509Certificate current = findCertificate(nodeName);
    if (current != null) {
      times.add(current.getNotBefore().toInstant().plusSeconds(1));
    }
    return Collections.max(times);
  }

  /** Returns null if the node's file is absent or invalid. A renewal replaces such a file. */
  private @Nullable X509Certificate findCertificate(String nodeName) {
    try {
      return Pem.readCertificates(directory.getNodeFile(nodeName)).getFirst();
    } catch (IOException _) {
      return null;
    }
  }

  /** Creates the CA that issues certificates from now on. The previous ones remain trusted. */
  public void addAuthority() throws IOException {
    installAuthority(Pem.readCertificates(directory.getTrustFile()));
  }

  /** Stops trusting all CAs but the newest, unless that would lock a node out. */
  public void retireAuthorities() throws IOException {
    CertificateAuthority authority = readAuthority();
    for (NodeConfig node : nodes) {
      if (!authority.isIssuerOf(
          Pem.readCertificates(directory.getNodeFile(node.name())).getFirst())) {
        throw new IOException(
            "the certificate of %s is from an earlier CA; run 'lineal certs renew' first"
                .formatted(node.name()));
      }
    }
    SecurityDirectory.writePublic(
        directory.getTrustFile(),
        Pem.formatCertificates(List.of(authority.credential().certificate())));
    logAction("retired all CAs but " + authority.credential());
  }

  /** Returns the certificates of the trusted CAs, then those of the nodes that have a file here. */
  public List<X509Certificate> readCertificates() throws IOException {
    List<X509Certificate> certificates = Pem.readCertificates(directory.getTrustFile());
    for (NodeConfig node : nodes) {
      if (Files.exists(directory.getNodeFile(node.name()))) {
        certificates.addAll(Pem.readCertificates(directory.getNodeFile(node.name())));
      }
    }
    return certificates;
  }

  public void writeMasterKeys(MasterKeyFile file, MasterKeys keys, String action)
      throws IOException {
    SecurityDirectory.writeSecret(file.path(), keys.formatSecrets());
    logAction(action);
  }

  public CertificateAuthority readAuthority() throws IOException {
    return new CertificateAuthority(Pem.readCredential(directory.getIssuerFile()));
  }

  public List<Identity> readIdentities() {
    return directory.readIdentities();
  }

  public void addIdentity(Identity identity) throws IOException {
    identity.consistency().checkSiteCount("the default site count", siteCount);
    List<Identity> identities = readIdentities();
    identities.add(IdentityFile.checkUnique(identity, identities));
    writeIdentities(identities);
    logAction(
        "added identity %s with rights %s".formatted(identity.name(), identity.listRightNames()));
  }

  /** Adds the identity {@code admin} with all rights, and stores its token in the directory. */
  public void addLocalAdmin() throws IOException {
    String token = Tokens.generateToken();
    addIdentity(
        new Identity(
            "admin",
            EnumSet.allOf(Right.class),
            /* keyPrefixes= */ List.of(),
            /* allowedFields= */ List.of(),
            /* excludedFields= */ List.of(),
            /* auditsAccess= */ false,
            /* readsLatest= */ false,
            ConsistencyRules.INHERITED,
            Quota.DEFAULT,
            Tokens.computeHash(token),
            null));
    SecurityDirectory.writeSecret(directory.getAdminTokenFile(), token + "\n");
  }

  public void removeIdentity(String name) throws IOException {
    List<Identity> identities = readIdentities();
    if (!identities.removeIf(identity -> identity.name().equalsIgnoreCase(name))) {
      throw new ConfigException(
          "unknown identity '%s'; expected one of %s"
              .formatted(name, identities.stream().map(Identity::name).toList()));
    }
    writeIdentities(identities);
    logAction("removed identity " + name);
  }

  @Override
  public void close() throws IOException {
    auditLog.close();
  }

  /** The trust file is written first, so that after a crash the issuer is still a trusted CA. */
  private void installAuthority(List<X509Certificate> previous) throws IOException {
    X500Principal subject = new X500Principal("CN=Lineal CA " + UUID.randomUUID());
    Credential issuer =
        CertificateAuthority.create(subject, Instant.now().plus(CA_VALIDITY)).credential();
    List<X509Certificate> trusted = new ArrayList<>(previous);
    trusted.add(issuer.certificate());
    SecurityDirectory.writePublic(directory.getTrustFile(), Pem.formatCertificates(trusted));
    SecurityDirectory.writeSecret(directory.getIssuerFile(), Pem.formatCredential(issuer));
    logAction("created " + issuer);
  }

  private void writeIdentities(List<Identity> identities) throws IOException {
    SecurityDirectory.writeSecret(
        directory.getIdentityFile(), IdentityFile.formatIdentities(identities));
  }

  private void logAction(String action) throws IOException {
    auditLog.write(
        UTF_8.encode(
            "%s user=%s %s\n".formatted(Instant.now(), System.getProperty("user.name"), action)));
    auditLog.force(/* metaData= */ true);
    DurableFiles.sync(directory.root());
  }
}
