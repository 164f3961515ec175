package io.lineal.cli;

import io.lineal.admin.Json;
import io.lineal.config.Checks;
import io.lineal.config.ClusterConfig;
import io.lineal.config.NodeConfig;
import io.lineal.security.SecurityAdmin;
import java.io.IOException;
import java.io.PrintWriter;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "certs",
    description = "Creates, rotates and revokes a cluster's CA and node certificates.")
final class CertsCommand {
  private static final int MAX_VALIDITY_DAYS = 3650;

  record Entry(String subject, String issuer, String serial, String expires, boolean revoked) {}

  static final class Validity {
    @Option(
        names = "--days",
        paramLabel = "N",
        description = "How long a node certificate is valid. Default: ${DEFAULT-VALUE}.")
    private int dayCount = SecurityAdmin.DEFAULT_VALIDITY_DAYS;

    Duration getDuration() {
      Checks.checkRange("--days", dayCount, 1, MAX_VALIDITY_DAYS);
      return Duration.ofDays(dayCount);
    }
  }

  @Spec private CommandSpec spec;

  @Command(
      name = "create",
      description = "Creates the CA and the node certificates that are missing or revoked.")
  void createCertificates(@Mixin SecurityTarget target, @Mixin Validity validity)
      throws IOException {
    try (SecurityAdmin admin = target.openAdmin()) {
      admin.createMissingFiles(validity.getDuration());
      printCertificates(admin, false);
    }
  }

  @Command(
      name = "renew",
      description = "Gives nodes new keys, with certificates from the newest CA.")
  void renewCertificates(
      @Mixin SecurityTarget target,
      @Mixin Validity validity,
      @Parameters(paramLabel = "NODE", description = "Default: all nodes.")
          @Nullable List<String> nodeNames)
      throws IOException {
    ClusterConfig config = target.readConfig();
    List<NodeConfig> nodes =
        nodeNames == null ? config.getNodes() : nodeNames.stream().map(config::getNode).toList();
    try (SecurityAdmin admin = new SecurityAdmin(config)) {
      for (NodeConfig node : nodes) {
        admin.renewCertificate(node, validity.getDuration());
      }
      printCertificates(admin, false);
    }
  }

  @Command(
      name = "revoke",
      description =
          "Revokes all certificates that nodes have had. Distribute revoked.toml to all nodes.")
  void revokeCertificates(
      @Mixin SecurityTarget target,
      @Option(
              names = "--keep-current",
              description = "Revokes only those that 'renew' has replaced.")
          boolean keepsCurrent,
      @Parameters(
              paramLabel = "NODE",
              arity = "1..*",
              description = "Nodes, which may have been removed from the configuration.")
          List<String> nodeNames)
      throws IOException {
    try (SecurityAdmin admin = target.openAdmin()) {
      admin.revokeCertificates(nodeNames, keepsCurrent);
      printCertificates(admin, false);
    }
  }

  @Command(
      name = "add-ca",
      description = "Adds a new CA. Distribute ca.pem to all nodes and clients before 'renew'.")
  void addAuthority(@Mixin SecurityTarget target) throws IOException {
    try (SecurityAdmin admin = target.openAdmin()) {
      admin.addAuthority();
      printCertificates(admin, false);
    }
  }

  @Command(
      name = "retire-ca",
      description = "Removes all CAs but the newest, once every node has a certificate from it.")
  void retireAuthorities(@Mixin SecurityTarget target) throws IOException {
    try (SecurityAdmin admin = target.openAdmin()) {
      admin.retireAuthorities();
      printCertificates(admin, false);
    }
  }

  @Command(name = "list", description = "Lists the certificates and when they expire.")
  void listCertificates(
      @Mixin SecurityTarget target,
      @Option(names = "--json", description = "Prints one JSON document.") boolean json)
      throws IOException {
    try (SecurityAdmin admin = target.openAdmin()) {
      printCertificates(admin, json);
    }
  }

  private void printCertificates(SecurityAdmin admin, boolean json) throws IOException {
    List<Entry> entries = new ArrayList<>();
    for (X509Certificate certificate : admin.readCertificates()) {
      entries.add(describeCertificate(certificate, admin.isRevoked(certificate)));
    }
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      Json.print(out, Map.of("certificates", entries));
    } else {
      entries.forEach(
          entry ->
              out.printf(
                  "%-50s %s%n",
                  entry.subject(), entry.revoked() ? "revoked" : "expires " + entry.expires()));
    }
    out.flush();
  }

  private static Entry describeCertificate(X509Certificate certificate, boolean isRevoked) {
    return new Entry(
        certificate.getSubjectX500Principal().getName(),
        certificate.getIssuerX500Principal().getName(),
        certificate.getSerialNumber().toString(16),
        certificate.getNotAfter().toInstant().toString(),
        isRevoked);
  }
}
