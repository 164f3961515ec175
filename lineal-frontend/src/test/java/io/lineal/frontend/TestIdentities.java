package io.lineal.frontend;

import io.lineal.config.ClusterConfig;
import io.lineal.config.ConsistencyRules;
import io.lineal.security.Identity;
import io.lineal.security.Quota;
import io.lineal.security.Right;
import io.lineal.security.SecurityAdmin;
import io.lineal.security.Tokens;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Adds security to the cluster of a {@link TestNode}. */
public final class TestIdentities {
  private TestIdentities() {}

  public static void addServiceIdentity(
      SecurityAdmin admin, String token, List<String> excludedFields) throws IOException {
    addServiceIdentity(admin, token, excludedFields, Quota.DEFAULT);
  }

  public static void addServiceIdentity(
      SecurityAdmin admin, String token, List<String> excludedFields, Quota quota)
      throws IOException {
    admin.createMissingFiles(Duration.ofDays(1));
    admin.addIdentity(
        new Identity(
            "service",
            Set.of(Right.READ, Right.WRITE),
            List.of(),
            /* allowedFields= */ List.of(),
            excludedFields,
            /* auditsAccess= */ false,
            /* readsLatest= */ false,
            ConsistencyRules.INHERITED,
            quota,
            Tokens.computeHash(token),
            null));
  }

  public static ClusterConfig createSecuredConfig(TestNode node, Path directory) {
    ClusterConfig plain = node.getClusterConfig();
    return new ClusterConfig(
        plain.name(),
        plain.partitionCount(),
        plain.replicaCount(),
        /* insecure= */ false,
        Optional.of(directory),
        Optional.empty(),
        plain.settings(),
        plain.sites());
  }
}
