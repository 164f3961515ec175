package io.lineal.core.membership;

import io.lineal.core.ReplicaStatus.PrefixStatus;
import io.lineal.core.SiteCommand;
import io.lineal.core.SiteCondition;
import io.lineal.core.format.KeyPrefix;
import io.lineal.core.format.Member;
import io.lineal.core.format.SiteSet;
import io.lineal.core.log.CommitLog;
import io.lineal.core.log.Leadership;
import io.lineal.core.log.Standbys;
import io.lineal.core.message.Message;
import io.lineal.core.message.Message.PrefixRequest;
import io.lineal.core.message.Message.SiteStatus;
import io.lineal.core.partition.RecordRepairer;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.Replication;
import io.lineal.core.spi.PartitionLog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs one leader's membership procedures, and passes the operator's commands to them. */
public final class SiteLifecycle {
  private final ReplicaView replica;
  private final CommitLog commitLog;
  private final Leadership leadership;
  private final MembershipController membership;
  private final Replication replication;
  private final RecordRepairer repairer;
  private final MembershipExchange exchange;
  private final InsertMover insertMover;
  private final PrefixEditor prefixEditor;
  private final Drainer drainer;
  private final SiteAddition addition;
  private final SiteRemoval removal;
  private final SiteTakeover takeover;
  private final TombstonePurge purge;
  private final LoneSiteRecovery loneSiteRecovery;
  private @Nullable Rebuilder rebuilder;

  public SiteLifecycle(
      ReplicaView replica,
      PartitionLog.Writer log,
      CommitLog commitLog,
      Leadership leadership,
      Standbys standbys,
      MembershipController membership,
      Replication replication,
      RecordRepairer repairer,
      MoveSubmitter moveSubmitter) {
    this.replica = replica;
    this.commitLog = commitLog;
    this.leadership = leadership;
    this.membership = membership;
    this.replication = replication;
    this.repairer = repairer;
    this.exchange =
        new MembershipExchange(
            replica,
            commitLog,
            membership,
            replication.getSites(),
            new LogMerger(replica, commitLog, standbys, log));
    this.insertMover = new InsertMover(replica, commitLog, membership, replication);
    this.prefixEditor = new PrefixEditor(replica, membership, replication);
    this.drainer =
        new Drainer(replica, commitLog, leadership, membership, replication, moveSubmitter);
    this.addition = new SiteAddition(replica, membership, replication.getSites());
    this.removal = new SiteRemoval(replica, membership, replication.getSites());
    this.takeover =
        new SiteTakeover(
            replica, commitLog, leadership, membership, replication, repairer, moveSubmitter);
    this.purge = new TombstonePurge(replica, commitLog, membership, replication);
    this.loneSiteRecovery = new LoneSiteRecovery(replica, commitLog, replication);
    membership.setChangeListener(replication::updateSites);
  }

  /** Merges the sender's membership. Returns false if {@code status} must be ignored. */
  public boolean acceptStatus(SiteStatus status) {
    return exchange.acceptStatus(status);
  }

  public void handleCommand(SiteCommand command) {
    switch (command) {
      case SiteCommand.Remove _ -> removal.handleCommand();
      case SiteCommand.Takeover(SiteSet lostSites) -> takeover.handleCommand(lostSites);
      case SiteCommand.CheckTakeover(SiteSet lostSites) -> takeover.checkCommand(lostSites);
      case SiteCommand.SetPrefix(KeyPrefix prefix, int homeSite) when mayChangeInsertTable() ->
          prefixEditor.requestHomeSite(prefix, homeSite);
      case SiteCommand.Retire(List<Integer> incarnations) ->
          exchange.retireIfBefore(incarnations.get(replica.runtime().settings().partition()));
      default -> exchange.handleCommand(command);
    }
  }

  public void handlePrefixRequest(PrefixRequest request) {
    if (mayChangeInsertTable()) {
      prefixEditor.handleRequest(request);
    }
  }

  /** C11: passes a page of digests, or a voter's record, to the audit of a reissue. */
  public void handleAuditMessage(int node, Message message) {
    if (rebuilder != null) {
      rebuilder.handleAuditMessage(node, message);
    }
    takeover.handleAuditMessage(node, message);
  }

  public List<PrefixStatus> describePrefixes() {
    return prefixEditor.describePrefixes();
  }

  /** F10: logs the end of this incarnation if {@code incarnation} has replaced it. */
  public void retireIfBefore(int incarnation) {
    exchange.retireIfBefore(incarnation);
  }

  public SiteCondition getCondition() {
    return takeover.addTakeovers(getOwnCondition());
  }

  private SiteCondition getOwnCondition() {
    SiteCondition condition = exchange.getCondition();
    if (rebuilder != null) {
      return condition.withProgress(rebuilder.getProgress(), rebuilder.listAwaitedSites());
    }
    return switch (condition.state()) {
      case COPYING ->
          condition.withProgress(
              replication.getSiteCopier().getCopyProgress(), addition.listAwaitedSites());
      case LEAVING -> condition.withProgress(1, removal.listAwaitedSites());
      default -> drainer.addProgress(condition);
    };
  }

  public void tick() {
    exchange.tick();
    addition.tick();
    removal.tick();
    tickRebuilder();
    takeover.tick();
    if (mayChangeInsertTable()) {
      insertMover.moveRecords();
      purge.tick();
      loneSiteRecovery.tick();
    }
    drainer.tick();
  }

  private boolean mayChangeInsertTable() {
    return leadership.isActive() && replica.state().isServing();
  }

  private void tickRebuilder() {
    if (membership.getOwnMember().phase() != Member.Phase.REBUILDING) {
      rebuilder = null;
      return;
    }
    if (rebuilder == null || !rebuilder.isCurrent()) {
      rebuilder = new Rebuilder(replica, commitLog, membership, exchange, replication, repairer);
    }
    if (leadership.isActive()) {
      rebuilder.tick();
    }
  }
}
