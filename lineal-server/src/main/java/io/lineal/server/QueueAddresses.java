package io.lineal.server;

import io.lineal.config.ClusterConfig;
import io.lineal.config.QueueNodeConfig;
import io.lineal.config.SiteConfig;
import io.lineal.queue.ConfiguredNodes;
import io.lineal.queue.QueueNodeAddress;
import io.lineal.queue.SiteIdentity;

/** Translates the configuration for the queue module. */
public final class QueueAddresses {
  private QueueAddresses() {}

  public static ConfiguredNodes listForSite(SiteConfig site) {
    return new ConfiguredNodes(
        site.queueNodes().stream().map(QueueAddresses::convertNode).toList(),
        site.queueNodes().stream().map(QueueNodeConfig::group).toList());
  }

  public static QueueNodeAddress convertNode(QueueNodeConfig node) {
    return new QueueNodeAddress(
        node.host(),
        node.bookiePort(),
        node.zookeeperPort(),
        node.quorumPort(),
        node.electionPort(),
        node.repairPort());
  }

  public static SiteIdentity describeSite(ClusterConfig config, int site) {
    return new SiteIdentity(config.name(), config.getSite(site).name());
  }
}
