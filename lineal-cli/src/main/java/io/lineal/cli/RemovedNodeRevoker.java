package io.lineal.cli;

import io.lineal.config.ClusterConfig;
import io.lineal.config.NodeConfig;
import io.lineal.security.SecurityAdmin;
import io.lineal.security.SecurityDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Optional;

/** Revokes the certificates of the nodes that a command has removed. */
final class RemovedNodeRevoker {
  private RemovedNodeRevoker() {}

  /**
   * Changes only the directory that has the CA's key. A list that was written elsewhere would be
   * overwritten at the next distribution.
   */
  static void revokeCertificates(ClusterConfig config, List<NodeConfig> nodes, PrintWriter errors)
      throws IOException {
    Optional<SecurityDirectory> directory = SecurityDirectory.find(config);
    if (directory.isEmpty()) {
      return;
    }
    List<String> names = nodes.stream().map(NodeConfig::name).toList();
    String command = "'lineal certs revoke " + String.join(" ", names) + "'";
    if (!directory.get().hasIssuer()) {
      errors.printf(
          "Warning: the certificates are still valid. Run %s on the host that has the CA's key.%n",
          command);
    } else {
      try (SecurityAdmin admin = new SecurityAdmin(config)) {
        admin.revokeCertificates(names, /* keepsCurrent= */ false);
      } catch (IOException e) {
        throw new IOException(
            "the removal is complete, but not the revocation: %s; run %s"
                .formatted(e.getMessage(), command),
            e);
      }
      errors.printf(
          "Revoked the certificates of %s. Every host needs the new %s.%n",
          String.join(", ", names), directory.get().getRevocationFile());
    }
    errors.flush();
  }
}
