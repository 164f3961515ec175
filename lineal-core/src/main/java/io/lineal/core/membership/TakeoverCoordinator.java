package io.lineal.core.membership;

import io.lineal.core.catchup.ReissueAuditor;
import io.lineal.core.catchup.SiteCopyCoordinator;
import io.lineal.core.format.LostRange;
import io.lineal.core.format.Member;
import io.lineal.core.format.Membership;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SiteSet;
import io.lineal.core.log.CommitLog;
import io.lineal.core.message.Message;
import io.lineal.core.message.Message.RecoveryStatus;
import io.lineal.core.partition.RecordRepairer;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.RemoteSite;
import io.lineal.core.replication.Replication;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * K3 to K5: one leader's attempt to end the streams of the fenced sites, and to name their
 * successor. A later leader, or another fence, starts again.
 */
final class TakeoverCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(TakeoverCoordinator.class);

  /** Shorter than the wait for the last retries (T1), so silent witnesses delay no takeover. */
  private static final Duration AUDIT_STALL_TIMEOUT = Duration.ofSeconds(8);

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final CommitLog commitLog;
  private final MembershipController membership;
  private final Replication replication;
  private final FenceProposer proposer;
  private final SiteCopyCoordinator copier;
  private final ReissueAuditor auditor;
  private final ForcedRecoveryPolicy forcedRecoveryPolicy;
  private final Membership initial;
  private final SiteSet fencedSites;
  private final List<RemoteSite> unmergedSites = new ArrayList<>();

  /** For each origin, the highest sequence that any survivor's log refers to. */
  private final SequenceVector required = new SequenceVector();

  /** For each origin, the highest sequence that any surviving replica can hold. */
  private final SequenceVector held = new SequenceVector();

  /** For each survivor, a sequence of its own that covers all its moves to the fenced sites. */
  private final SequenceVector sealedSequences = new SequenceVector();

  private final SequenceVector lastCommitMillis = new SequenceVector();
  private Phase phase = Phase.SEALING;
  private boolean awaitingCommit;
  private List<LostRange> ranges = List.of();
  private @Nullable TakeoverReissue reissue;

  private enum Phase {
    /** Waits until every survivor has logged the same fences, so that what it holds is final. */
    SEALING,
    /** Copies from each survivor that may hold a write of a fenced site which this one lacks. */
    MERGING,
    /** Reissues records, if that is needed, and waits for the last retries to expire. */
    FINISHING
  }

  TakeoverCoordinator(
      ReplicaView replica,
      CommitLog commitLog,
      MembershipController membership,
      Replication replication,
      FenceProposer proposer,
      RecordRepairer repairer) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.commitLog = commitLog;
    this.membership = membership;
    this.replication = replication;
    this.proposer = proposer;
    this.copier = replication.getSiteCopier();
    this.auditor = new ReissueAuditor(replica, repairer, AUDIT_STALL_TIMEOUT);
    this.forcedRecoveryPolicy =
        new ForcedRecoveryPolicy(replica, membership, replication.getSites());
    this.initial = membership.getPending();
    this.fencedSites = initial.getSuccession().getFencedSites();
  }

  boolean isCurrent() {
    Membership pending = membership.getPending();
    return hasSameLostSites(pending)
        && pending.getSuccession().selectCoordinator(runtime.settings().partition())
            == runtime.getSite();
  }

  /** Returns the survivors without which the attempt does not advance. */
  List<Integer> listAwaitedSites() {
    boolean lacksSuccessor =
        phase != Phase.SEALING && haveRetriesExpired() && selectSuccessor().isEmpty();
    return replication.getSites().stream()
        .filter(
            site ->
                (lacksSuccessor && !initial.getMember(site.getSite()).isNew())
                    || !isSealed(site)
                    || (unmergedSites.contains(site) && needsMerge(site)))
        .map(RemoteSite::getSite)
        .toList();
  }

  void handleAuditMessage(int node, Message message) {
    auditor.handleMessage(node, message);
  }

  void tick() {
    switch (phase) {
      case SEALING -> awaitSeal();
      case MERGING -> {
        if (!awaitingCommit && !copier.isCopying()) {
          mergeNextSite();
        }
      }
      case FINISHING -> finishIfPossible();
    }
  }

  private boolean hasSameLostSites(Membership other) {
    SiteSet lostSites = initial.getSuccession().getLostSites();
    return other.getSuccession().getLostSites().equals(lostSites)
        && lostSites.stream()
            .allMatch(
                site ->
                    other.getMember(site).isSameIncarnation(initial.getMember(site))
                        && other.getMember(site).revision() == initial.getMember(site).revision());
  }

  private boolean isSealed(RemoteSite site) {
    return !site.getMember().isRecovering() && hasSameLostSites(site.getMembership());
  }

  private void awaitSeal() {
    List<RemoteSite> sites = replication.getSites();
    if (!hasSameLostSites(membership.getCommitted()) || !sites.stream().allMatch(this::isSealed)) {
      return;
    }
    if (!proposer.findUnreachedSites(sites).isEmpty()) {
      proposer.proposeFence(SiteSet.EMPTY);
      return;
    }
    addStatus(replication.createRecoveryStatus());
    sites.forEach(site -> addStatus(site.getStatus().recovery()));
    sealedSequences.set(runtime.getSite(), getCursor().get(runtime.getSite()));
    sites.forEach(
        site -> sealedSequences.set(site.getSite(), site.getStatus().cursor().get(site.getSite())));
    fencedSites.stream()
        .forEach(site -> membership.update(pending -> pending.releaseForLostSite(site)));
    unmergedSites.addAll(sites);
    forcedRecoveryPolicy.restartDelay();
    phase = Phase.MERGING;
  }

  private void addStatus(RecoveryStatus status) {
    required.raiseTo(status.required());
    held.raiseTo(status.required());
    held.raiseTo(status.copied());
    lastCommitMillis.raiseTo(status.lastCommitMillis());
  }

  /**
   * Starts the copy from the next survivor that may hold more than this site. The one with the
   * highest cursor comes first, because it often has all that the others hold.
   */
  private void mergeNextSite() {
    List<RemoteSite> sources = unmergedSites.stream().filter(this::needsMerge).toList();
    if (sources.isEmpty()) {
      if (selectSuccessor().isPresent()) {
        startFinishing();
      } else if (haveRetriesExpired()) {
        // The streams have not delivered the moves of any possible successor, so copy them.
        sources =
            replication.getSites().stream().filter(site -> canSucceed(site.getSite())).toList();
      }
    }
    if (!tryStartMerge(sources, /* skipsSweeps= */ false)
        && !sources.isEmpty()
        && isForcedRecoveryDue()) {
      var _ = tryStartMerge(sources, /* skipsSweeps= */ true);
    }
  }

  private boolean tryStartMerge(List<RemoteSite> sources, boolean skipsSweeps) {
    Optional<RemoteSite> source =
        sources.stream()
            .filter(site -> site.isReachable() && isSealed(site))
            .filter(
                site ->
                    copier.isMergeAllowed(
                        getCursor(), site.getStatus().cursor(), fencedSites, skipsSweeps))
            .max(
                Comparator.comparingLong(
                    site -> fencedSites.stream().mapToLong(site.getStatus().cursor()::get).sum()));
    source.ifPresent(
        site -> copier.startMerge(site, fencedSites, skipsSweeps, () -> finishCopy(site)));
    return source.isPresent();
  }

  /**
   * B11: returns true once no replica is left that could be a source of sweeps. This site needs
   * none, because its log has every tombstone in full (B10).
   */
  private boolean isForcedRecoveryDue() {
    if (!replication.createRecoveryStatus().standbysLive()) {
      forcedRecoveryPolicy.restartDelay();
    }
    return forcedRecoveryPolicy.hasDelayEnded();
  }

  /**
   * Returns true if a write of a fenced site is beyond this site's cursor, and either {@code site}
   * has a copy of it or any log refers to it. In the second case every survivor is merged: {@link
   * TakeoverReissue} may have to raise all records of the fenced sites, and so needs every move to
   * them.
   */
  private boolean needsMerge(RemoteSite site) {
    return lacksImports() || !isCovered(site.getStatus().recovery().copied());
  }

  /** A range also spans an earlier one whose end no survivor has, although the cursor may. */
  private boolean lacksImports() {
    return fencedSites.stream()
        .anyMatch(site -> required.get(site) > createLostRange(site).lastSequence());
  }

  private boolean isCovered(SequenceVector sequences) {
    return fencedSites.stream().allMatch(site -> getCursor().covers(site, sequences.get(site)));
  }

  private void finishCopy(RemoteSite site) {
    awaitingCommit = true;
    commitLog.addBarrier(
        () -> {
          awaitingCommit = false;
          unmergedSites.remove(site);
        });
  }

  private void startFinishing() {
    ranges = fencedSites.stream().mapToObj(this::createLostRange).toList();
    if (ranges.stream().anyMatch(range -> held.get(range.site()) > range.lastSequence())) {
      ranges = ranges.stream().map(range -> range.withKind(LostRange.Kind.TAKEOVER)).toList();
      boolean lacksImports = lacksImports();
      if (lacksImports) {
        setPendingRanges(ranges);
      }
      auditor.startAudit(
          RemoteSite.listServingSites(replication.getSites()),
          lacksImports ? new SequenceVector() : getCursor().copy());
      reissue =
          new TakeoverReissue(
              replica,
              commitLog,
              initial.withPurge(membership.getPending().purge()),
              ranges,
              lacksImports,
              () -> isCurrent() && replication.hasCopyCapacity());
    }
    phase = Phase.FINISHING;
  }

  /**
   * A raised record overwrites the imports that only a standby has. If that standby finishes the
   * takeover, its cursor still covers them, so it needs these ranges to report them as lost.
   */
  private void setPendingRanges(List<LostRange> pendingRanges) {
    Member own = membership.getOwnMember();
    if (!own.takeover().pendingRanges().equals(pendingRanges)) {
      membership.setOwnMember(own.withTakeover(own.takeover().withPendingRanges(pendingRanges)));
    }
  }

  private LostRange createLostRange(int site) {
    long lastSequence = getCursor().get(site);
    // A survivor's commit time is valid only for the cursor that it had then. If a failover has
    // lost imports by reference, that cursor is beyond lastSequence, so use this replica's own
    // time.
    long millis =
        required.get(site) > lastSequence
            ? replica.state().getLastCommitTimeMillis(site)
            : lastCommitMillis.get(site);
    return new LostRange(
            site,
            lastSequence,
            initial.getMember(site).getBaseSequence(),
            millis,
            LostRange.Kind.EMPTY_TAKEOVER)
        .includeUnreached(membership.getPending().lostRanges())
        .includeUnreached(membership.getOwnMember().takeover().pendingRanges());
  }

  private void finishIfPossible() {
    SequenceVector lastSequences = new SequenceVector();
    ranges.forEach(range -> lastSequences.set(range.site(), range.lastSequence()));
    // Imports by reference must be checkpointed first, since their origin is lost and a restart
    // could not fetch them again (B9).
    boolean isDurable =
        !replication.mayHaveReferences() || replica.getCheckpoint().cursor().covers(lastSequences);
    if (!isDurable) {
      replica.requestCheckpoint();
    }
    auditor.tick();
    if (reissue != null && auditor.isFinished()) {
      reissue.step();
    }
    if (isDurable && (reissue == null || reissue.isFinished()) && haveRetriesExpired()) {
      selectSuccessor().ifPresent(successorSite -> finishTakeover(lastSequences, successorSite));
    }
  }

  /**
   * Returns true once no client of any survivor can retry a write from before the fence. The lost
   * sites' write IDs are gone, so the successor would apply such a retry again (T1).
   */
  private boolean haveRetriesExpired() {
    return replication.mayEndTakeover()
        && replication.getSites().stream()
            .allMatch(site -> isSealed(site) && site.getStatus().recovery().retriesExpired());
  }

  private Optional<Integer> selectSuccessor() {
    return IntStream.concat(
            IntStream.of(runtime.getSite()),
            replication.getSites().stream().mapToInt(RemoteSite::getSite))
        .filter(site -> canSucceed(site) && areMovesReplicated(site))
        .boxed()
        .min(Comparator.comparingLong(this::countMissingMutations));
  }

  /** K6: a successor writes only once it has caught up. */
  private long countMissingMutations(int site) {
    return site == runtime.getSite()
        ? 0
        : replication.getSite(site).getStatus().cursor().countUncovered(getCursor());
  }

  private boolean canSucceed(int site) {
    return replication.acceptsRecords(site) && !initial.getMember(site).isNew();
  }

  /**
   * K5: returns true if another survivor has the moves of {@code site} to the fenced sites. If a
   * successor were lost with such a move, the record would still name it, and its rebuild would not
   * exceed the version to which it had raised the inherited record (K7). A site that is still being
   * added does not count, since it can leave at once (A3).
   */
  private boolean areMovesReplicated(int site) {
    long sequence = sealedSequences.get(site);
    if (site != runtime.getSite()) {
      return getCursor().covers(site, sequence);
    }
    List<RemoteSite> others =
        replication.getSites().stream()
            .filter(other -> !initial.getMember(other.getSite()).isNew())
            .toList();
    return others.isEmpty() || others.stream().anyMatch(other -> other.hasApplied(site, sequence));
  }

  /** One entry has the sequences, the ranges and the successor, so no replica sees only a part. */
  private void finishTakeover(SequenceVector lastSequences, int successorSite) {
    SequenceVector target = new SequenceVector();
    for (LostRange range : ranges) {
      LOGGER.warn(
          "Partition {} gives the records of site {} to site {}; writes after sequence {} may be lost",
          runtime.settings().partition(),
          range.site(),
          successorSite,
          range.lastSequence());
      target.set(range.site(), initial.getMember(range.site()).getFinalSequence());
    }
    commitLog.addCopyEnd(lastSequences, target, /* predecessors= */ lastSequences);
    ranges.forEach(
        range -> membership.update(pending -> addTakeover(pending, range, successorSite)));
    setPendingRanges(List.of());
  }

  private static Membership addTakeover(Membership pending, LostRange range, int successorSite) {
    Member takenOver =
        pending.getMember(range.site()).finishTakeover(successorSite, pending.getFirstVersion());
    return pending
        .withLostRange(range)
        .withMember(range.site(), takenOver)
        .withInsertTable(
            pending
                .insertTable()
                .mapRecords(
                    record ->
                        record.masterSite() == range.site()
                            ? record.moveTo(successorSite, range.endSequence())
                            : record));
  }

  private SequenceVector getCursor() {
    return replica.state().getProgress().cursor();
  }
}
