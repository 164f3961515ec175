package io.lineal.queue;

import io.lineal.config.QueueNodeConfig;
import java.util.Collections;
import java.util.List;

/**
 * A site's queue nodes as the configuration lists them. They must be equal on every node of a new
 * site. Afterwards the stored {@link QueueMembership} replaces them.
 *
 * @param groups the group of each element of {@code addresses}
 */
public record ConfiguredNodes(List<QueueNodeAddress> addresses, List<Integer> groups) {
  public ConfiguredNodes {
    addresses = List.copyOf(addresses);
    groups = List.copyOf(groups);
  }

  public static ConfiguredNodes createSingleGroup(List<QueueNodeAddress> addresses) {
    return new ConfiguredNodes(
        addresses, Collections.nCopies(addresses.size(), QueueNodeConfig.DEFAULT_GROUP));
  }
}
