package io.lineal.core.replication;

import io.lineal.core.catchup.CopyReceiver;
import io.lineal.core.catchup.SiteCopyCoordinator;
import io.lineal.core.format.Change;
import io.lineal.core.format.Member;
import io.lineal.core.format.Membership;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SiteSet;
import io.lineal.core.log.CommitLog;
import io.lineal.core.log.Leadership;
import io.lineal.core.log.MembershipView;
import io.lineal.core.log.Standbys;
import io.lineal.core.message.Message.StreamBatch;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Brings the other sites' mutations into this site's log: directly, by relay, or by a copy. */
final class Importer {
  private static final int QUANTUM_BYTES = 64 << 10;
  private static final long MIN_UNCHECKPOINTED_LIMIT_BYTES = 16 << 20;

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final CommitLog commitLog;
  private final Leadership leadership;
  private final MembershipView membership;
  private final Standbys standbys;
  private final SiteCopyCoordinator copier;
  private final List<RemoteSite> sites;
  private final LogTrimmer trimmer;
  private final List<RemoteSite> origins;
  private final List<InboundStream> streams = new ArrayList<>();

  private boolean catchUpTurnScheduled;

  Importer(
      ReplicaView replica,
      CommitLog commitLog,
      Leadership leadership,
      MembershipView membership,
      Standbys standbys,
      CopyReceiver copyReceiver,
      RemoteSites sites,
      LogTrimmer trimmer) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.commitLog = commitLog;
    this.leadership = leadership;
    this.membership = membership;
    this.standbys = standbys;
    this.copier =
        new SiteCopyCoordinator(
            replica,
            commitLog,
            leadership,
            membership,
            copyReceiver,
            sites.getActiveSites(),
            this::restartStreams);
    this.sites = sites.getActiveSites();
    this.origins = sites.getOrigins();
    this.trimmer = trimmer;
    addMissingStreams();
  }

  /** A former site keeps its stream, which another site then relays. */
  void addMissingStreams() {
    while (streams.size() < origins.size()) {
      streams.add(new InboundStream(runtime, commitLog, membership, origins.get(streams.size())));
    }
  }

  /** Returns the ID of each origin's subscription at {@code source}, or 0 for none. */
  SequenceVector getSubscriptionIds(RemoteSite source) {
    SequenceVector subscriptionIds = new SequenceVector();
    for (InboundStream stream : streams) {
      if (stream.getSource().equals(source)) {
        subscriptionIds.set(stream.getOrigin().getSite(), stream.getSubscriptionId());
      }
    }
    return subscriptionIds;
  }

  /** Returns the last sequence of each origin that has arrived. */
  SequenceVector getReceived() {
    SequenceVector received = new SequenceVector();
    streams.forEach(
        stream -> received.set(stream.getOrigin().getSite(), stream.getReceivedSequence()));
    return received;
  }

  boolean isBehind(RemoteSite origin) {
    int index = origins.indexOf(origin);
    return index >= 0 && streams.get(index).isBehind();
  }

  void handleBatch(StreamBatch batch) {
    for (InboundStream stream : streams) {
      if (stream.getOrigin().getSite() == batch.origin()) {
        stream.handleBatch(batch);
      }
    }
    importChanges();
  }

  /**
   * Appends the live mutations that have arrived. The streams take turns, because a mutation may
   * wait for one of another origin (X3). A backlog or a copy is left to a background task (X7).
   */
  void importChanges() {
    copier.cancelCopyIfDisallowed();
    boolean imported = mayImport() && !areStreamsPaused();
    while (imported && commitLog.hasImportCapacity()) {
      imported = false;
      for (InboundStream stream : streams) {
        imported |= stream.importLiveMutations(QUANTUM_BYTES);
      }
    }
    if (!catchUpTurnScheduled && hasBacklog() && hasCatchUpCapacity()) {
      catchUpTurnScheduled = true;
      runtime.scheduler().executeInBackground(this::runCatchUpTurn);
    }
  }

  private void runCatchUpTurn() {
    catchUpTurnScheduled = false;
    if (!hasCatchUpCapacity()) {
      return; // The commit, status or tick that ends this condition schedules the next turn.
    }
    copier.cancelCopyIfDisallowed();
    int turnBytes = Math.min(commitLog.getCatchUpCapacityBytes(), QUANTUM_BYTES);
    boolean imported = copier.hasPages() && !isCopyPaused() && copier.importRecords(turnBytes);
    commitLog.appendCatchUpEntryIfFull();
    boolean mayImportBacklogs = !trimmer.isCatchUpPaused();
    for (InboundStream stream : streams) {
      imported |= mayImportBacklogs && !areStreamsPaused() && stream.importMutations(turnBytes);
      commitLog.appendCatchUpEntryIfFull();
    }
    if (imported) {
      importChanges();
    }
  }

  /**
   * Returns true if a stream could bring a purged record that no sweep would remove: one is under
   * way (G6), or this site has lost its records and its copy may have none (B11).
   */
  private boolean areStreamsPaused() {
    Membership pending = membership.getPending();
    return copier.isSweeping()
        || (pending.getMember(runtime.getSite()).isRecovering()
            && !commitLog.getAppended().covers(pending.purge().latest().horizon()));
  }

  private boolean hasBacklog() {
    for (InboundStream stream : streams) {
      if (stream.hasBacklog()) {
        return true;
      }
    }
    return copier.hasPages();
  }

  private boolean mayImport() {
    return leadership.isActive() && !isCheckpointBehind() && !isJoining();
  }

  /**
   * Returns true until all sites have logged this site's log. It imports nothing meanwhile, because
   * they could end an origin's stream without asking what this site holds (A1).
   */
  private boolean isJoining() {
    return membership.getPending().getMember(runtime.getSite()).phase() == Member.Phase.JOINING;
  }

  /**
   * Returns true if catch-up work may be appended. It waits for a backlogged standby, which would
   * otherwise fall out of the history, and be unable to lead until it had taken a copy (X7).
   */
  private boolean hasCatchUpCapacity() {
    return mayImport() && commitLog.getCatchUpCapacityBytes() > 0 && !standbys.isAnyBacklogged();
  }

  /**
   * Returns true if a copy must wait until the nearly full log is trimmed. During a takeover it
   * waits only while that is possible: the other sites may be unable to import, and so to free this
   * log, until the takeover's merge has ended (K4).
   */
  private boolean isCopyPaused() {
    return trimmer.isNearlyFull()
        && hasCurrentSite()
        && (membership.getPending().getSuccession().getFencedSites().isEmpty()
            || canTrimToCheckpoint());
  }

  private boolean canTrimToCheckpoint() {
    int origin = runtime.getSite();
    long sequence = replica.getCheckpoint().cursor().get(origin);
    return sites.stream()
        .anyMatch(
            site ->
                site.isReachable()
                    && site.getMember().isServing()
                    && site.hasApplied(origin, sequence));
  }

  /**
   * Returns true if a site can checkpoint this site's mutations, which frees the log (S4). Full
   * sites that all waited for each other would never catch up.
   */
  private boolean hasCurrentSite() {
    return sites.stream().anyMatch(site -> site.isReachable() && !site.getStatus().catchingUp());
  }

  boolean hasCopyCapacity() {
    return mayImport() && !standbys.isAnyBacklogged() && !isCopyPaused();
  }

  SiteCopyCoordinator getCopier() {
    return copier;
  }

  /**
   * Returns true if so much of the log awaits a checkpoint that imports must pause. A fast copy
   * would otherwise fill the log, which then refuses client writes (X6).
   */
  private boolean isCheckpointBehind() {
    long uncheckpointedBytes =
        replica.state().getProgress().loggedBytes() - replica.getCheckpoint().loggedBytes();
    return uncheckpointedBytes
        > Math.max(
            runtime.settings().getLogLimits().extendedCheckpointBytes(),
            MIN_UNCHECKPOINTED_LIMIT_BYTES);
  }

  void tick() {
    for (InboundStream stream : streams) {
      selectSource(stream);
      stream.restartIfStalled();
      stream.sampleBacklog();
      listAwaitedOrigins(stream).forEach(origin -> origin.getOriginTimeout().markAwaited());
    }
    if (copier.isCopying()) {
      copier.tick();
    } else {
      findCopySource()
          .ifPresentOrElse(copier::startOrResumeCopy, this::copyFromAwaitingCoordinator);
    }
    importChanges();
  }

  /**
   * Subscribes {@code stream} at its origin if that is reachable. Otherwise it uses a relay, and
   * changes that only when it is unreachable or lacks the next mutation (X4).
   */
  private void selectSource(InboundStream stream) {
    RemoteSite origin = stream.getOrigin();
    RemoteSite source = stream.getSource();
    long nextSequence = stream.getAppendedSequence() + 1;
    if (origin.isReachable()) {
      if (!source.equals(origin)) {
        stream.restart(origin);
      }
    } else if (!source.isReachable() || !source.hasApplied(origin.getSite(), nextSequence)) {
      findHolder(origin.getSite(), nextSequence).ifPresent(stream::restart);
    }
  }

  /**
   * Returns the reachable site that is furthest in {@code origin}, if it covers {@code sequence}.
   */
  private Optional<RemoteSite> findHolder(int origin, long sequence) {
    return sites.stream()
        .filter(site -> site.isReachable() && site.hasApplied(origin, sequence))
        .max(Comparator.comparingLong(site -> site.getStatus().cursor().get(origin)));
  }

  /**
   * Returns the site whose cursor a copy should reach, if one is needed. A recovering site takes
   * only the copies of its rebuild, because a replica that cannot replay its trimmed log skips the
   * entries that hold the pages of any other copy (F8).
   */
  private Optional<RemoteSite> findCopySource() {
    if (membership.getPending().getMember(runtime.getSite()).isRecovering() || isJoining()) {
      return Optional.empty();
    }
    SequenceVector base = replica.state().getProgress().cursor();
    Stream<RemoteSite> candidates =
        streams.stream().anyMatch(InboundStream::isSealed)
            ? sites.stream().filter(RemoteSite::isReachable)
            : streams.stream().filter(this::needsCopy).map(InboundStream::getSource);
    return candidates
        .filter(site -> copier.isCopyAllowed(base, site.getStatus().cursor()))
        .findFirst();
  }

  /**
   * K5: a coordinator that is the only possible successor waits until a drained site has its moves.
   * If this site cannot get them by replay, it copies from the coordinator despite the fences. That
   * brings only such writes of the fenced sites as the coordinator holds, and so keeps or reissues.
   */
  private void copyFromAwaitingCoordinator() {
    Membership pending = membership.getPending();
    SiteSet fencedSites = pending.getSuccession().getFencedSites();
    Member own = pending.getMember(runtime.getSite());
    if (fencedSites.isEmpty()
        || !own.isServing()
        || !own.isDrainOrdered()
        || streams.stream().noneMatch(stream -> isStuckDuringTakeover(stream, fencedSites))) {
      return;
    }
    List<RemoteSite> successors =
        sites.stream()
            .filter(site -> site.getMember().isServing() && !site.getMember().isDrainOrdered())
            .toList();
    if (successors.size() != 1) {
      return;
    }
    RemoteSite source = successors.getFirst();
    SequenceVector base = replica.state().getProgress().cursor();
    if (source.getSite()
            == pending.getSuccession().selectCoordinator(runtime.settings().partition())
        && source.isReachable()
        && source.getMembership().hasSameLosses(pending)
        && !base.covers(source.getSite(), source.getLastSequence())
        && copier.isCopyAllowed(base, source.getStatus().cursor(), fencedSites)) {
      copier.startMerge(source, fencedSites, /* skipsSweeps= */ false, () -> {});
    }
  }

  /** A fence ends the relays, so a mutation that follows one of a fenced site waits for ever. */
  private boolean isStuckDuringTakeover(InboundStream stream, SiteSet fencedSites) {
    Change blocked = stream.findBlockedMutation();
    return !fencedSites.contains(stream.getOrigin().getSite())
        && (stream.isSealed()
            || needsCopy(stream)
            || (blocked != null && fencedSites.contains(blocked.getAfterOrigin())));
  }

  /**
   * Returns true if {@code stream} cannot continue by replay: its source has trimmed the next
   * mutation, or no reachable site has the mutation that this one follows (S1).
   */
  private boolean needsCopy(InboundStream stream) {
    return (hasNextMutationAtSource(stream)
            && stream.isUnavailable()
            && stream.getSource().equals(stream.getOrigin()))
        || listAwaitedOrigins(stream).stream()
            .anyMatch(origin -> !sites.contains(origin) || origin.getOriginTimeout().hasExpired());
  }

  private boolean hasNextMutationAtSource(InboundStream stream) {
    RemoteSite source = stream.getSource();
    return source.isReachable()
        && source.hasApplied(stream.getOrigin().getSite(), stream.getAppendedSequence() + 1);
  }

  /**
   * Returns the origins whose logs {@code stream} needs, unless it takes a copy from its source. A
   * relay's log is trimmed by its own writes, so the origin may still have what it lacks.
   */
  private List<RemoteSite> listAwaitedOrigins(InboundStream stream) {
    if (!hasNextMutationAtSource(stream)) {
      return List.of();
    }
    List<RemoteSite> awaited = new ArrayList<>();
    if (stream.isUnavailable() && !stream.getSource().equals(stream.getOrigin())) {
      awaited.add(stream.getOrigin());
    }
    Change blocked = stream.findBlockedMutation();
    if (blocked != null
        && findHolder(blocked.getAfterOrigin(), blocked.getAfterSequence()).isEmpty()) {
      origins.stream()
          .filter(site -> site.getSite() == blocked.getAfterOrigin() && !site.isReachable())
          .forEach(awaited::add);
    }
    return awaited;
  }

  private void restartStreams() {
    streams.forEach(InboundStream::reset);
  }
}
