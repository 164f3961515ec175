package io.lineal.core.role;

import io.lineal.core.feed.FeedSource;
import io.lineal.core.health.ColdStartMonitor;
import io.lineal.core.log.Appender;
import io.lineal.core.log.FenceChecker;
import io.lineal.core.log.LeaderPhase;
import io.lineal.core.log.Leadership;
import io.lineal.core.log.Standbys;
import io.lineal.core.membership.MembershipController;
import io.lineal.core.membership.SiteLifecycle;
import io.lineal.core.message.Impairment;
import io.lineal.core.message.Message;
import io.lineal.core.partition.Partition;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.replication.LoadRelay;
import io.lineal.core.replication.Replication;
import io.lineal.core.request.Router;
import io.lineal.core.spi.PartitionLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One epoch as the log's writer: from the end of its recovery until it fails or hands over. */
public final class Leader implements Role, Appender.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(Leader.class);

  /** H6: a steady leader repeats or fails a waiting call up to 50 ms later. */
  private static final int PERIODS_PER_ROUTER_TICK = 2;

  private final RoleContext context;
  private final Partition partition;
  private final ReplicaRuntime runtime;
  private final PartitionLog.Writer writer;
  private final long startNanos;
  private final Leadership leadership;
  private final Appender appender;
  private final FenceChecker fenceChecker;
  private final Standbys standbys;
  private final Replication replication;
  private final Router router;
  private final SiteLifecycle siteLifecycle;
  private final HandoverPolicy handoverPolicy;
  private final HotKeyFeed hotKeyFeed;
  private final EvacuationPolicy evacuationPolicy;
  private final TailHeartbeat tailHeartbeat;
  private final FeedSource feedSource;
  private final LoadRelay loadRelay;
  private LeaderPhase phase = LeaderPhase.ACTIVE;

  /** The node to hand over to, if {@link LeaderPhase#hasSuccessor}. */
  private int successor;

  Leader(
      RoleContext context,
      PartitionLog.Writer writer,
      Message.@Nullable Handover acceptedHandover) {
    this.context = context;
    this.partition = context.partition();
    this.runtime = partition.runtime();
    this.writer = writer;
    this.startNanos = runtime.getNanos();
    this.leadership = new Leadership(runtime, () -> phase);
    this.appender = new Appender(partition, writer, leadership, this);
    this.fenceChecker = new FenceChecker(partition, writer, appender);
    MembershipController membership = new MembershipController(partition, appender);
    this.standbys = new Standbys(partition, context.health(), appender, leadership, writer);
    this.replication =
        new Replication(
            partition, writer, appender, leadership, membership, standbys, context.copyReceiver());
    this.router =
        new Router(
            partition,
            writer.getEpoch(),
            appender,
            fenceChecker,
            leadership,
            standbys,
            replication,
            context.copySource(),
            partition.repairer(),
            context.isConfirmed());
    this.siteLifecycle =
        new SiteLifecycle(
            partition,
            writer,
            appender,
            leadership,
            standbys,
            membership,
            replication,
            partition.repairer(),
            router::submitMove);
    this.handoverPolicy =
        new HandoverPolicy(partition, context.health(), standbys, writer.getRecoveredPosition());
    this.hotKeyFeed = new HotKeyFeed(partition, standbys);
    this.evacuationPolicy = new EvacuationPolicy(context.health(), standbys, acceptedHandover);
    this.tailHeartbeat = new TailHeartbeat(partition, context.health(), appender, standbys);
    this.loadRelay =
        new LoadRelay(
            partition,
            writer.getEpoch(),
            context.rowInstaller(),
            appender,
            leadership,
            standbys,
            replication);
    this.feedSource = new FeedSource(partition, writer, appender, leadership, replication);
  }

  public Router getRouter() {
    return router;
  }

  public Replication getReplication() {
    return replication;
  }

  public SiteLifecycle getSiteLifecycle() {
    return siteLifecycle;
  }

  public FeedSource getFeedSource() {
    return feedSource;
  }

  public LoadRelay getLoadRelay() {
    return loadRelay;
  }

  public Standbys getStandbys() {
    return standbys;
  }

  @Override
  public void start() {
    LOGGER.info(
        "Partition {} leads in epoch {} from position {}",
        runtime.settings().partition(),
        writer.getEpoch(),
        writer.getRecoveredPosition());
    writer.setListener(appender);
    replication.initializeSites(context.statusInbox(), siteLifecycle::acceptStatus);
    partition.applier().setChangeListener(router::handleRecordChange);
    tick();
  }

  @Override
  public void tick() {
    context.health().setPeerSites(evacuationPolicy.findPeerSites());
    Integer healthyNode = evacuationPolicy.selectSuccessor();
    if (healthyNode != null) {
      evacuateTo(healthyNode);
      return;
    }
    updateReadability();
    if (leadership.isActive()) {
      tailHeartbeat.tick();
    }
    standbys.tick();
    siteLifecycle.tick();
    loadRelay.tick();
    replication.tick();
    router.tick();
    if (router.isAwaitingSites()) {
      replication.requestStatuses();
    }
    rebalanceLeadership();
    hotKeyFeed.tick(handoverPolicy.isHandoverPlanned());
    if (phase == LeaderPhase.ACTIVE && writer.needsNewEpoch()) {
      startHandoverTo(runtime.settings().node());
    }
    finishHandoverIfIdle();
  }

  @Override
  public void startPeriod() {
    standbys.renewContacts();
    replication.renewContacts();
  }

  @Override
  public boolean isSteady() {
    return phase == LeaderPhase.ACTIVE
        && !replication.getMembership().isChangePending()
        && partition.state().getMembership().isSettled();
  }

  @Override
  public boolean needsTick() {
    return replication.needsTick();
  }

  @Override
  public void poll() {
    standbys.sendCommits();
    replication.poll();
    if (runtime.ticks().isCheckDue(PERIODS_PER_ROUTER_TICK) && router.needsTick()) {
      router.tick();
    }
    if (router.isAwaitingSites()) {
      replication.requestStatuses();
    }
  }

  @Override
  public void handleMessage(int node, Message message) {
    switch (message) {
      case Message.StatusRequest request -> replication.handleStatusRequest(request);
      case Message.StreamBatch batch -> replication.handleBatch(batch);
      case Message.Forward forward -> router.handleForward(node, forward);
      case Message.ForwardReply reply -> router.handleForwardReply(reply);
      case Message.ChangesRequest request -> router.handleChangesRequest(node, request);
      case Message.ChangesReply reply -> router.handleChangesReply(reply);
      case Message.CallProbe probe -> router.handleCallProbe(node, probe);

      case Message.DigestReply reply -> router.handleDigestReply(node, reply);
      case Message.RepairReply reply -> {
        router.handleRepairReply(node, reply);
        siteLifecycle.handleAuditMessage(node, reply);
      }
      case Message.AuditPage page -> siteLifecycle.handleAuditMessage(node, page);
      case Message.StandbyStatus status -> {
        standbys.handleStatus(node, status);
        router.resumeWrites();
        replication.importChanges();
      }
      case Message.CopyRequest request
          when request.sourceEpoch() == 0 || request.sourceEpoch() == writer.getEpoch() ->
          context
              .copySource()
              .handleRequest(
                  node, request, byteCount -> replication.recordServedPage(node, byteCount));
      case Message.SiteStatus status -> {
        if (siteLifecycle.acceptStatus(status) && replication.handleStatus(node, status)) {
          router.routeAll();
        } else {
          router.handleSiteProgress();
        }
      }
      case Message.MutationRequest request -> feedSource.handleMutationRequest(node, request);
      case Message.MutationPage page -> feedSource.handleMutationPage(page);
      case Message.EndRequest request -> feedSource.handleEndRequest(node, request);
      case Message.EndReply reply -> feedSource.handleEndReply(reply);
      case Message.LoadReply reply -> loadRelay.handleReply(node, reply);
      case Message.PrefixRequest request -> siteLifecycle.handlePrefixRequest(request);
      case Message.CopyPage _ -> replication.importChanges();
      case Message.Heartbeat heartbeat when heartbeat.epoch() > writer.getEpoch() -> {
        LOGGER.info(
            "Partition {} yields to epoch {}", runtime.settings().partition(), heartbeat.epoch());
        context.transition().accept(new Standby(context, 0));
      }
      default -> {}
    }
  }

  @Override
  public void onAppended() {
    standbys.pushEntries();
  }

  @Override
  public void onApplied(long waitNanos) {
    ColdStartMonitor coldStart = context.health().getColdStart();
    if (!partition.state().isServing()) {
      coldStart.restartPeriod();
    }
    coldStart.recordApplyWait(waitNanos);
    replication.handleEntryApplied();
    router.handleEntryApplied();
    if (!context.eligibility().isReadable() && partition.state().isServingAllKeys()) {
      updateReadability();
      router.routeAll();
    }
    finishHandoverIfIdle();
  }

  @Override
  public boolean isImportAwaited() {
    return router.isChangeAwaited() || !partition.state().isServingAllKeys();
  }

  /**
   * Resigns after a failed append. The next epoch's recovery decides whether the uncommitted
   * entries are part of the log (C3).
   */
  @Override
  public void onFailed(Exception cause) {
    if (phase != LeaderPhase.CLOSED) {
      LOGGER.warn(
          "Partition {} stops leading in epoch {}: {}",
          runtime.settings().partition(),
          writer.getEpoch(),
          cause.toString());
      Integer nextLeader = standbys.findHealthySuccessor();
      if (nextLeader != null) {
        context.eligibility().startProbation(getLeadershipNanos());
      }
      resignLeadership(
          nextLeader,
          Impairment.QUEUE_UNREACHABLE,
          context.eligibility().computeBackoffNanos(getLeadershipNanos()));
    }
  }

  /**
   * Gives the epoch to {@code nextLeader} at once (H2). Unlike a handover, this does not wait for
   * the entries in progress, which an impaired replica may never apply.
   */
  private void evacuateTo(int nextLeader) {
    Impairment cause = context.health().getImpairment();
    LOGGER.warn(
        "Partition {} gives epoch {} up to node {}: {}",
        runtime.settings().partition(),
        writer.getEpoch(),
        nextLeader,
        cause.getDescription());
    context.eligibility().startProbation(getLeadershipNanos());
    resignLeadership(nextLeader, cause, 0);
  }

  private long getLeadershipNanos() {
    return runtime.getNanos() - startNanos;
  }

  /** Starts to hand over, and returns false if no standby could take over. */
  public boolean startHandover() {
    if (phase.hasSuccessor()) {
      finishHandoverIfIdle();
      return true;
    }
    Integer node = standbys.findHealthySuccessor();
    if (node == null) {
      node = standbys.findLastResortSuccessor();
    }
    if (node != null) {
      startHandoverTo(node);
    }
    return node != null;
  }

  private void startHandoverTo(int node) {
    runtime.ticks().wake();
    successor = node;
    phase =
        switch (phase) {
          case ACTIVE -> LeaderPhase.FINISHING_FORWARDS;
          case FINISHING_FORWARDS, HANDING_OVER, CLOSED -> phase;
        };
    finishHandoverIfIdle();
  }

  @Override
  public void close() {
    phase = LeaderPhase.CLOSED;
    partition.applier().setChangeListener(_ -> {});
    appender.close();
    fenceChecker.close();
    standbys.close();
    replication.close();
    router.close();
    feedSource.close();
    loadRelay.close();
  }

  /** Returns what this leader has taken from the pools of its shard, without ending its calls. */
  public void discard() {
    standbys.close();
    replication.close();
  }

  private void updateReadability() {
    boolean complete = partition.state().isComplete();
    if (partition.state().isServingAllKeys()) {
      context.eligibility().markReadable();
    }
    context.eligibility().setProblem(complete ? "" : "fetching imports again from other sites");
  }

  private void rebalanceLeadership() {
    Integer node = phase.hasSuccessor() ? null : handoverPolicy.selectSuccessor();
    if (node != null) {
      startHandoverTo(node);
    }
  }

  private void finishHandoverIfIdle() {
    if (!phase.hasSuccessor() || router.isAnyWriteAwaitingReply()) {
      return;
    }
    phase = LeaderPhase.HANDING_OVER;
    appender.expediteImports();
    if (appender.isIdle()) {
      LOGGER.info(
          "Partition {} hands epoch {} over to node {}",
          runtime.settings().partition(),
          writer.getEpoch(),
          successor);
      standbys.sendHeartbeats();
      resignLeadership(successor, Impairment.NONE, 0);
    }
  }

  private void resignLeadership(@Nullable Integer nextLeader, Impairment cause, long backoffNanos) {
    Message.Handover handover =
        new Message.Handover(
            writer.getEpoch(),
            /* leaseReleased= */ true,
            cause,
            context.health().computePeakReadRate());
    if (nextLeader != null && nextLeader == runtime.settings().node()) {
      context.transition().accept(Standby.createSuccessor(context, handover));
      return;
    }
    Standby standby = new Standby(context, backoffNanos);
    context.transition().accept(standby);
    if (nextLeader != null) {
      standby.awaitSuccessor(nextLeader);
      runtime.send(nextLeader, handover);
    }
  }
}
