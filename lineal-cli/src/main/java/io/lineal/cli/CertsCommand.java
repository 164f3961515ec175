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
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "certs", description = "Creates and rotates a cluster's CA and node certificates.")
final class CertsCommand {
  private static final int MAX_VALIDITY_DAYS = 3650;

  record Entry(String subject, String issuer, String serial, String expires) {}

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
      description = "Creates the CA and the node certificates that are missing.")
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
    List<Entry> entries =
        admin.readCertificates().stream().map(CertsCommand::describeCertificate).toList();
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      Json.print(out, Map.of("certificates", entries));
    } else {
      entries.forEach(entry -> out.printf("%-50s expires %s%n", entry.subject(), entry.expires()));
    }
    out.flush();
  }

  private static Entry describeCertificate(X509Certificate certificate) {
    return new Entry(
        certificate.getSubjectX500Principal().getName(),
        certificate.getIssuerX500Principal().getName(),
        certificate.getSerialNumber().toString(16),
        certificate.getNotAfter().toInstant().toString());
  }
}
