package io.lineal.core.membership;

import io.lineal.core.SiteCondition;
import io.lineal.core.format.Member;
import io.lineal.core.format.Membership;
import io.lineal.core.log.CommitLog;
import io.lineal.core.log.Leadership;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.RemoteSite;
import io.lineal.core.replication.Replication;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves every record away from this site while it is being drained (M6). The moves are ordinary
 * writes, so safety does not depend on this class.
 */
final class Drainer {
  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final CommitLog commitLog;
  private final Leadership leadership;
  private final MembershipController membership;
  private final Replication replication;
  private final MoveSubmitter moveSubmitter;
  private @Nullable Drain drain;

  Drainer(
      ReplicaView replica,
      CommitLog commitLog,
      Leadership leadership,
      MembershipController membership,
      Replication replication,
      MoveSubmitter moveSubmitter) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.commitLog = commitLog;
    this.leadership = leadership;
    this.membership = membership;
    this.replication = replication;
    this.moveSubmitter = moveSubmitter;
  }

  void tick() {
    Member own = membership.getOwnMember();
    if (!own.isServing() || own.drain() != Member.Drain.STARTED) {
      drain = null;
    } else if (drain == null || !drain.isCurrent()) {
      drain = new Drain(own);
    }
    if (drain != null && leadership.isActive() && replica.state().isServing()) {
      drain.scan.step();
      if (drain.scan.isFinished() && drain.listAwaitedSites().isEmpty()) {
        membership.setOwnMember(own.withDrain(Member.Drain.FINISHED));
      }
    }
  }

  /** Adds the progress of a drain to a condition that the committed membership gave. */
  SiteCondition addProgress(SiteCondition condition) {
    if (condition.state() != SiteCondition.State.DRAINING) {
      return condition;
    }
    if (membership.getOwnMember().isDrained()) {
      // Report DRAINED only once every site has logged the end of the drain. Feeds and backups at
      // another site would otherwise wait for this one after it is switched off (W6).
      List<Integer> awaitedSites =
          replication.getSites().stream()
              .filter(
                  site ->
                      !site.getMembership()
                          .getMember(runtime.getSite())
                          .equals(membership.getOwnMember()))
              .map(RemoteSite::getSite)
              .toList();
      return condition
          .withState(awaitedSites.isEmpty() ? SiteCondition.State.DRAINED : condition.state())
          .withProgress(1, awaitedSites);
    }
    return drain == null || !drain.isCurrent()
        ? condition
        : condition.withProgress(drain.scan.getProgress(), drain.listAwaitedSites());
  }

  /** The progress of one drain command. */
  private final class Drain implements MastershipScan.Policy {
    private final Member member;
    private final MastershipScan scan =
        new MastershipScan(replica, replication, moveSubmitter, this);

    private Drain(Member member) {
      this.member = member;
    }

    private boolean isCurrent() {
      return member.equals(membership.getOwnMember()) && scan.isCurrent();
    }

    @Override
    public boolean isSourceSite(int site) {
      return replica.state().resolveMaster(site) == runtime.getSite();
    }

    @Override
    public List<Integer> listTargetSites() {
      return replication.listReceivingSites();
    }

    @Override
    public boolean stopsMoves(Membership remote) {
      return remote.getMember(runtime.getSite()).equals(member)
          && remote.hasSameLosses(membership.getPending());
    }

    @Override
    public boolean canContinue() {
      return isCurrent()
          && leadership.isActive()
          && !membership.getCommitted().insertTable().hasMaster(runtime.getSite())
          && !membership.getPending().insertTable().hasMaster(runtime.getSite());
    }

    /**
     * Returns true if {@code site} has every move of this site's records and insert records, and
     * its release of tombstones (G3). Otherwise it would still forward their requests here (M3).
     */
    private boolean hasAllMoves(RemoteSite site) {
      return site.hasApplied(runtime.getSite(), commitLog.getAppended().get(runtime.getSite()))
          && !site.getMembership().insertTable().isBehind(membership.getPending().insertTable())
          && !site.getMembership().purge().isBehind(membership.getPending().purge());
    }

    private List<Integer> listAwaitedSites() {
      boolean lacksReceiver = replication.listReceivingSites().isEmpty();
      return replication.getSites().stream()
          .filter(
              site ->
                  scan.isFinished() ? !hasAllMoves(site) : lacksReceiver || !scan.hasLastMove(site))
          .map(RemoteSite::getSite)
          .toList();
    }
  }
}
