package io.lineal.server.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.config.ClusterConfig;
import io.lineal.config.StorageNodeConfig;
import java.util.Locale;
import java.util.UUID;

/**
 * Who a storage node is. Peers and data directories must agree on {@code cluster}.
 *
 * @param cluster the settings that give stored and replicated data its meaning, as readable text
 */
public record NodeIdentity(String cluster, String clusterName, int generation, int site, int node) {
  public static NodeIdentity of(ClusterConfig config, StorageNodeConfig self) {
    int generation = config.settings().generation();
    String cluster =
        String.format(
            Locale.ROOT,
            "name %s, %d partitions, generation %d",
            config.name(),
            config.partitionCount(),
            generation);
    return new NodeIdentity(cluster, config.name(), generation, self.site(), self.id());
  }

  public long computeNameHash() {
    return UUID.nameUUIDFromBytes(clusterName.getBytes(UTF_8)).getMostSignificantBits()
        + generation;
  }
}
