package io.lineal.core;

import io.lineal.core.catchup.CopyAuditor;
import io.lineal.core.catchup.CopyReceiver;
import io.lineal.core.catchup.CopySource;
import io.lineal.core.feed.FeedSource;
import io.lineal.core.format.LoadBatch;
import io.lineal.core.format.LoadResult;
import io.lineal.core.format.Membership;
import io.lineal.core.health.ReplicaHealth;
import io.lineal.core.message.ClockReading;
import io.lineal.core.message.Message;
import io.lineal.core.partition.ExpiryClock;
import io.lineal.core.partition.Metrics;
import io.lineal.core.partition.Partition;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.RowInstaller;
import io.lineal.core.partition.SteadyPolicy;
import io.lineal.core.partition.TombstoneRemover;
import io.lineal.core.replication.IncarnationGuard;
import io.lineal.core.replication.StatusInbox;
import io.lineal.core.request.ScanQueue;
import io.lineal.core.request.StandbyReader;
import io.lineal.core.role.Eligibility;
import io.lineal.core.role.Leader;
import io.lineal.core.role.Role;
import io.lineal.core.role.RoleContext;
import io.lineal.core.role.Standby;
import io.lineal.core.spi.PartitionLog;
import io.lineal.core.spi.RecordStore;
import io.lineal.core.spi.Responder;
import io.lineal.core.spi.Scheduler;
import io.lineal.core.spi.SlowRequest;
import io.lineal.core.spi.Transport;
import io.lineal.core.tick.ShardTicker;
import io.lineal.core.tick.TickSchedule;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.MutableRead;
import io.lineal.protocol.PullRequest;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Request;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The replication protocol for one replica. It owns the current role and passes events to it. */
public final class PartitionReplica implements Replica {
  private final ReplicaRuntime runtime;
  private final ReplicaHealth health;
  private final Partition partition;
  private final Eligibility eligibility;
  private final IncarnationGuard incarnationGuard;
  private final CopyReceiver copyReceiver;
  private final CopyAuditor copyAuditor;
  private final RowInstaller rowInstaller;
  private final StandbyReader standbyReader;
  private final MutableRead convertedRead = new MutableRead();
  private final ScanQueue scans;
  private final TombstoneRemover tombstoneRemover;
  private final SteadyPolicy steadyPolicy;
  private final RoleContext context;
  private final ReplicaReporter reporter;
  private final MessageDispatcher dispatcher;
  private Role role;
  private Runnable onRoutingChange = () -> {};
  private @Nullable Runnable onStopped;
  private boolean announcedReadable;
  private boolean announcedHealthy;
  private boolean stopped;

  /** While {@code isWarm} is false, a leader that can go on does not hand over to this replica. */
  public PartitionReplica(
      ReplicaSettings settings,
      Scheduler scheduler,
      ShardTicker ticker,
      Transport transport,
      PartitionLog log,
      RecordStore store,
      BooleanSupplier isWarm,
      Consumer<SlowRequest> slowRequestListener) {
    this.runtime =
        new ReplicaRuntime(
            settings,
            scheduler,
            new TickSchedule(ticker, scheduler, settings.partition()),
            transport,
            new Metrics(),
            new ExpiryClock(scheduler),
            slowRequestListener);
    this.health = new ReplicaHealth(runtime, store, log);
    this.partition = Partition.open(runtime, health.getMonitoredStore());
    this.eligibility = new Eligibility(runtime, isWarm);
    this.incarnationGuard =
        new IncarnationGuard(partition, health.getClock(), this::hasCurrentMembership);
    this.copyReceiver = new CopyReceiver(runtime);
    this.rowInstaller = new RowInstaller(partition, partition.rawStore(), copyReceiver::isActive);
    this.copyAuditor = new CopyAuditor(partition, partition.repairer());
    this.standbyReader = new StandbyReader(partition);
    this.scans = new ScanQueue(partition.store(), runtime.expiryClock(), scheduler);
    this.tombstoneRemover = new TombstoneRemover(partition);
    this.steadyPolicy = new SteadyPolicy(runtime, partition.state());
    this.context =
        new RoleContext(
            partition,
            log,
            new CopySource(partition),
            copyReceiver,
            rowInstaller,
            eligibility,
            health,
            new StatusInbox(runtime),
            incarnationGuard::isConfirmed,
            this::transitionTo);
    this.reporter = new ReplicaReporter(runtime, context, incarnationGuard);
    this.dispatcher = new MessageDispatcher(runtime, context, incarnationGuard);
    this.role = Standby.createInitial(context);
  }

  @Override
  public void start(Runnable onRoutingChange) {
    this.onRoutingChange = onRoutingChange;
    role.start();
    runtime.ticks().start(this::runPeriod);
    runPeriod();
  }

  @Override
  public void setFormatLevelListener(Consumer<FormatLevel> listener) {
    partition.state().setFormatLevelListener(listener);
  }

  @Override
  public void handleRequest(Request request, Responder responder) {
    switch (request) {
      case ReadRequest read -> {
        convertedRead.copyFrom(read);
        handleRead(convertedRead, responder);
      }
      case WriteRequest write -> handleWrite(write, responder);
    }
  }

  @Override
  public void handleRead(MutableRead read, Responder responder) {
    runtime.metrics().requests++;
    if (isRestoring() && isReadable()) {
      refuseRequest(read.getRequestId(), getRestoreRefusal(), responder);
    } else if (role instanceof Leader leader && mayRoute()) {
      leader.getRouter().handleRead(read, responder);
    } else if (read.getLevel() == ReadLevel.ANY && isReadable() && !leavesReadsToLeader()) {
      standbyReader.handleRead(read, responder);
    } else if (role instanceof Leader && isReadable()) {
      refuseRequest(read.getRequestId(), Status.UNREACHABLE, responder); // F11
    } else {
      refuseRequest(read.getRequestId(), Status.NOT_LEADER, responder);
    }
  }

  private void handleWrite(WriteRequest write, Responder responder) {
    runtime.metrics().requests++;
    if (isRestoring() != write.isRestore() && isReadable()) {
      refuseRequest(write.requestId(), getRestoreRefusal(), responder);
    } else if (role instanceof Leader leader && mayRoute()) {
      leader.getRouter().handleWrite(write, responder);
    } else {
      // F11: a write is not refused for good, because it may repeat one that has committed.
      refuseRequest(write.requestId(), Status.NOT_LEADER, responder);
    }
  }

  private boolean mayRoute() {
    return incarnationGuard.mayAnswer() && incarnationGuard.isConfirmed();
  }

  private static void refuseRequest(long requestId, Status status, Responder responder) {
    responder.respond(requestId, status, 0, Bytes.EMPTY, 0);
  }

  @Override
  public void discard() {
    runtime.ticks().stop();
    partition.state().getHistory().release();
    if (role instanceof Leader leader) {
      leader.discard();
    }
  }

  @Override
  public void abortReads() {
    standbyReader.abortReads();
    if (role instanceof Leader leader) {
      leader.getRouter().abortReads();
    }
  }

  @Override
  public Status handleScan(
      ScanPosition from, int maxBytes, boolean hidesExpired, Consumer<ScanPage> onPage) {
    if (!isReadable()) {
      return Status.NOT_LEADER;
    }
    if (isRestoring()) {
      return getRestoreRefusal();
    }
    scans.submitScan(from, maxBytes, hidesExpired, onPage);
    return Status.OK;
  }

  @Override
  public Status handleLoad(LoadBatch batch, Consumer<LoadResult> onResult) {
    if (!(role instanceof Leader leader)) {
      return Status.NOT_LEADER;
    }
    leader.getLoadRelay().handleLoaderBatch(batch, onResult);
    return Status.OK;
  }

  @Override
  public void handlePull(FeedSource.Pull pull) {
    // A restore asks where the logs end, to learn what every site must have.
    boolean findsEnd = pull.position() == null && pull.start() == PullRequest.Start.END;
    if (isRestoring() && !findsEnd) {
      pull.onRefusal().accept(getRestoreRefusal());
    } else if (role instanceof Leader leader && isReadable() && incarnationGuard.isConfirmed()) {
      leader.getFeedSource().handlePull(pull);
    } else {
      pull.onRefusal().accept(Status.NOT_LEADER);
    }
  }

  @Override
  public void handleMessage(int node, Message message, Consumer<byte[]> returnPath) {
    if (message instanceof Message.Forward forward && (stopped || !(role instanceof Leader))) {
      dispatcher.refuseForward(node, forward);
    }
    if (stopped) {
      return;
    }
    if (message instanceof Message.StreamBatch batch) {
      health.getSiteContacts().recordStreamBatch(batch.origin());
    }
    if (isOnlyForRole(message)) {
      role.handleMessage(node, message);
      return;
    }
    dispatcher.dispatchMessage(node, message, role);
    if (mayAudit()) {
      copyAuditor.handleMessage(node, message);
    }
    dispatcher.exchangeMembership(message, role, returnPath);
    health.getSiteContacts().handleMessage(node, message);
    role.handleMessage(node, message);
    if (message instanceof Message.DigestRequest request) {
      partition.runAfterSubmitted(() -> partition.repairer().handleDigestRequest(node, request));
    }
  }

  /** Returns true for the frequent messages, which then touch none of the other parts. */
  private static boolean isOnlyForRole(Message message) {
    return message instanceof Message.Push
        || message instanceof Message.Commit
        || message instanceof Message.StreamBatch
        || message instanceof Message.Forward
        || message instanceof Message.ForwardReply
        || message instanceof Message.ChangesRequest
        || message instanceof Message.ChangesReply;
  }

  @Override
  public void handleDisconnect(int node) {
    if (!stopped && role instanceof Standby standby) {
      standby.handleDisconnect(node);
    }
  }

  @Override
  public void handleCommand(SiteCommand command) {
    runtime.ticks().wake();
    if (command instanceof SiteCommand.Confirm) {
      incarnationGuard.confirmIncarnation();
    } else if (role instanceof Leader leader) {
      leader.getSiteLifecycle().handleCommand(command);
    } else if (role instanceof Standby standby && command instanceof SiteCommand.Rebuild) {
      standby.handleRebuildCommand();
    }
  }

  public boolean isLeader() {
    return role instanceof Leader;
  }

  /** X5: returns how many mutations have contradicted their record. */
  public long getVersionGapCount() {
    return runtime.metrics().versionGaps;
  }

  /** F12: returns how often this replica has advised a rebuild, because its log lacks entries. */
  public long getReportedRollbackCount() {
    return runtime.metrics().reportedRollbacks;
  }

  @Override
  public boolean hasUsableCheckpoint() {
    long position = partition.getCheckpoint().position();
    return position > 0 && position >= partition.state().getLocalCopyPosition();
  }

  @Override
  public ReplicaStatus getStatus() {
    return reporter.createStatus(role, isReadable(), isHealthy());
  }

  @Override
  public long getPosition() {
    return partition.state().getPosition();
  }

  @Override
  public ClockReading readClocks() {
    return runtime.expiryClock().createReading();
  }

  @Override
  public long getClusterId() {
    return partition.state().getMembership().clusterId();
  }

  @Override
  public void stop(Runnable onStopped) {
    this.onStopped = onStopped;
    if (!(role instanceof Leader leader && leader.startHandover())) {
      transitionTo(Standby.createInitial(context));
    }
  }

  private boolean hasCurrentMembership() {
    return eligibility.hasCurrentMembership(role);
  }

  /**
   * Returns true during a restore. Requests are then refused, because a key that has not been
   * restored yet would read as absent (W7).
   */
  private boolean isRestoring() {
    return partition.state().isRestoring();
  }

  /** A standby may not have applied the end of the restore yet, so only the leader decides. */
  private Status getRestoreRefusal() {
    if (!(role instanceof Leader)) {
      return Status.NOT_LEADER;
    }
    return isRestoring() ? Status.RESTORING : Status.INVALID;
  }

  /** C11: during a bulk load, replicas can have different duplicates of a key. */
  private boolean mayAudit() {
    return isReadable() && !partition.state().getLoad().hasProvisionalRows();
  }

  private boolean isReadable() {
    return eligibility.isReadable()
        && partition.state().isServing()
        && incarnationGuard.mayAnswer()
        && !stopped;
  }

  private boolean isHealthy() {
    return incarnationGuard.isConfirmed() && !health.preventsReadiness(role instanceof Leader);
  }

  private boolean leavesReadsToLeader() {
    return health.isStoreImpaired() && role instanceof Standby standby && standby.hasLeader();
  }

  /** H6: a steady replica only renews its contacts, unless something needs a tick. */
  private void runPeriod() {
    role.startPeriod();
    health.getClock().tick();
    boolean needsTick = health.poll();
    needsTick |= steadyPolicy.poll();
    if (needsTick || runtime.ticks().isTickDue() || role.needsTick() || copyReceiver.isActive()) {
      runtime.ticks().startTick();
      runTick();
      steadyPolicy.finishTick(isSteady());
    } else {
      role.poll();
    }
  }

  private boolean isSteady() {
    return announcedReadable
        && announcedHealthy
        && !health.isImpaired()
        && !eligibility.isOnProbation()
        && partition.state().isServingAllKeys()
        && !copyReceiver.isActive()
        && role.isSteady();
  }

  private void runTick() {
    runtime.expiryClock().tick();
    if (!eligibility.isReadable()) {
      runtime.expiryClock().extendPeerWait();
    }
    health.getSiteContacts().forgetSites(partition.state().getMembership().getInactiveSites());
    health.tick(role instanceof Leader, role.getImpairment());
    incarnationGuard.tick();
    if (role instanceof Leader leader) {
      leader.getSiteLifecycle().retireIfBefore(incarnationGuard.getReportedIncarnation());
    }
    role.tick();
    copyReceiver.tick();
    rowInstaller.tick();
    if (mayAudit()) {
      copyAuditor.tick();
    }
    checkpointTakeover();
    partition.checkpointer().tick();
    partition.state().getCursorHistory().tick(partition.state());
    tombstoneRemover.tick();
    if (announcedReadable != isReadable() || announcedHealthy != isHealthy()) {
      announceRouting();
    }
  }

  /**
   * Requests a checkpoint once the cursor has passed a takeover's lost ranges. A restart from an
   * earlier one may have to fetch an old log's imports by reference from the lost site (B9).
   */
  private void checkpointTakeover() {
    Membership membership = partition.state().getMembership();
    if (!membership.hasPassedLostRanges(partition.getCheckpoint().cursor())
        && membership.hasPassedLostRanges(partition.state().getProgress().cursor())
        && !membership.getSuccession().getLostSites().isEmpty()) {
      partition.requestCheckpoint();
    }
  }

  private void transitionTo(Role next) {
    role.close();
    role = next;
    runtime.ticks().wake();
    if (onStopped == null) {
      next.start();
    } else if (!stopped) {
      stopped = true;
      runtime.ticks().stop();
      Runnable callback = onStopped;
      runtime.scheduler().execute(() -> finishStop(callback));
    }
    announceRouting();
  }

  private void finishStop(Runnable callback) {
    if (health.isStoreImpaired()) {
      callback.run();
    } else {
      partition.checkpointer().checkpointBeforeStop(callback);
    }
  }

  private void announceRouting() {
    announcedReadable = isReadable();
    announcedHealthy = isHealthy();
    onRoutingChange.run();
  }
}
