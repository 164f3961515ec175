package io.lineal.core.membership;

import io.lineal.core.ReplicaStatus.PrefixStatus;
import io.lineal.core.format.InsertRecord;
import io.lineal.core.format.InsertTable;
import io.lineal.core.format.KeyPrefix;
import io.lineal.core.format.Membership;
import io.lineal.core.message.Message.PrefixRequest;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.RemoteSite;
import io.lineal.core.replication.Replication;
import io.lineal.protocol.Limits;
import java.util.List;
import java.util.Optional;

/**
 * Passes an operator's change of a prefix to the site that masters its insert record, and reports
 * the progress (M9). It changes only home sites; {@link InsertMover} then moves the records.
 */
final class PrefixEditor {
  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final MembershipController membership;
  private final Replication replication;

  PrefixEditor(ReplicaView replica, MembershipController membership, Replication replication) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.membership = membership;
    this.replication = replication;
  }

  /** Makes one attempt. The operator's command repeats it until the status shows the change. */
  void requestHomeSite(KeyPrefix prefix, int homeSite) {
    InsertRecord record = membership.getPending().insertTable().findRecord(prefix);
    PrefixRequest request = new PrefixRequest(prefix, homeSite, record.version());
    if (record.masterSite() == runtime.getSite()) {
      handleRequest(request);
    } else {
      findReachableMaster(record).ifPresent(master -> master.send(request));
    }
  }

  void handleRequest(PrefixRequest request) {
    InsertTable table = membership.getPending().insertTable();
    InsertRecord record = table.findRecord(request.prefix());
    boolean exists = record.prefix().equals(request.prefix());
    if (record.masterSite() == runtime.getSite()
        && record.version() == request.recordVersion()
        && request.homeSite() != (exists ? record.homeSite() : InsertRecord.NO_HOME_SITE)
        && isValidHomeSite(request.homeSite())
        && (exists || table.getPrefixRecords().size() < Limits.MAX_PREFIX_COUNT)) {
      membership.updateInsertTable(
          current -> current.withHomeSite(request.prefix(), request.homeSite()));
    }
  }

  /** A site that has a name but was never added would leave the prefix moving for ever. */
  private boolean isValidHomeSite(int site) {
    Membership pending = membership.getPending();
    return site == InsertRecord.NO_HOME_SITE
        || (pending.getMember(site).isKnown() && !pending.isRemovedSite(site));
  }

  List<PrefixStatus> describePrefixes() {
    return membership.getCommitted().insertTable().getPrefixRecords().stream()
        .map(
            record ->
                new PrefixStatus(
                    record.prefix().toString(),
                    record.homeSite(),
                    record.masterSite(),
                    !isStable(record)))
        .toList();
  }

  /** Returns true if no move is due, the master orders inserts, and the other sites know that. */
  private boolean isStable(InsertRecord record) {
    return record.homeSite() != InsertRecord.NO_HOME_SITE
        && (record.masterSite() == record.homeSite()
            || !replication.acceptsRecords(record.homeSite()))
        && hasMasterStarted(record)
        && replication.getSites().stream()
            .allMatch(
                site -> !site.isReachable() || site.getMembership().insertTable().covers(record));
  }

  private boolean hasMasterStarted(InsertRecord record) {
    return record.masterSite() == runtime.getSite()
        ? replica.state().getProgress().cursor().covers(record.after())
        : findReachableMaster(record)
            .filter(master -> master.getStatus().cursor().covers(record.after()))
            .isPresent();
  }

  private Optional<RemoteSite> findReachableMaster(InsertRecord record) {
    return replication.getSites().stream()
        .filter(
            site ->
                site.getSite() == record.masterSite() && site.isReachable() && site.getEpoch() != 0)
        .findAny();
  }
}
