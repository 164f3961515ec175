package io.lineal.core.membership;

import io.lineal.core.format.Membership;
import io.lineal.core.format.PurgeRound;
import io.lineal.core.format.PurgeState;
import io.lineal.core.format.SiteSet;
import io.lineal.core.format.Succession;
import io.lineal.core.log.CommitLog;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.RemoteSite;
import io.lineal.core.replication.Replication;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * G1 to G4: takes this site through the rounds of the purge. The <b>coordinator</b> is the master
 * of the default insert record.
 *
 * <pre>
 * coordinator  starts a round       once a tombstone is past its retention
 * each site    prepares             once it has had the horizon for the retention, and checkpointed it
 * each site    releases             once all have prepared
 * coordinator  logs the end         once all have released
 * each site    acknowledges         once it has checkpointed the end
 * coordinator  completes the round  once all have acknowledged
 * </pre>
 */
final class TombstonePurge {
  private static final Logger LOGGER = LoggerFactory.getLogger(TombstonePurge.class);

  private final ReplicaView replica;
  private final int ownSite;
  private final CommitLog commitLog;
  private final MembershipController membership;
  private final Replication replication;
  private final PurgeProposer proposer;

  TombstonePurge(
      ReplicaView replica,
      CommitLog commitLog,
      MembershipController membership,
      Replication replication) {
    this.replica = replica;
    this.ownSite = replica.runtime().getSite();
    this.commitLog = commitLog;
    this.membership = membership;
    this.replication = replication;
    this.proposer = new PurgeProposer(replica, membership);
  }

  /** The leader must be active, and its site serving. */
  void tick() {
    // Each step gets an entry of its own.
    if (membership.getCommitted().purge().isBehind(membership.getPending().purge())
        || !isClusterStable()) {
      return;
    }
    if (membership.getPending().purge().isRoundOpen()) {
      membership.update(this::advanceRound);
    } else if (isCoordinator()) {
      proposer.tick();
    }
  }

  /** T9: the insert sites get the released keys without their results, and so need a floor. */
  private Membership advanceRound(Membership pending) {
    Membership advanced = pending.withPurge(advanceRound(pending.purge()));
    if (pending.purge().released().contains(ownSite)
        || !advanced.purge().released().contains(ownSite)) {
      return advanced;
    }
    long writtenMillis =
        replica.runtime().expiryClock().getLatestMillis()
            - replica.runtime().settings().tombstoneRetention().toMillis();
    return advanced.raiseKeyFloor(
        replica.state().getKeyedResults().getFloor().computeForRelease(ownSite, writtenMillis));
  }

  private PurgeState advanceRound(PurgeState purge) {
    SiteSet sites = membership.getPending().getActiveSites(SiteSet.EMPTY);
    PurgeRound round = purge.latest();
    if (!purge.prepared().contains(ownSite)) {
      return replica.state().getCursorHistory().getExpiredCursor().covers(round.horizon())
              && replication.isCheckpointed(round.horizon())
              && replication.areMovesLogged()
          ? purge.withPrepared(ownSite)
          : purge;
    }
    if (!purge.released().contains(ownSite)) {
      return purge.prepared().containsAll(sites)
          ? purge.withRelease(ownSite, commitLog.getAppended().get(ownSite))
          : purge;
    }
    if (!round.hasEnd()) {
      return isCoordinator() && purge.released().containsAll(sites)
          ? purge.withEnd(replica.state().getProgress().cursor())
          : purge;
    }
    if (!purge.acknowledged().contains(ownSite)) {
      return replication.isCheckpointed(round.end()) ? purge.withAcknowledged(ownSite) : purge;
    }
    if (!isCoordinator() || !purge.acknowledged().containsAll(sites)) {
      return purge;
    }
    LOGGER.info(
        "Partition {} completes purge round {}: horizon {}, version floor {}",
        replica.runtime().settings().partition(),
        round.number(),
        round.horizon(),
        round.versionFloor());
    return purge.completeRound();
  }

  private boolean isCoordinator() {
    return membership.getPending().insertTable().getDefaultRecord().masterSite() == ownSite;
  }

  /** G8: returns true if all sites serve and are reachable, and no record names a lost one. */
  private boolean isClusterStable() {
    Membership pending = membership.getPending();
    Succession succession = pending.getSuccession();
    return replica.state().isComplete()
        && replication.getSites().stream().allMatch(RemoteSite::isReachable)
        && pending.getActiveSites(SiteSet.EMPTY).stream()
            .allMatch(site -> pending.getMember(site).isServing())
        && !succession.isTakeoverPending()
        && succession.getLostSites().stream().allMatch(succession::canRejoin)
        && pending.hasPassedLostRanges(replica.state().getProgress().cursor());
  }
}
