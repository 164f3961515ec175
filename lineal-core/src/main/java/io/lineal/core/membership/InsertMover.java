package io.lineal.core.membership;

import io.lineal.core.format.InsertRecord;
import io.lineal.core.format.InsertTable;
import io.lineal.core.format.SiteSet;
import io.lineal.core.log.CommitLog;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.RemoteSite;
import io.lineal.core.replication.Replication;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Moves each insert record that this site masters to its default or home site (M4, M9), or away
 * from this site while it is drained (M6).
 */
final class InsertMover {
  private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  private static final int MAX_SAMPLE_COUNT = 22;

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final CommitLog commitLog;
  private final MembershipController membership;
  private final Replication replication;
  private long sampleNanos;

  /** This site's sequence at each sample interval, newest first. */
  private final List<Long> sampledSequences = new ArrayList<>();

  InsertMover(
      ReplicaView replica,
      CommitLog commitLog,
      MembershipController membership,
      Replication replication) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.commitLog = commitLog;
    this.membership = membership;
    this.replication = replication;
    this.sampleNanos = runtime.getNanos();
    sampledSequences.add(commitLog.getAppended().get(runtime.getSite()));
  }

  /** The leader must be active, and its site serving. */
  void moveRecords() {
    if (runtime.hasReached(sampleNanos + SAMPLE_INTERVAL_NANOS)) {
      sampleNanos = runtime.getNanos();
      sampledSequences.addFirst(commitLog.getAppended().get(runtime.getSite()));
      if (sampledSequences.size() > MAX_SAMPLE_COUNT) {
        sampledSequences.removeLast();
      }
    }
    for (InsertRecord record : getTable().records()) {
      if (record.masterSite() != runtime.getSite()) {
        continue;
      }
      int targetSite = getTargetSite(record);
      if (membership.getPending().isRemovedSite(record.homeSite())) {
        membership.updateInsertTable(
            table -> table.withHomeSite(record.prefix(), InsertRecord.NO_HOME_SITE));
      } else if (targetSite != runtime.getSite() || isDraining()) {
        moveRecord(record, targetSite);
      } else if (isBeingRemoved(record) && hasEarlierInserts(record)) {
        membership.updateInsertTable(table -> table.mergeIntoParent(record));
      }
    }
  }

  /**
   * Returns the site that should master {@code record}. The default record goes to its partition's
   * default site, which keeps inserts spread evenly. One that is being removed goes to the master
   * of its parent.
   */
  private int getTargetSite(InsertRecord record) {
    if (record.prefix().isEmpty()) {
      return membership
          .getPending()
          .getActiveSites(SiteSet.EMPTY)
          .selectInsertSite(runtime.settings().partition());
    }
    return isBeingRemoved(record) ? getTable().findParent(record).masterSite() : record.homeSite();
  }

  private static boolean isBeingRemoved(InsertRecord record) {
    return !record.prefix().isEmpty() && record.homeSite() == InsertRecord.NO_HOME_SITE;
  }

  /**
   * Returns true if this site has the inserts of the earlier masters of {@code record} (B6). A
   * merge into the parent before that would make the parent's keys wait for them too.
   */
  private boolean hasEarlierInserts(InsertRecord record) {
    return replica.state().getProgress().cursor().covers(record.after());
  }

  /** Only a draining site moves a record to another site than {@code targetSite}. */
  private void moveRecord(InsertRecord record, int targetSite) {
    List<Integer> sites = replication.listReceivingSites();
    if (isDraining()
        ? !sites.isEmpty()
        : sites.contains(targetSite) && isCurrent(targetSite, record)) {
      int site =
          sites.contains(targetSite)
              ? targetSite
              : sites.get(runtime.settings().partition() % sites.size());
      InsertRecord moved = record.moveTo(site, commitLog.getAppended().get(runtime.getSite()));
      membership.updateInsertTable(table -> table.withRecord(moved));
    }
  }

  /**
   * Returns true if {@code site} could start to order the inserts of {@code record} within a
   * second. Inserts wait until their new site has those of the earlier ones (B6), and would time
   * out. For a prefix, whose site the operator has chosen, the round trip does not count: every
   * insert that is forwarded to that site takes it, during the move or later.
   */
  private boolean isCurrent(int site, InsertRecord record) {
    RemoteSite target = replication.getSite(site);
    long roundTripNanos = record.prefix().isEmpty() ? 0 : target.getRoundTripNanos();
    int sampleIndex =
        (int) Math.min(1 + roundTripNanos / SAMPLE_INTERVAL_NANOS, sampledSequences.size() - 1);
    return target.hasApplied(runtime.getSite(), sampledSequences.get(sampleIndex))
        && target.getStatus().cursor().covers(record.after());
  }

  private boolean isDraining() {
    return membership.getOwnMember().isDrainOrdered();
  }

  private InsertTable getTable() {
    return membership.getPending().insertTable();
  }
}
