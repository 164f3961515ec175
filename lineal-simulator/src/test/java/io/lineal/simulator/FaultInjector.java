package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/** Starts faults of processes, disks, links and queues, and ends each after a random time. */
final class FaultInjector {
  private enum Fault {
    CRASH,
    SITE_CRASH,
    PAUSE,
    SUSPENSION,
    WALL_CLOCK_STEP,
    GRACEFUL_STOP,
    DISK_LOSS,
    FALSE_DISCONNECT,
    QUEUE_OUTAGE,
    QUEUE_CUT,
    SILENT_QUEUE_CUT,
    DISK_FAULT,
    STARVATION,
    WAN_CUT,
    SITE_CUT,
    LINK_CUT,
    ONE_WAY_CUT,
    NODE_CUT,
    LOCAL_SPLIT,
    PLACEMENT_CHANGE,
    REPEATED_TAKEOVER,
    RESTARTS_WHILE_CUT,
    DRAIN
  }

  private final Cluster cluster;
  private final Environment environment;
  private final SiteLossRules siteLossRules;
  private final List<Fault> enabledFaults;
  private final List<Runnable> pendingRepairs = new ArrayList<>();
  private final Map<Node, SimulatedDisk> oldDisks = new HashMap<>();
  private final Map<Integer, DiskLoss> lastDiskLosses = new HashMap<>();
  private boolean exportsLog;
  private boolean ended;

  /** The loss of a node's disk while its site's log ended at {@code position}. */
  private record DiskLoss(Node node, long position) {}

  FaultInjector(Cluster cluster) {
    this(cluster, /* drainsSites= */ true);
  }

  FaultInjector(Cluster cluster, boolean drainsSites) {
    this.cluster = cluster;
    this.environment = cluster.environment;
    this.siteLossRules = new SiteLossRules(cluster);
    Fault required = environment.drawElement(List.of(Fault.values()));
    double probability = environment.drawElement(List.of(0.15, 0.4, 1.0));
    this.enabledFaults =
        Stream.of(Fault.values())
            .filter(fault -> fault == required || environment.drawBoolean(probability))
            .map(fault -> fault == Fault.DRAIN && !drainsSites ? Fault.DISK_LOSS : fault)
            .toList();
  }

  void injectFault() {
    int site = cluster.drawSite();
    injectFaultAt(
        environment.drawBoolean(0.6)
            ? cluster.selectLeader(site)
            : environment.drawElement(cluster.getNodes(site)));
  }

  void injectFaultAt(Node node) {
    if (ended) {
      return;
    }
    int site = node.site;
    int other = cluster.drawSite();
    Fault fault = environment.drawElement(enabledFaults);
    environment.trace("fault %s at %s, other site %d", fault, node, other);
    switch (fault) {
      case CRASH -> crashNode(node);
      case SITE_CRASH -> cluster.getNodes(site).forEach(this::crashNode);
      case PAUSE -> pauseNode(node);
      case SUSPENSION -> suspendNode(node);
      case WALL_CLOCK_STEP -> stepWallClock(node);
      case GRACEFUL_STOP -> stopNode(node);
      case DISK_LOSS -> loseDisk(node);
      case FALSE_DISCONNECT -> sendDisconnectHints(node);
      case QUEUE_OUTAGE ->
          scheduleRepair(fault, cluster.getLog(site).faults.startOutage(_ -> true));
      case QUEUE_CUT -> scheduleRepair(fault, cutFromQueue(node));
      case SILENT_QUEUE_CUT -> scheduleRepair(fault, silenceQueue(node));
      case DISK_FAULT -> scheduleRepair(fault, startDiskFault(node));
      case STARVATION -> scheduleRepair(fault, starveNode(node));
      case WAN_CUT -> scheduleRepair(fault, cutFromOtherSites(node));
      case SITE_CUT -> cutBothWays(fault, (from, to) -> from.site == site && to.site != site);
      case LINK_CUT -> cutBothWays(fault, (from, to) -> from.site == site && to.site == other);
      case ONE_WAY_CUT -> cutLinks(fault, (from, to) -> from.site == site && to.site == other);
      case NODE_CUT -> cutBothWays(fault, (from, _) -> from == node);
      case LOCAL_SPLIT -> splitSite(node);
      case PLACEMENT_CHANGE -> changePlacement(node);
      case REPEATED_TAKEOVER -> takeOverRepeatedly(node);
      case RESTARTS_WHILE_CUT -> restartWhileCut(site);
      case DRAIN -> scheduleRepair(fault, cluster.operator.drain(site));
    }
  }

  /** F8: destroys every disk of {@code site}, often while it or others lag, and rebuilds it. */
  void destroySite(int site) {
    int other = cluster.drawSite();
    if (environment.drawBoolean(0.7)) {
      boolean sparesOther = environment.random.nextBoolean();
      cutLinks(
          Fault.ONE_WAY_CUT,
          (from, to) -> from.site == site && to.site != site && !(sparesOther && to.site == other));
    }
    scheduleFault(
        environment.drawDuration(MILLISECOND, SECOND),
        () -> {
          if (!siteLossRules.canLoseSite(site)) {
            return;
          }
          wipeSite(site);
          cluster.operator.rebuild(site);
          crashRandomNodes(2 * SECOND);
        });
  }

  /**
   * B11: after {@code delayNanos}, destroys a site, and gives nearly all other nodes their present
   * disk back. Only an image that can still replay its site's log is used.
   */
  void scheduleImportLoss(long delayNanos) {
    List<Runnable> restores = new ArrayList<>();
    for (Node node : cluster.nodes) {
      SimulatedLog log = cluster.getLog(node.site);
      SimulatedDisk image = node.getDisk().createCrashImage(environment);
      long position = node.getCheckpoint().position();
      restores.add(
          () -> {
            if (cluster.nodes.contains(node)
                && node.isRunning()
                && cluster.getLog(node.site) == log
                && cluster.getActiveSites().contains(node.site)
                && position + 1 >= log.getTrimPosition()
                && environment.drawBoolean(0.9)) {
              crashNode(node);
              node.replaceDisk(image);
            }
          });
    }
    scheduleFault(
        delayNanos,
        () -> {
          int site = cluster.drawSite();
          if (siteLossRules.canLoseSite(site)) {
            wipeSite(site);
            cluster.operator.rebuild(site);
            restores.forEach(Runnable::run);
          }
        });
  }

  /** Restarts {@code site} with an empty queue and empty disks. */
  void wipeSite(int site) {
    environment.trace("site %d is destroyed", site);
    wipeStorageNodes(site);
    cluster.getNodes(site).forEach(oldDisks::remove);
    cluster.replaceLog(site);
    exportsLog = false;
  }

  /** B4: replicas that forget a lost site's last mutations cannot fetch them again. */
  void crashRandomNodes(long maxDelayNanos) {
    double crashProbability = environment.drawElement(List.of(0.0, 0.5, 1.0));
    for (Node node : cluster.nodes) {
      if (environment.drawBoolean(crashProbability)) {
        scheduleFault(environment.drawDuration(MILLISECOND, maxDelayNanos), () -> crashNode(node));
      }
    }
  }

  /** F8: destroys the disks of all storage nodes of {@code site}, and keeps its queue. */
  void destroyStorage(int site) {
    if (!ended
        && cluster.operator.getLostSite() == Operator.NO_SITE
        && siteLossRules.canLoseSite(site)
        && siteLossRules.isLogExportable(site)) {
      environment.trace("site %d loses its storage disks", site);
      wipeStorageNodes(site);
      cluster.operator.rebuild(site);
      exportsLog = true;
    }
  }

  private void wipeStorageNodes(int site) {
    for (Node node : cluster.getNodes(site)) {
      if (node.getProcess().isAlive()) {
        node.crash();
        handleExit(node);
      }
      node.replaceDisk(new SimulatedDisk());
    }
    lastDiskLosses.remove(site);
  }

  /** Ends every fault now. A node that is still stopping restarts as soon as it has exited. */
  void repairAll() {
    ended = true;
    while (!pendingRepairs.isEmpty()) {
      pendingRepairs.removeFirst().run();
    }
  }

  /** Disables one replica at a site that has others, and returns the action that restores it. */
  Runnable disableNode(Node node) {
    environment.trace("%s is disabled", node);
    List<Fault> faults =
        List.of(
            Fault.CRASH,
            Fault.PAUSE,
            Fault.QUEUE_CUT,
            Fault.SILENT_QUEUE_CUT,
            Fault.DISK_FAULT,
            Fault.WAN_CUT,
            Fault.NODE_CUT);
    return switch (environment.drawElement(faults)) {
      case CRASH -> {
        node.crash();
        yield node::start;
      }
      case PAUSE -> {
        node.getProcess().pause();
        yield node.getProcess()::resume;
      }
      case QUEUE_CUT -> cutFromQueue(node);
      case SILENT_QUEUE_CUT -> silenceQueue(node);
      case DISK_FAULT -> startDiskFault(node);
      case WAN_CUT -> cutFromOtherSites(node);
      default ->
          cluster.network.cutLinks(
              (from, to) -> from == node || to == node, /* buffersMessages= */ false);
    };
  }

  private Runnable cutFromQueue(Node node) {
    return cluster.getLog(node.site).faults.startOutage(process -> process == node.getProcess());
  }

  private Runnable silenceQueue(Node node) {
    return cluster.getLog(node.site).faults.startSilence(process -> process == node.getProcess());
  }

  private Runnable startDiskFault(Node node) {
    return node.getDevice().startFault(environment.drawElement(List.of(DiskDevice.Fault.values())));
  }

  private Runnable starveNode(Node node) {
    return node.getProcess()
        .startStarvation(environment.drawDuration(50 * MILLISECOND, 2 * SECOND));
  }

  private Runnable cutFromOtherSites(Node node) {
    return cluster.network.cutLinks(
        (from, to) -> from.site != to.site && (from == node || to == node),
        /* buffersMessages= */ false);
  }

  private void crashNode(Node node) {
    if (node.isRunning()) {
      cluster.prober.readAllKeys(node);
      node.crash();
      handleExit(node);
    }
  }

  private void stopNode(Node node) {
    if (node.isRunning()) {
      node.stop(() -> handleExit(node));
    }
  }

  private void handleExit(Node node) {
    if (environment.random.nextBoolean()) {
      sendDisconnectHints(node);
    }
    scheduleRepair(Fault.CRASH, node::start);
  }

  private void pauseNode(Node node) {
    if (node.isRunning()) {
      node.getProcess().pause();
      scheduleRepair(Fault.PAUSE, node.getProcess()::resume);
    }
  }

  private void suspendNode(Node node) {
    if (node.isRunning()) {
      node.getProcess().suspend();
      scheduleRepair(Fault.SUSPENSION, node.getProcess()::resume);
    }
  }

  private void stepWallClock(Node node) {
    long millis = environment.drawDuration(MILLISECOND, 3600 * SECOND) / MILLISECOND;
    // A backward step of a few milliseconds would only test the deadline clock's resolution.
    node.getProcess().stepWallClock(environment.random.nextBoolean() ? millis : -millis - 10);
  }

  private void sendDisconnectHints(Node node) {
    for (Node peer : cluster.nodes) {
      if (peer != node) {
        environment.loop.schedule(
            environment.drawDuration(MILLISECOND / 10, 100 * MILLISECOND),
            () -> peer.run(replica -> replica.handleDisconnect(node.id)));
      }
    }
  }

  /** Restarts {@code node} with an empty disk, or with the image that an earlier call took. */
  private void loseDisk(Node node) {
    SimulatedDisk oldDisk = oldDisks.put(node, node.getDisk().createCrashImage(environment));
    if (!node.isRunning() || !canLoseDisk(node)) {
      return;
    }
    crashNode(node);
    environment.count(oldDisk == null ? Coverage.EMPTY_DISK : Coverage.OLD_DISK);
    node.replaceDisk(oldDisk == null ? new SimulatedDisk() : oldDisk);
    lastDiskLosses.put(node.site, new DiskLoss(node, cluster.getLog(node.site).getLastPosition()));
  }

  /** A site survives the loss only if the previous one is repaired and another disk can replay. */
  private boolean canLoseDisk(Node node) {
    if (exportsLog && cluster.operator.getLostSite() != Operator.NO_SITE) {
      return false;
    }
    DiskLoss previous = lastDiskLosses.get(node.site);
    long trimPosition = cluster.getLog(node.site).getTrimPosition();
    return (previous == null || previous.node.getCheckpoint().position() >= previous.position)
        && cluster.getNodes(node.site).stream()
            .anyMatch(peer -> peer != node && peer.getCheckpoint().position() + 1 >= trimPosition);
  }

  /** Cuts the links inside a site that leave {@code node}, that reach it, or all of them. */
  private void splitSite(Node node) {
    List<BiPredicate<Node, Node>> choices =
        List.of((from, _) -> from == node, (_, to) -> to == node, (_, _) -> true);
    cutLinks(
        Fault.LOCAL_SPLIT,
        environment
            .drawElement(choices)
            .and((from, to) -> from.site == node.site && to.site == node.site));
  }

  /** Gives {@code node} another order of its site's replicas, perhaps without one of them. */
  private void changePlacement(Node node) {
    List<Integer> nodeIds = new ArrayList<>(cluster.getNodeIds(node.site));
    Collections.shuffle(nodeIds, environment.random);
    if (nodeIds.size() > 1 && environment.random.nextBoolean()) {
      nodeIds.removeLast();
    }
    node.setLocalPlacement(nodeIds);
    scheduleRepair(
        Fault.PLACEMENT_CHANGE, () -> node.setLocalPlacement(cluster.getNodeIds(node.site)));
  }

  /** R2: {@code node} is replaced at once, and its successor hands over soon afterwards. */
  private void takeOverRepeatedly(Node node) {
    cutBothWays(Fault.NODE_CUT, (from, _) -> from == node);
    sendDisconnectHints(node);
    scheduleFault(
        environment.drawDuration(10 * MILLISECOND, 200 * MILLISECOND),
        () ->
            cluster.getNodes(node.site).stream()
                .filter(peer -> peer != node && peer.isLeader())
                .forEach(this::stopNode));
  }

  /** B8: a site loses its imports, checkpoints while it cannot fetch them, and restarts again. */
  private void restartWhileCut(int site) {
    scheduleRepair(Fault.SITE_CUT, 35 * SECOND, cluster.network.isolateSite(site));
    Runnable crashSite = () -> cluster.getNodes(site).forEach(this::crashNode);
    scheduleFault(environment.random.nextLong(SECOND), crashSite);
    scheduleFault(environment.random.nextLong(15 * SECOND, 30 * SECOND), crashSite);
  }

  /** G6: starts an outage of a site or a node, or the age of a disk image, of {@code nanos}. */
  void startLongAbsence(long nanos) {
    Node node = environment.drawElement(cluster.nodes);
    switch (environment.random.nextInt(5)) {
      case 0 -> scheduleHeal(nanos / 2, cluster.network.isolateSite(node.site));
      case 1 ->
          scheduleRepair(
              Fault.NODE_CUT,
              nanos,
              cluster.network.cutLinks(
                  (from, to) -> from == node || to == node, /* buffersMessages= */ false));
      case 2 -> {
        if (node.isRunning()) {
          node.crash();
          scheduleRepair(Fault.CRASH, nanos, node::start);
        }
      }
      default -> {
        oldDisks.put(node, node.getDisk().createCrashImage(environment));
        scheduleFault(
            nanos,
            () -> {
              if (cluster.nodes.contains(node)) {
                loseDisk(node);
              }
            });
      }
    }
  }

  boolean hasEnded() {
    return ended;
  }

  /** Runs {@code heal} after {@code durationNanos}, or when all faults end. */
  void scheduleHeal(long durationNanos, Runnable heal) {
    scheduleRepair(Fault.SITE_CUT, durationNanos, heal);
  }

  void scheduleFault(long delayNanos, Runnable fault) {
    environment.loop.schedule(
        delayNanos,
        () -> {
          if (!ended) {
            fault.run();
          }
        });
  }

  private void cutBothWays(Fault fault, BiPredicate<Node, Node> links) {
    cutLinks(fault, (from, to) -> links.test(from, to) || links.test(to, from));
  }

  private void cutLinks(Fault fault, BiPredicate<Node, Node> links) {
    scheduleRepair(fault, cluster.network.cutLinks(links, environment.drawBoolean(0.3)));
  }

  /** The long faults outlast a checkpoint, so the log is trimmed meanwhile. */
  private void scheduleRepair(Fault fault, Runnable repair) {
    long durationNanos =
        environment.drawBoolean(0.2)
            ? environment.random.nextLong(5 * SECOND, 35 * SECOND)
            : environment.drawDuration(10 * MILLISECOND, 3 * SECOND);
    scheduleRepair(fault, durationNanos, repair);
  }

  private void scheduleRepair(Fault fault, long durationNanos, Runnable repair) {
    pendingRepairs.add(repair);
    environment.loop.schedule(
        ended ? 0 : durationNanos,
        () -> {
          if (pendingRepairs.remove(repair)) {
            environment.trace("end of %s", fault);
            repair.run();
          }
        });
  }
}
