package io.lineal.config;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** Checks sites and nodes against each other, one at a time, so that an error has a line. */
final class TopologyValidator {
  private final int replicaCount;
  private final boolean anyHostAllowed;
  private final boolean secured;
  private final Map<String, String> ownerByResource = new HashMap<>();

  TopologyValidator(int replicaCount, boolean insecure, boolean secured) {
    this.replicaCount = replicaCount;
    this.anyHostAllowed = insecure || secured;
    this.secured = secured;
  }

  void addSiteWithNodes(SiteConfig site) {
    site.storageNodes().forEach(this::addNode);
    site.queueNodes().forEach(this::addNode);
    addSite(site);
  }

  /** Adds {@code site} after its nodes. */
  SiteConfig addSite(SiteConfig site) {
    claimResource("site id " + site.id(), "site " + site.name());
    site.storageNodes().forEach(node -> checkSiteOf(node, site));
    site.queueNodes().forEach(node -> checkSiteOf(node, site));
    claimResource("site name " + site.name().toLowerCase(Locale.ROOT), "another site");
    if (site.storageNodes().size() < replicaCount) {
      throw new ConfigException(
          String.format(
              Locale.ROOT,
              "site %s has %d storage nodes, fewer than replicas = %d",
              site.name(),
              site.storageNodes().size(),
              replicaCount));
    }
    return site;
  }

  <T extends NodeConfig> T addNode(T node) {
    String owner = "node " + node.name();
    if (node instanceof StorageNodeConfig storageNode) {
      claimResource("id " + storageNode.id(), owner);
    }
    claimResource("node name " + node.name().toLowerCase(Locale.ROOT), "another node");
    claimResource("data_directory %s on %s".formatted(node.dataDirectory(), node.host()), owner);
    if (secured && node.host().contains("_")) {
      throw new ConfigException(
          "host %s of %s contains '_', which TLS does not allow in a name; use an alias or an IP address"
              .formatted(node.host(), owner));
    }
    for (Address address : node.getAllAddresses()) {
      claimResource("address " + address, owner);
      checkExposure(address, owner);
      checkExposure(node.getListenAddress(address), owner);
    }
    return node;
  }

  private void checkExposure(Address address, String owner) {
    if (!anyHostAllowed && !address.isLoopback()) {
      throw new ConfigException(
          ("host %s of %s is not a loopback address; set security_directory or,"
                  + " on a trusted network, set insecure = true or pass --insecure")
              .formatted(address.host(), owner));
    }
  }

  private void claimResource(String resource, String owner) {
    String previousOwner = ownerByResource.putIfAbsent(resource, owner);
    if (previousOwner != null) {
      throw new ConfigException("%s is already used by %s".formatted(resource, previousOwner));
    }
  }

  private static void checkSiteOf(NodeConfig node, SiteConfig site) {
    if (node.site() != site.id()) {
      throw new ConfigException(
          String.format(
              Locale.ROOT,
              "the site of node %s must be %d, but is %d",
              node.name(),
              site.id(),
              node.site()));
    }
  }
}
