package io.lineal.queue;

import java.util.List;

/**
 * The facts that are fixed when a site is created, as its queue stores them.
 *
 * @param siteNames the cluster's sites at that time, by ID. Only the local site's ID must stay
 */
public record ClusterIdentity(
    String clusterName, List<String> siteNames, String localSiteName, int partitionCount) {
  public ClusterIdentity {
    siteNames = List.copyOf(siteNames);
  }

  boolean isSameSite(ClusterIdentity other) {
    return clusterName.equals(other.clusterName)
        && localSiteName.equals(other.localSiteName)
        && siteNames.indexOf(localSiteName) == other.siteNames.indexOf(localSiteName)
        && partitionCount == other.partitionCount;
  }
}
