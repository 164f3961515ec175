package io.lineal.core.membership;

import io.lineal.core.catchup.ReissueAuditor;
import io.lineal.core.catchup.SiteCopyCoordinator;
import io.lineal.core.format.Change;
import io.lineal.core.format.LostRange;
import io.lineal.core.format.Member;
import io.lineal.core.format.Membership;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.log.CommitLog;
import io.lineal.core.message.Message;
import io.lineal.core.message.Message.SiteStatus;
import io.lineal.core.partition.PartitionWalk;
import io.lineal.core.partition.RecentWrites;
import io.lineal.core.partition.RecordRepairer;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.RemoteSite;
import io.lineal.core.replication.Replication;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One leader's attempt to rebuild its partition from the other sites (F8). Its progress is not
 * logged, so a later leader starts again.
 */
final class Rebuilder {
  private static final Duration AUDIT_STALL_TIMEOUT = Duration.ofSeconds(20);

  private static final Logger LOGGER = LoggerFactory.getLogger(Rebuilder.class);

  private static final long UNKNOWN_POSITION = Long.MAX_VALUE;

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final CommitLog commitLog;
  private final MembershipController membership;
  private final SiteCopyCoordinator copier;
  private final MembershipExchange exchange;
  private final List<RemoteSite> sites;
  private final List<RemoteSite> unmergedSites = new ArrayList<>();
  private final Member member;
  private final ReissueAuditor auditor;
  private final PartitionWalk reissue;
  private final ForcedRecoveryPolicy forcedRecoveryPolicy;
  private Phase phase = Phase.SEALING;

  /** B11: true if no site is a complete source, so that the copies have no sweeps. */
  private boolean isRecoveryForced;

  /** B11: the mutations of removed or taken-over sites that no site has any more. */
  private List<LostRange> endedSiteRanges = List.of();

  /**
   * The sequences that this attempt's copies cover. The replica's cursor cannot serve for that,
   * because it may also cover mutations that only this replica has.
   */
  private SequenceVector merged;

  private long lastCommitMillis;
  private long sealedPosition = UNKNOWN_POSITION;

  /**
   * When the last retry of a write to the old incarnation has expired. The rebuild must not end
   * sooner, because the IDs that would identify such a retry are lost (T1).
   */
  private long retryExpiryNanos;

  private boolean awaitingCommit;

  /** True if this attempt or an earlier one has reissued a record, which other sites must copy. */
  private boolean hasReissuedRecords;

  private enum Phase {
    /** Waits until every other site has logged the new incarnation, and so ignores the old one. */
    SEALING,
    /** Copies all records, spread over all sites. */
    COPYING,
    /** Copies from each site the records that only it has. */
    MERGING,
    /**
     * Audits the copied records, logs those that this site masters again, above every version that
     * it may have lost, and then raises the site's sequence to the incarnation's base.
     */
    REISSUING
  }

  Rebuilder(
      ReplicaView replica,
      CommitLog commitLog,
      MembershipController membership,
      MembershipExchange exchange,
      Replication replication,
      RecordRepairer repairer) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.commitLog = commitLog;
    this.membership = membership;
    this.copier = replication.getSiteCopier();
    this.exchange = exchange;
    this.sites = replication.getSites();

    this.member = membership.getOwnMember();
    this.auditor = new ReissueAuditor(replica, repairer, AUDIT_STALL_TIMEOUT);
    this.reissue =
        new PartitionWalk(
            replica, () -> isCurrent() && replication.hasCopyCapacity(), this::reissuePage);
    this.merged = new SequenceVector();
    this.forcedRecoveryPolicy = new ForcedRecoveryPolicy(replica, membership, sites);
  }

  /** Returns false once the rebuild has ended, or its incarnation was refused. */
  boolean isCurrent() {
    return member.equals(membership.getOwnMember());
  }

  /** Returns the completed fraction. Each copy and the reissue scan the partition once. */
  double getProgress() {
    double scanCount =
        switch (phase) {
          case SEALING -> 0;
          case COPYING -> copier.getCopyProgress();
          case MERGING -> 1 + sites.size() - unmergedSites.size() + copier.getCopyProgress();
          case REISSUING -> 1 + sites.size() + (auditor.getProgress() + reissue.getProgress()) / 2;
        };
    return scanCount / (sites.size() + 2);
  }

  List<Integer> listAwaitedSites() {
    if (phase == Phase.SEALING) {
      return exchange.listUninformedSites();
    }
    List<Integer> unavailableSites = exchange.listUnavailableSites();
    return unavailableSites.isEmpty() && phase == Phase.COPYING && !copier.isCopying()
        ? forcedRecoveryPolicy.listAwaitedSites()
        : unavailableSites;
  }

  void handleAuditMessage(int node, Message message) {
    auditor.handleMessage(node, message);
  }

  void tick() {
    switch (phase) {
      case SEALING -> awaitSeal();
      case COPYING, MERGING -> {
        if (!copier.isCopying() && !awaitingCommit) {
          startNextCopy();
        }
      }
      case REISSUING -> reissueThenFinish();
    }
  }

  /**
   * Starts copying once every site has logged the new incarnation. It also requests a checkpoint,
   * without which a replica that has skipped a trimmed log could not restart.
   */
  private void awaitSeal() {
    if (exchange.listUninformedSites().isEmpty()) {
      membership.update(pending -> pending.releaseForLostSite(runtime.getSite()));
      unmergedSites.addAll(sites);
      phase = unmergedSites.isEmpty() ? Phase.REISSUING : Phase.COPYING;
      forcedRecoveryPolicy.restartDelay();
      retryExpiryNanos =
          runtime.getNanos() + TimeUnit.MILLISECONDS.toNanos(RecentWrites.RETENTION_MILLIS);
      commitLog.addBarrier(
          () -> {
            sealedPosition = replica.state().getPosition();
            replica.requestCheckpoint();
          });
    }
  }

  private void startNextCopy() {
    if (unmergedSites.retainAll(sites) && unmergedSites.isEmpty() && phase == Phase.MERGING) {
      startReissue();
    }
    Optional<RemoteSite> source = unmergedSites.stream().filter(this::isSource).findFirst();
    if (source.isPresent()) {
      forcedRecoveryPolicy.restartDelay();
      startCopy(source.get());
    } else if (phase == Phase.COPYING && forcedRecoveryPolicy.isForcedRecoveryDue()) {
      LOGGER.warn(
          "Partition {} is rebuilt from incomplete sites: no replica has all imports",
          runtime.settings().partition());
      isRecoveryForced = true;
      phase = Phase.MERGING;
    }
  }

  private boolean isSource(RemoteSite site) {
    if (!site.isReachable() || !(site.getMember().isServing() || site.getMember().isNew())) {
      return false;
    }
    SequenceVector cursor = site.getStatus().cursor();
    return isRecoveryForced
        ? copier.isForcedRecoveryAllowed(merged, cursor)
        : (phase == Phase.MERGING || hasEndedStreams(site)) && copier.isCopyAllowed(merged, cursor);
  }

  private void startCopy(RemoteSite source) {
    SiteStatus status = source.getStatus();
    Runnable onFinished =
        () -> {
          awaitingCommit = true;
          commitLog.addBarrier(() -> finishCopy(source, status));
        };
    if (isRecoveryForced) {
      copier.startForcedRecovery(source, merged, status.cursor(), onFinished);
    } else {
      List<RemoteSite> sources = phase == Phase.MERGING ? List.of(source) : sites;
      copier.startCopy(sources, merged, status.cursor(), onFinished);
    }
  }

  /**
   * Returns true if {@code source} has every mutation of the ended streams that any log refers to.
   * An incomplete source may lack a move to this site, and a removed origin cannot supply it in the
   * merge (A5).
   */
  private boolean hasEndedStreams(RemoteSite source) {
    SequenceVector required = forcedRecoveryPolicy.computeRequired();
    return membership.getPending().getEndedSites().stream()
        .allMatch(origin -> source.hasApplied(origin, required.get(origin)));
  }

  private void finishCopy(RemoteSite site, SiteStatus status) {
    awaitingCommit = false;
    merged = merged.copy();
    merged.raiseTo(status.cursor());
    lastCommitMillis =
        Math.max(lastCommitMillis, status.recovery().lastCommitMillis().get(runtime.getSite()));
    if (phase == Phase.MERGING) {
      unmergedSites.remove(site);
    }
    phase = Phase.MERGING;
    if (unmergedSites.isEmpty()) {
      startReissue();
    }
  }

  private void startReissue() {
    endedSiteRanges =
        forcedRecoveryPolicy.createLostRanges(merged).stream()
            .filter(range -> isRecoveryForced || forcedRecoveryPolicy.hasReissuedRecord(range))
            .toList();
    auditor.startAudit(RemoteSite.listServingSites(sites), new SequenceVector());
    phase = Phase.REISSUING;
  }

  private void reissueThenFinish() {
    auditor.tick();
    if (!auditor.isFinished()) {
      return;
    }
    reissue.step();
    if (reissue.isFinished()
        && runtime.hasReached(retryExpiryNanos)
        && replica.getCheckpoint().position() >= sealedPosition) {
      finishRebuild();
    }
  }

  /**
   * Logs records again at the base sequence. One that this site masters may have lost versions, so
   * its version is raised. One that has moved to another master within the lost range keeps its
   * version, and only needs the new sequence, because replicas hide that range.
   */
  private void reissuePage(List<ScanPage.Entry> records, Consumer<Boolean> onHandled) {
    LostRange ownRange = createLostRange();
    for (ScanPage.Entry entry : records) {
      byte[] record = entry.record();
      int origin = RecordFormat.getOrigin(record, 0);
      long sequence = RecordFormat.getSequence(record, 0);
      boolean isReissued = origin == ownRange.site() && sequence == ownRange.endSequence();
      boolean isMastered = isMastered(record);
      LostRange range = isMastered ? ownRange : findEndedSiteRange(origin).orElse(ownRange);
      boolean needsReissue =
          (isMastered || range.contains(origin, sequence))
              && !membership.getPending().purge().isReleased(record);
      hasReissuedRecords |= isReissued || needsReissue;
      if (needsReissue && !isReissued) {
        commitLog.addCopy(
            Change.createCopy(entry.key(), reissueRecord(record, range, isMastered), List.of()));
      }
    }
    commitLog.addBarrier(() -> onHandled.accept(true));
  }

  /**
   * A record that names a removed site has lost its last move. That move was to this site, because
   * any other one would have it in full in its log (B3). One that names a taken-over site may have
   * lost versions too, and its successor cannot write it before it has passed every lost range
   * (K6).
   */
  private boolean isMastered(byte[] record) {
    Membership pending = membership.getPending();
    int namedSite = RecordFormat.getMasterSite(record, 0);
    int master = pending.getSuccession().resolveMaster(namedSite);
    return master == runtime.getSite()
        || findEndedSiteRange(master).isPresent()
        || (master != namedSite
            && endedSiteRanges.stream().anyMatch(range -> !pending.isRemovedSite(range.site())));
  }

  private Optional<LostRange> findEndedSiteRange(int site) {
    return endedSiteRanges.stream().filter(range -> range.site() == site).findFirst();
  }

  private byte[] reissueRecord(byte[] record, LostRange range, boolean raisesVersion) {
    byte[] reissued = record.clone();
    RecordFormat.setLastMutation(reissued, range.site(), range.endSequence());
    if (raisesVersion) {
      long version =
          RecordFormat.getVersion(record, 0)
              + getVersionIncrease(RecordFormat.getMasterSite(record, 0));
      RecordFormat.setState(
          reissued, version, runtime.getSite(), RecordFormat.isPresent(record, 0));
    }
    return reissued;
  }

  /**
   * Returns how much to raise the version of a record that names {@code namedSite}. It grows with
   * the incarnation, because an earlier incarnation, since lost, may have raised the same version.
   */
  private long getVersionIncrease(int namedSite) {
    return namedSite == runtime.getSite() || membership.getPending().isRemovedSite(namedSite)
        ? member.incarnation() * Membership.VERSION_STEP
        : membership.getPending().getSuccession().getVersionIncrease(namedSite);
  }

  /** K9: returns true if {@code range} spans only a fenced incarnation, which wrote nothing. */
  private boolean followsTakeover(LostRange range) {
    LostRange previous =
        membership.getPending().findLostRange(runtime.getSite(), member.incarnation() - 1);
    return previous != null
        && previous.isTakeover()
        && range.lastSequence() >= previous.endSequence();
  }

  private LostRange createLostRange() {
    return new LostRange(
            runtime.getSite(),
            merged.get(runtime.getSite()),
            member.getBaseSequence(),
            // The operator sees only this range, so its time must hold for the ended streams too.
            endedSiteRanges.isEmpty() ? lastCommitMillis : 0,
            LostRange.Kind.REBUILD)
        .includeUnreached(membership.getPending().lostRanges());
  }

  /**
   * Logs the base sequence, the lost range and the phase {@code SERVING} in one entry, so that no
   * replica sees only a part of them.
   */
  private void finishRebuild() {
    LostRange range = createLostRange();
    SequenceVector base = new SequenceVector();
    SequenceVector target = isRecoveryForced ? merged.copy() : base.copy();
    target.set(runtime.getSite(), range.endSequence());
    endedSiteRanges.forEach(ended -> target.set(ended.site(), ended.endSequence()));
    commitLog.addCopyEnd(base, target, /* predecessors= */ base);
    membership.setOwnMember(member.withPhase(Member.Phase.SERVING));
    endedSiteRanges.forEach(this::addEndedSiteRange);
    if (followsTakeover(range)
        && !hasReissuedRecords
        && !isRecoveryForced
        && endedSiteRanges.isEmpty()) {
      membership.update(
          pending -> pending.withLostRange(range.withKind(LostRange.Kind.EMPTY_REJOIN)));
    } else {
      LOGGER.warn(
          "Partition {} is rebuilt as incarnation {}; its writes after sequence {} may be lost",
          runtime.settings().partition(),
          member.incarnation(),
          range.lastSequence());
      membership.update(pending -> pending.withLostRange(range));
    }
  }

  private void addEndedSiteRange(LostRange range) {
    LOGGER.warn(
        "Partition {} has lost the writes of the former site {} after sequence {}",
        runtime.settings().partition(),
        range.site(),
        range.lastSequence());
    membership.update(pending -> pending.withLostRange(range));
  }
}
