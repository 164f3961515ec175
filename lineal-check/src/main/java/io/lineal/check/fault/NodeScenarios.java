package io.lineal.check.fault;

import io.lineal.cluster.fault.Fault;
import io.lineal.cluster.fault.NodeFaults;
import io.lineal.config.NodeConfig;
import io.lineal.config.SiteConfig;
import io.lineal.config.StorageNodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/** One round of each scenario that fails nodes. */
final class NodeScenarios {
  private static final int FAILOVER_SAMPLE_COUNT = 5;
  private static final List<Integer> FAILOVER_RECORD_COUNTS = List.of(200_000, 2_000_000);

  private NodeScenarios() {}

  static void killLeader(CheckContext context) throws IOException, InterruptedException {
    killLeader(context, context.drawSite());
  }

  static void killLeader(CheckContext context, int site) throws IOException, InterruptedException {
    context.expectIncrement(
        "failovers",
        site,
        () -> context.nodes.killNode(context.drawLeader(site), context.getFailoverDuration()));
  }

  static void freezeLeader(CheckContext context) throws IOException, InterruptedException {
    int site = context.drawSite();
    context.expectIncrement(
        "failovers",
        site,
        () -> context.nodes.freezeNode(context.drawLeader(site), context.getFailoverDuration()));
  }

  /** The cut ensures that acknowledged writes exist only at this site when its memory is lost. */
  static void crashBeforePublication(CheckContext context)
      throws IOException, InterruptedException {
    SiteConfig site = context.config.getSite(context.drawSite());
    context.log.recordFault(
        Fault.Kind.KILL,
        "storage nodes of " + site.name(),
        site.id(),
        () -> {
          context.wan.cutOneWay(
              site.id(),
              context.wan.listOtherSites(site.id()),
              () -> {
                context.expectIncrement(
                    "commits", site.id(), () -> Thread.sleep(context.drawDuration(500, 1500)));
                context.nodes.sendKill(site.storageNodes());
                context.nodes.restartProxy();
              });
          context.nodes.startNodes(site.storageNodes());
        });
  }

  static void killCluster(CheckContext context) throws IOException, InterruptedException {
    context.nodes.killCluster(Duration.ofSeconds(1));
  }

  static void wipeDisks(CheckContext context) throws IOException, InterruptedException {
    for (List<NodeConfig> group : drawNodeGroups(context)) {
      context.nodes.wipeNode(group.get(0));
      context.nodes.wipeNode(group.get(1));
    }
  }

  static void rollBackDisks(CheckContext context) throws IOException, InterruptedException {
    for (List<NodeConfig> group : drawNodeGroups(context)) {
      context.nodes.rollBackNode(group.get(0), Duration.ofSeconds(15));
      context.nodes.wipeNode(group.get(1));
    }
  }

  static void restartAllNodes(CheckContext context) throws IOException, InterruptedException {
    for (NodeConfig node : context.config.getNodes()) {
      context.cluster.waitUntilRestartable(node.name(), NodeFaults.RECOVERY_TIMEOUT);
      context.log.recordFault(
          Fault.Kind.ROLLING_RESTART, node, () -> context.cluster.restartNode(node.name()));
      context.cluster.waitUntilRestartable(node.name(), NodeFaults.RECOVERY_TIMEOUT);
    }
  }

  /** P16: kills one node repeatedly, with a small and then a large number of records. */
  static void sampleFailovers(CheckContext context) throws IOException, InterruptedException {
    StorageNodeConfig node = context.config.getReplicas(context.drawSite(), 0).getFirst();
    BulkLoader loader = new BulkLoader(context.endpoints.getClient(node.site()), 0);
    for (int recordCount : FAILOVER_RECORD_COUNTS) {
      loader.loadUntil(recordCount);
      for (int sample = 0; sample < FAILOVER_SAMPLE_COUNT; sample++) {
        context.waitUntilReady();
        context.waitForEvent(
            node.name() + " to lead", () -> context.findLeader(node.site(), 0).equals(node));
        Thread.sleep(context.getFailoverDuration());
        context.log.recordFault(
            Fault.Kind.FAILOVER_SAMPLE,
            String.format(Locale.ROOT, "%s with %d records", node.name(), recordCount),
            node.site(),
            recordCount,
            () -> {
              context.nodes.sendKill(List.of(node));
              Thread.sleep(context.getFailoverDuration());
            });
        context.nodes.startNodes(List.of(node));
      }
    }
  }

  /** Returns one site's queue nodes and its storage nodes, each in random order. */
  private static List<List<NodeConfig>> drawNodeGroups(CheckContext context) {
    SiteConfig site = context.config.getSite(context.drawSite());
    List<List<NodeConfig>> groups =
        List.of(new ArrayList<>(site.queueNodes()), new ArrayList<>(site.storageNodes()));
    groups.forEach(group -> Collections.shuffle(group, context.random));
    return groups;
  }
}
