package io.lineal.core.membership;

import io.lineal.core.SiteCondition;
import io.lineal.core.format.Member;
import io.lineal.core.log.CommitLog;
import io.lineal.core.log.Lease;
import io.lineal.core.partition.Host;
import io.lineal.core.partition.PartitionWalk;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.RemoteSite;
import io.lineal.core.replication.Replication;
import io.lineal.core.spi.Responder;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.Operation;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * M6: moves every record away from a drained site. The moves are ordinary writes, so safety does
 * not depend on this class.
 */
final class Drainer {
  private final ReplicaView replica;
  private final Host host;
  private final CommitLog commitLog;
  private final Lease lease;
  private final MembershipController membership;
  private final Replication replication;
  private final MoveSubmitter moveSubmitter;
  private long nextWriteId;
  private @Nullable Drain drain;

  Drainer(
      ReplicaView replica,
      long epoch,
      CommitLog commitLog,
      Lease lease,
      MembershipController membership,
      Replication replication,
      MoveSubmitter moveSubmitter) {
    this.replica = replica;
    this.host = replica.host();
    this.commitLog = commitLog;
    this.lease = lease;
    this.membership = membership;
    this.replication = replication;
    this.moveSubmitter = moveSubmitter;
    this.nextWriteId = host.settings().incarnation() + (epoch << Integer.SIZE);
  }

  void tick() {
    Member own = membership.getOwnMember();
    if (!own.isServing() || own.drain() != Member.Drain.STARTED) {
      drain = null;
    } else if (drain == null || !drain.isCurrent()) {
      drain = new Drain(own);
    }
    if (drain != null && lease.isActive() && replica.state().isServing()) {
      drain.advanceScan();
      if (drain.walk.isFinished() && drain.listAwaitedSites().isEmpty()) {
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
      // W6: a site that has not logged the end would wait for this one once it is switched off.
      List<Integer> awaitedSites =
          replication.getSites().stream()
              .filter(
                  site ->
                      !site.getMembership()
                          .getMember(host.getSite())
                          .equals(membership.getOwnMember()))
              .map(RemoteSite::getSite)
              .toList();
      return condition
          .withState(awaitedSites.isEmpty() ? SiteCondition.State.DRAINED : condition.state())
          .withProgress(1, awaitedSites);
    }
    return drain == null || !drain.isCurrent()
        ? condition
        : condition.withProgress(drain.walk.getProgress(), drain.listAwaitedSites());
  }

  /**
   * One order to drain. One scan suffices, because it starts when no record can arrive any more.
   */
  private final class Drain {
    private final Member member;
    private final PartitionWalk walk = new PartitionWalk(replica, this::canMove, this::movePage);

    /** For each site that has logged the order, a sequence after its last move to this site. */
    private final Map<Integer, Long> lastSequences = new HashMap<>();

    private Drain(Member member) {
      this.member = member;
    }

    private boolean isCurrent() {
      return member.equals(membership.getOwnMember());
    }

    private void advanceScan() {
      for (RemoteSite site : replication.getSites()) {
        if (site.getMember().isServing()
            && site.getMembership().getMember(host.getSite()).equals(member)) {
          lastSequences.putIfAbsent(site.getSite(), site.getLastSequence());
        }
      }
      walk.step();
    }

    private boolean canMove() {
      return isCurrent()
          && lease.isActive()
          && replication.getSites().stream().allMatch(this::hasLastMove)
          && !membership.getCommitted().insertTable().hasMaster(host.getSite())
          && !membership.getPending().insertTable().hasMaster(host.getSite());
    }

    private boolean hasLastMove(RemoteSite site) {
      Long sequence = lastSequences.get(site.getSite());
      return sequence != null
          && replica.state().getProgress().cursor().covers(site.getSite(), sequence);
    }

    /** M3: a site that lacks a move would still forward that record's requests to this site. */
    private boolean hasAllMoves(RemoteSite site) {
      return site.hasApplied(host.getSite(), commitLog.getAppended().get(host.getSite()))
          && !site.getMembership().insertTable().isBehind(membership.getPending().insertTable());
    }

    private List<Integer> listAwaitedSites() {
      boolean lacksReceiver = replication.listReceivingSites().isEmpty();
      return replication.getSites().stream()
          .filter(
              site -> walk.isFinished() ? !hasAllMoves(site) : lacksReceiver || !hasLastMove(site))
          .map(RemoteSite::getSite)
          .toList();
    }

    private void movePage(List<ScanPage.Entry> records, Consumer<Boolean> onHandled) {
      List<Key> keys =
          records.stream()
              .filter(entry -> RecordFormat.getMasterSite(entry.record(), 0) == host.getSite())
              .map(ScanPage.Entry::key)
              .toList();
      List<Integer> sites = replication.listReceivingSites();
      if (keys.isEmpty() || sites.isEmpty()) {
        onHandled.accept(keys.isEmpty());
        return;
      }
      Responder replies = new PageReplies(keys.size(), onHandled);
      for (Key key : keys) {
        int site = sites.get(key.getSlot() % sites.size());
        moveSubmitter.submitMove(createMove(key, site), replies);
      }
    }

    private WriteRequest createMove(Key key, int site) {
      return new WriteRequest(
          0,
          key,
          host.getDeadlineClockNanos() + Limits.DEFAULT_TIMEOUT.toNanos(),
          nextWriteId++,
          Operation.MOVE,
          Bytes.EMPTY,
          WriteRequest.UNCONDITIONAL,
          /* siteCount= */ 1,
          site);
    }
  }

  /** Reports, after the last reply, whether every record of a page has left. */
  private static final class PageReplies implements Responder {
    private final Consumer<Boolean> onHandled;
    private int pendingCount;
    private boolean succeeded = true;

    private PageReplies(int pendingCount, Consumer<Boolean> onHandled) {
      this.pendingCount = pendingCount;
      this.onHandled = onHandled;
    }

    @Override
    public void respond(
        long requestId, Status status, int affectedCount, byte[] record, int recordLength) {
      succeeded &= status == Status.OK || (status == Status.NOT_LEADER && recordLength > 0);
      if (--pendingCount == 0) {
        onHandled.accept(succeeded);
      }
    }
  }
}
