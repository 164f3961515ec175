package io.lineal.queue;

import java.util.List;

/** The facts that are fixed when a cluster is created, as one site's queue stores them. */
public record ClusterIdentity(
    String clusterName, List<String> siteNames, String localSiteName, int partitionCount) {
  public ClusterIdentity {
    siteNames = List.copyOf(siteNames);
  }
}
