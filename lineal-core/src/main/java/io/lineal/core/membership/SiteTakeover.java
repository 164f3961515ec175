package io.lineal.core.membership;

import io.lineal.core.SiteCondition;
import io.lineal.core.TakeoverCondition;
import io.lineal.core.TakeoverCondition.LostSite;
import io.lineal.core.TakeoverCondition.Step;
import io.lineal.core.format.LostRange;
import io.lineal.core.format.Membership;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SiteSet;
import io.lineal.core.format.Succession;
import io.lineal.core.log.CommitLog;
import io.lineal.core.log.Leadership;
import io.lineal.core.message.Message;
import io.lineal.core.partition.RecordRepairer;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.Replication;
import org.jspecify.annotations.Nullable;

/**
 * Runs this site's steps of a takeover (K1 to K8): {@link FenceProposer} if it got the command,
 * {@link TakeoverCoordinator} if it is the partition's coordinator, and {@link RecordAdopter} if it
 * is the successor.
 */
final class SiteTakeover {
  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final CommitLog commitLog;
  private final Leadership leadership;
  private final MembershipController membership;
  private final Replication replication;
  private final RecordRepairer repairer;
  private final MoveSubmitter moveSubmitter;
  private final FenceProposer proposer;
  private @Nullable TakeoverCoordinator coordinator;
  private @Nullable RecordAdopter adopter;

  SiteTakeover(
      ReplicaView replica,
      CommitLog commitLog,
      Leadership leadership,
      MembershipController membership,
      Replication replication,
      RecordRepairer repairer,
      MoveSubmitter moveSubmitter) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.commitLog = commitLog;
    this.leadership = leadership;
    this.membership = membership;
    this.replication = replication;
    this.repairer = repairer;
    this.moveSubmitter = moveSubmitter;
    this.proposer = new FenceProposer(replica, membership, replication);
  }

  void handleCommand(SiteSet lostSites) {
    proposer.proposeFence(lostSites);
  }

  void checkCommand(SiteSet lostSites) {
    var _ = proposer.checkFence(lostSites);
  }

  void handleAuditMessage(int node, Message message) {
    if (coordinator != null) {
      coordinator.handleAuditMessage(node, message);
    }
  }

  void tick() {
    proposer.tick();
    Membership pending = membership.getPending();
    if (coordinator != null && !coordinator.isCurrent()) {
      coordinator = null;
    }
    if (!leadership.isActive() || !membership.getOwnMember().isServing()) {
      return;
    }
    if (!pending.hasPassedLostRanges(commitLog.getAppended())) {
      skipEmptyRanges();
    }
    if (pending.getSuccession().getFencedSites().isEmpty()) {
      tickAdopter();
    } else if (pending.getSuccession().selectCoordinator(runtime.settings().partition())
        == runtime.getSite()) {
      if (coordinator == null) {
        coordinator =
            new TakeoverCoordinator(
                replica, commitLog, membership, replication, proposer, repairer);
      }
      coordinator.tick();
    }
  }

  SiteCondition addTakeovers(SiteCondition condition) {
    SiteSet lostSites = membership.getCommitted().getSuccession().getLostSites();
    SiteCondition extended =
        condition.withTakeover(
            new TakeoverCondition(
                replication.getHeardSites().toList(),
                proposer.getRefusal(),
                lostSites.stream().mapToObj(this::describeLostSite).toList()));
    return coordinator == null
        ? extended
        : extended.withProgress(condition.progress(), coordinator.listAwaitedSites());
  }

  /** K5: a site that has every surviving mutation needs no copy to reach the end of a range. */
  private void skipEmptyRanges() {
    SequenceVector advanced =
        membership.getPending().getSuccession().skipEmptyRanges(commitLog.getAppended());
    for (int site = 0; site < advanced.getSiteCount(); site++) {
      if (!commitLog.getAppended().covers(site, advanced.get(site))) {
        SequenceVector base = new SequenceVector();
        SequenceVector target = new SequenceVector();
        base.set(site, commitLog.getAppended().get(site));
        target.set(site, advanced.get(site));
        commitLog.addCopyEnd(base, target, /* predecessors= */ base);
      }
    }
  }

  private void tickAdopter() {
    if (!RecordAdopter.isNeeded(membership.getPending(), runtime.getSite())) {
      return;
    }
    if (adopter == null || !adopter.isCurrent()) {
      adopter = new RecordAdopter(replica, leadership, membership, replication, moveSubmitter);
    }
    adopter.tick();
  }

  private LostSite describeLostSite(int site) {
    Membership committed = membership.getCommitted();
    Succession succession = committed.getSuccession();
    int incarnation = committed.getMember(site).incarnation();
    LostRange range = committed.findLostRange(site, incarnation);
    if (range == null
        || !succession.getFencedSites().isEmpty()
        || !committed.hasPassedLostRanges(replica.state().getProgress().cursor())) {
      return new LostSite(site, incarnation, Step.FENCED, site, 0, 0);
    }
    return new LostSite(
        site,
        incarnation,
        succession.canRejoin(site) ? Step.FINISHED : Step.ADOPTING,
        succession.resolveMaster(site),
        range.lastSequence(),
        range.lastCommitMillis());
  }
}
