package io.lineal.check.fault;

import io.lineal.cluster.fault.Concurrently;
import io.lineal.cluster.fault.Concurrently.Step;
import io.lineal.cluster.fault.NodeFaults;
import io.lineal.cluster.fault.WanFaults;
import io.lineal.config.NodeConfig;
import io.lineal.config.QueueNodeConfig;
import io.lineal.config.SiteConfig;
import io.lineal.config.StorageNodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * One round of overlapping random faults. It stays within the promised tolerance: at a site, at
 * most one queue node and one storage node lose their disks before all have recovered. Every value
 * is drawn before the round starts, so the seed alone determines the schedule.
 */
final class RandomScenario {
  private final CheckContext context;
  private final NodeFaults nodes;
  private final WanFaults wan;

  private RandomScenario(CheckContext context) {
    this.context = context;
    nodes = context.nodes;
    wan = context.wan;
  }

  static void runRound(CheckContext context) throws IOException, InterruptedException {
    Concurrently.runSteps(new RandomScenario(context).drawRound());
  }

  private List<Step> drawRound() {
    if (context.random.nextInt(15) == 0) {
      Duration downtime = context.drawDuration(0, 2000);
      return List.of(() -> nodes.killCluster(downtime));
    }
    List<Step> steps = new ArrayList<>();
    List<SiteConfig> sites = new ArrayList<>(context.config.sites());
    Collections.shuffle(sites, context.random);
    for (SiteConfig site : sites.subList(0, 1 + context.random.nextInt(3))) {
      steps.addAll(drawSiteFaults(site));
    }
    if (context.random.nextInt(4) > 0) {
      steps.add(drawWanFault(sites.get(context.random.nextInt(3)).id()));
    }
    if (context.hasSandbox() && context.random.nextInt(8) == 0) {
      int site = context.drawSite();
      steps.add(() -> context.getSuspensions().suspendClientAt(site));
    }
    return steps.stream().map(this::addRandomDelay).toList();
  }

  private List<Step> drawSiteFaults(SiteConfig site) {
    if (context.hasSandbox() && context.random.nextInt(20) == 0) {
      List<QueueNodeConfig> queueNodes = context.drawQueueNodes(site.id());
      return List.of(() -> AddressScenarios.reuseAddress(context, queueNodes));
    }
    Duration downtime = context.drawDuration(0, 4000);
    Step storageFault = drawNodeFault(context.drawElement(site.storageNodes()));
    Step queueFault = drawNodeFault(context.drawElement(site.queueNodes()));
    return switch (context.random.nextInt(12)) {
      case 0 -> List.of(() -> nodes.killSite(site.id(), downtime));
      case 1 ->
          List.of(
              () ->
                  nodes.killNodes(
                      "storage nodes of " + site.name(), site.id(), site.storageNodes(), downtime));
      case 2 ->
          List.of(
              () ->
                  nodes.killNodes(
                      "queue nodes of " + site.name(), site.id(), site.queueNodes(), downtime));
      case 3, 4 -> List.of(queueFault);
      case 5, 6, 7 -> List.of(storageFault);
      default -> List.of(storageFault, queueFault);
    };
  }

  private Step drawNodeFault(NodeConfig node) {
    Duration duration = context.drawDuration(100, 5000);
    if (context.hasSandbox() && context.random.nextInt(5) < 2) {
      return drawPartialFault(node, duration.multipliedBy(2));
    }
    return switch (context.random.nextInt(10)) {
      case 0, 1, 2 -> () -> nodes.killNode(node, duration);
      case 3, 4, 5 -> () -> nodes.freezeNode(node, duration);
      case 6 -> () -> nodes.restartNode(node);
      case 7 -> () -> nodes.wipeNode(node);
      case 8 -> () -> nodes.rollBackNode(node, duration.multipliedBy(3));
      default -> () -> nodes.killDuringRecovery(node, duration);
    };
  }

  private Step drawPartialFault(NodeConfig node, Duration duration) {
    PartialFaults faults = context.getPartialFaults();
    if (node instanceof StorageNodeConfig storageNode && context.random.nextBoolean()) {
      QueueNodeConfig reachable = context.drawQueueNodes(node.site()).getFirst();
      return switch (context.random.nextInt(3)) {
        case 0 -> () -> faults.cutFromQueue(storageNode, reachable, duration);
        case 1 -> () -> faults.cutFromReplicas(storageNode, duration);
        default -> () -> faults.cutFromSites(storageNode, duration);
      };
    }
    // A queue node may exit when its disk is full, so only a storage node's is filled.
    return switch (context.random.nextInt(node instanceof StorageNodeConfig ? 4 : 3)) {
      case 0 -> () -> context.getSuspensions().suspendNode(node, duration);
      case 1 -> () -> faults.limitDisk(node, duration);
      case 2 -> () -> faults.hangDisk(node, duration);
      default -> () -> faults.fillDisk(node, duration);
    };
  }

  private Step drawWanFault(int site) {
    int otherSite = context.drawElement(wan.listOtherSites(site));
    Duration duration = context.drawDuration(300, 10_000);
    Duration roundTrip = context.drawDuration(300, 2500);
    Step sleep = () -> Thread.sleep(duration);
    return switch (context.random.nextInt(10)) {
      case 0 -> () -> wan.cutSite(site, () -> Thread.sleep(WanScenarios.TRIM_DURATION));
      case 1, 2, 3 -> () -> wan.cutSite(site, sleep);
      case 4, 5 -> () -> wan.cutLink(site, otherSite, sleep);
      case 6 -> () -> wan.cutOneWay(site, List.of(otherSite), sleep);
      case 7 -> () -> wan.cutOneWay(site, wan.listOtherSites(site), sleep);
      case 8 -> () -> wan.delayLink(site, otherSite, roundTrip, sleep);
      default -> () -> wan.limitBandwidth(site, 100_000, sleep);
    };
  }

  private Step addRandomDelay(Step step) {
    Duration delay = context.drawDuration(0, 3000);
    return () -> {
      Thread.sleep(delay);
      step.run();
    };
  }
}
