package io.lineal.core.replication;

import io.lineal.core.ReplicaStatus.SiteLag;
import io.lineal.core.catchup.CopyReceiver;
import io.lineal.core.catchup.SiteCopyCoordinator;
import io.lineal.core.format.Member;
import io.lineal.core.format.Progress;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SiteSet;
import io.lineal.core.log.CommitLog;
import io.lineal.core.log.Leadership;
import io.lineal.core.log.MembershipView;
import io.lineal.core.log.StandbyFeed;
import io.lineal.core.log.Standbys;
import io.lineal.core.message.Message;
import io.lineal.core.message.Message.RecoveryStatus;
import io.lineal.core.message.Message.SiteStatus;
import io.lineal.core.message.Message.StreamBatch;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.spi.PartitionLog;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** One leader's replication to and from the other sites, driven by the leaders' statuses. */
public final class Replication {
  /**
   * How long a site must be silent before it can be fenced (K1). It is twice the reachability
   * timeout of {@link RemoteSite}, which outlasts a failover at that site.
   */
  private static final long MIN_FENCE_SILENCE_NANOS = Duration.ofSeconds(3).toNanos();

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final long logEpoch;
  private final CommitLog commitLog;
  private final Standbys standbys;
  private final CopyReceiver copyReceiver;
  private final RemoteSites remoteSites;
  private final List<RemoteSite> sites;
  private final List<OutboundStreams> streamsBySite;
  private final List<LagMeter> lagMetersBySite;
  private final Importer importer;
  private final LogTrimmer trimmer;
  private final ReferenceRelogger relogger;
  private final MembershipView membership;
  private final WatermarkClock watermarkClock;
  private long acknowledgedMultiSiteCount;

  public Replication(
      ReplicaView replica,
      PartitionLog.Writer log,
      CommitLog commitLog,
      Leadership leadership,
      MembershipView membership,
      Standbys standbys,
      CopyReceiver copyReceiver) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.logEpoch = log.getEpoch();
    this.commitLog = commitLog;
    this.standbys = standbys;
    this.copyReceiver = copyReceiver;
    this.remoteSites = new RemoteSites(runtime, membership.getPending());
    this.sites = remoteSites.getActiveSites();
    Runnable onReadFailure = () -> probeLog(commitLog, leadership);
    this.streamsBySite =
        remoteSites.getSitesById().stream()
            .map(site -> new OutboundStreams(replica, log, onReadFailure, site))
            .toList();
    this.lagMetersBySite =
        remoteSites.getSitesById().stream()
            .map(site -> new LagMeter(replica, site, sites))
            .toList();
    this.membership = membership;
    this.watermarkClock = new WatermarkClock(replica, commitLog, leadership, sites);
    this.trimmer = new LogTrimmer(replica, log, commitLog, onReadFailure, standbys, sites);
    this.importer =
        new Importer(
            replica,
            commitLog,
            leadership,
            membership,
            standbys,
            copyReceiver,
            remoteSites,
            trimmer);
    this.relogger = new ReferenceRelogger(replica, log, commitLog, importer::hasCopyCapacity);
    trimmer.setTrimListener(relogger::handleTrim);
  }

  /**
   * Appends a barrier after a failed read of the log. Only a failed append ends a leadership (C3),
   * so a leader that has lost the queue and takes no writes would otherwise block replay and
   * trimming indefinitely.
   */
  private static void probeLog(CommitLog commitLog, Leadership leadership) {
    if (leadership.isActive()) {
      commitLog.addBarrier(() -> {});
    }
  }

  /** Adopts the other sites' leaders and clocks. Their subscriptions need a newer status. */
  public void initializeSites(StatusInbox inbox, Predicate<SiteStatus> acceptStatus) {
    for (StatusInbox.Item item : inbox.getRecentItems()) {
      if (acceptStatus.test(item.status())) {
        getSite(item.status().site()).initialize(item);
      }
    }
  }

  /** Returns the number by which other sites know this leader. */
  public long getEpoch() {
    return membership.getCommitted().getMember(runtime.getSite()).qualifyEpoch(logEpoch);
  }

  /** Follows a change of the pending membership. */
  public void updateSites() {
    remoteSites.update(membership.getPending());
    importer.addMissingStreams();
  }

  /** Returns a live list of the other sites that take part in the cluster. */
  public List<RemoteSite> getSites() {
    return sites;
  }

  public RemoteSite getSite(int site) {
    return remoteSites.getSitesById().get(site);
  }

  /** M5, S6: returns true if a mutation committed now would not reach {@code site} promptly. */
  public boolean isLagging(int site) {
    return !getSite(site).isReachable() || streamsBySite.get(site).isLagging();
  }

  /** S6: returns true if this site's import of the mutations of {@code site} is backlogged. */
  public boolean isBehind(int site) {
    return importer.isBehind(getSite(site));
  }

  /** M6, F8: returns false if no record may move to {@code site}. */
  public boolean acceptsRecords(int site) {
    Member member = membership.getPending().getMember(site);
    return member.isActive() && !member.isDrainOrdered() && !member.isRecovering();
  }

  /** Returns the other sites to which a record can move now. */
  public List<Integer> listReceivingSites() {
    return sites.stream()
        .map(RemoteSite::getSite)
        .filter(site -> acceptsRecords(site) && !isLagging(site))
        .toList();
  }

  /**
   * K1: returns the active sites that have not been silent for long enough to be fenced. A retired
   * site still sends statuses, but can never serve again.
   */
  public SiteSet getHeardSites() {
    return SiteSet.select(
        site ->
            getSite(site).getSilenceNanos() < MIN_FENCE_SILENCE_NANOS
                && sites.contains(getSite(site))
                && membership.getCommitted().getMember(site).phase() != Member.Phase.RETIRED);
  }

  /** B1: returns false if a replay of this site's log needs no other site. */
  public boolean mayHaveReferences() {
    return relogger.mayHaveReferences();
  }

  /** B10: returns false if this site's log has every imported tombstone in full. */
  public boolean mayOmitTombstones() {
    return relogger.mayOmitTombstones();
  }

  /** B12: returns true if a replay of this site's log yields all imported moves and tombstones. */
  public boolean areMovesLogged() {
    return relogger.isFinished();
  }

  /**
   * K3: returns true once no client of this site can retry a write from before the latest fence,
   * and the log has the moves on which a successor relies (K5).
   */
  public boolean mayEndTakeover() {
    return replica.state().getFenceTimer().haveRetriesExpired() && areMovesLogged();
  }

  public RecoveryStatus createRecoveryStatus() {
    SequenceVector lastCommitMillis = new SequenceVector();
    for (RemoteSite origin : remoteSites.getOrigins()) {
      lastCommitMillis.set(
          origin.getSite(), replica.state().getLastCommitTimeMillis(origin.getSite()));
    }
    Progress progress = replica.state().getProgress();
    return new RecoveryStatus(
        getHeardSites(),
        mayEndTakeover(),
        standbys.isLeaderBestSource(),
        progress.required(),
        progress.copied(),
        lastCommitMillis);
  }

  /** G2: returns true if this leader and its live standbys have checkpointed {@code sequences}. */
  public boolean isCheckpointed(SequenceVector sequences) {
    return replica.getCheckpoint().cursor().covers(sequences)
        && standbys.getFeeds().stream()
            .filter(StandbyFeed::isLive)
            .allMatch(
                feed ->
                    SiteSet.select(
                            origin -> feed.getCheckpointedSequence(origin) < sequences.get(origin))
                        .isEmpty());
  }

  /**
   * F8: returns false from a rebuild of this site until another site has checkpointed its result.
   * Only this site's replicas have the records to which a delta would apply meanwhile.
   */
  public boolean isOwnBaseCheckpointed() {
    int origin = runtime.getSite();
    long baseSequence = replica.state().getMembership().getMember(origin).getBaseSequence();
    return baseSequence == 0
        || getSites().isEmpty()
        || getSites().stream()
            .anyMatch(
                site ->
                    site.acknowledgesWrites()
                        && site.getStatus().checkpointed().covers(origin, baseSequence));
  }

  public MembershipView getMembership() {
    return membership;
  }

  public SiteCopyCoordinator getSiteCopier() {
    return importer.getCopier();
  }

  /** Returns true if a record copy may be appended now. */
  public boolean hasCopyCapacity() {
    return importer.hasCopyCapacity();
  }

  public WatermarkClock getWatermarkClock() {
    return watermarkClock;
  }

  public long getLogBytes() {
    return trimmer.getLogBytes();
  }

  public boolean isLogFull() {
    return trimmer.isFull();
  }

  public List<SiteLag> getLags() {
    return sites.stream()
        .map(site -> lagMetersBySite.get(site.getSite()).getLag(copyReceiver))
        .toList();
  }

  public void tick() {
    sites.forEach(RemoteSite::tick);
    importer.tick();
    trimmer.tick();
    relogger.tick();
    watermarkClock.tick();
    if (trimmer.isNearlyFull() || watermarkClock.isRequestedLocally()) {
      runtime.ticks().requestTick();
    }
    for (RemoteSite site : sites) {
      if (importer.isBehind(site)) {
        runtime.ticks().requestTick();
      }
    }
    sites.forEach(site -> lagMetersBySite.get(site.getSite()).tick());
    for (RemoteSite site : remoteSites.getOrigins()) {
      Member member = membership.getPending().getMember(site.getSite());
      // Send no status to a removed site, or to an unknown one that is not active. A status has the
      // cluster's ID, with which the receiver could join without site add (A1).
      if (member.phase() == Member.Phase.REMOVED || !(member.isKnown() || sites.contains(site))) {
        streamsBySite.get(site.getSite()).close();
      } else {
        sendStatus(site);
      }
    }
  }

  public void renewContacts() {
    sites.forEach(RemoteSite::renewContact);
  }

  /** H6: returns true if this steady leader must tick in the current period. */
  public boolean needsTick() {
    for (RemoteSite site : sites) {
      if (site.needsTick()) {
        return true;
      }
    }
    return false;
  }

  /** H6: exchanges statuses with the sites whose acknowledgement a stream needs, without a tick. */
  public void poll() {
    for (RemoteSite site : sites) {
      if (site.isStatusAwaited()) {
        site.tick();
        sendStatus(site);
      }
    }
  }

  /** H6: asks the steady leaders of the other sites for their progress. */
  public void requestStatuses() {
    for (RemoteSite site : sites) {
      site.awaitStatus();
      site.requestStatusIfAwaited();
    }
  }

  public void handleStatusRequest(Message.StatusRequest request) {
    RemoteSite site = getSite(request.site());
    if (sites.contains(site)) {
      sendStatus(site);
    }
  }

  /** Returns true if the accepted {@code status} is the first from a new leader of its site. */
  public boolean handleStatus(int node, SiteStatus status) {
    RemoteSite site = getSite(status.site());
    long previousEpoch = site.getEpoch();
    if (site.update(node, status)) {
      site.getRoundTripMeter().handleProbe(status.probe(), status.epoch(), getEpoch());
      site.getPauseDetector()
          .handleProbe(status.probe(), status.epoch(), getEpoch(), runtime.getNanos());
      streamsBySite.get(status.site()).updateStreams();
      if (isCheckpointAwaited(site)) {
        replica.requestCheckpoint();
      }
    }
    boolean newLeader = site.getEpoch() != previousEpoch;
    if (newLeader) {
      sendStatus(site); // It needs a clock reading and this site's subscriptions at once.
    }
    return newLeader;
  }

  /**
   * B9, F8: returns true if {@code site} can neither trim nor rebuild until this one checkpoints.
   */
  private boolean isCheckpointAwaited(RemoteSite site) {
    int origin = site.getSite();
    SequenceVector checkpointed = replica.getCheckpoint().cursor();
    return site.getMember().phase() == Member.Phase.EXPORTING
        ? !checkpointed.covers(origin, replica.state().getProgress().cursor().get(origin))
        : site.getStatus().needsCheckpoint()
            && !checkpointed.covers(origin, site.getStatus().checkpointed().get(origin));
  }

  /** O4: counts a page of a copy towards the window of the site that {@code node} leads, if any. */
  public void recordServedPage(int node, int byteCount) {
    sites.stream()
        .filter(site -> site.getLeaderNode() == node)
        .forEach(site -> site.recordServedPage(byteCount));
  }

  public void handleBatch(StreamBatch batch) {
    if (batch.subscriberEpoch() == getEpoch()) {
      importer.handleBatch(batch);
    }
  }

  public void importChanges() {
    importer.importChanges();
  }

  /**
   * Exports what has been applied, and acknowledges multi-site writes without waiting for a tick.
   */
  public void handleEntryApplied() {
    for (RemoteSite site : sites) {
      streamsBySite.get(site.getSite()).sendMutations();
    }
    if (acknowledgedMultiSiteCount != replica.state().getMultiSiteCount()) {
      acknowledgedMultiSiteCount = replica.state().getMultiSiteCount();
      sites.forEach(this::sendStatus);
    }
    importer.importChanges();
  }

  public void close() {
    streamsBySite.forEach(OutboundStreams::close);
    trimmer.close();
    relogger.close();
    copyReceiver.cancel();
  }

  private void sendStatus(RemoteSite site) {
    site.sendStatus(
        new SiteStatus(
            runtime.getSite(),
            getEpoch(),
            runtime.getDeadlineClockNanos(),
            watermarkClock.getConfirmedMillis(),
            site.isReceiving(),
            replica.state().getProgress().cursor(),
            replica.state().getProgress().predecessors(),
            commitLog.getAppended(),
            importer.getReceived(),
            replica.getCheckpoint().cursor(),
            findDurableSequence(site.getSite()),
            importer.getSubscriptionIds(site),
            copyReceiver.isActive() || !replica.state().isServingAllKeys(),
            trimmer.needsRemoteCheckpoint() && isFirstCurrentSite(site),
            watermarkClock.isRequestedLocally(),
            membership.getCommitted(),
            createRecoveryStatus(),
            site.getRoundTripMeter().createProbe(site.isSteady())));
    site.requestStatusIfAwaited();
  }

  /**
   * A4: returns the sequence of {@code origin} that all replicas of this site have checkpointed.
   * For an export (F8) the leader's checkpoint suffices, if the standbys can replay those imports
   * (B9).
   */
  private long findDurableSequence(int origin) {
    if (getSite(origin).getMember().phase() == Member.Phase.EXPORTING && !mayHaveReferences()) {
      return replica.getCheckpoint().cursor().get(origin);
    }
    return standbys.getFeeds().stream()
        .mapToLong(feed -> feed.getCheckpointedSequence(origin))
        .reduce(replica.getCheckpoint().cursor().get(origin), Math::min);
  }

  /**
   * Returns true if {@code candidate} is the site to ask for a checkpoint: the reachable one that
   * has the most of this site's checkpointed mutations. Only one is asked, because that is enough
   * for trimming, and an expedited checkpoint is expensive.
   */
  private boolean isFirstCurrentSite(RemoteSite candidate) {
    long sequence = replica.getCheckpoint().cursor().get(runtime.getSite());
    return sites.stream()
        .filter(RemoteSite::isReachable)
        .max(
            Comparator.comparingLong(
                site -> Math.min(site.getStatus().cursor().get(runtime.getSite()), sequence)))
        .filter(candidate::equals)
        .isPresent();
  }
}
