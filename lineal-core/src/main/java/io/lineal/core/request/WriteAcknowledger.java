package io.lineal.core.request;

import io.lineal.core.format.RecentWrite;
import io.lineal.core.format.SiteSet;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.replication.RemoteSite;
import io.lineal.core.replication.Replication;
import io.lineal.core.request.CallProgress.LocalCommit;
import io.lineal.core.request.CallProgress.LocalRejection;
import io.lineal.protocol.Operation;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.WriteRequest;

/** T5: answers a master's writes once as many sites as they ask for have the reported version. */
final class WriteAcknowledger {
  private final ReplicaRuntime runtime;
  private final Replication replication;
  private final PendingCalls calls;

  WriteAcknowledger(ReplicaRuntime runtime, Replication replication, PendingCalls calls) {
    this.runtime = runtime;
    this.replication = replication;
    this.calls = calls;
  }

  /** Handles a write that this leader has just applied. */
  void acknowledgeCommit(Call call, WriteRequest write, LocalCommit result) {

    calls.endSuspension(call);
    runtime.metrics().commits++;
    if (RecordFormat.getMasterSite(result.record(), 0) != runtime.getSite()) {
      runtime.metrics().moves++;
    }
    if (write.siteCount() > 1) {
      call.setLocalCommit(result);
      calls.route(call);
    } else {
      calls.acknowledge(call, result.affectedCount(), result.record());
    }
  }

  /**
   * Answers a retry with the result of {@code original} (T1). That write's sequence is not
   * remembered, so the site count is tested on the record's last mutation, which is that write or
   * follows it.
   */
  void acknowledgeDuplicate(Call call, WriteRequest write, RecentWrite original, byte[] current) {
    byte[] header = current.clone();
    int masterSite =
        original.masterSite() == RecentWrite.UNKNOWN_SITE
            ? runtime.getSite()
            : original.masterSite();
    RecordFormat.setState(
        header, original.version(), masterSite, write.operation() != Operation.DELETE);
    call.unresolvedAttempts++;
    LocalCommit committed = LocalCommit.create(write, header, original.result());
    call.setLocalCommit(committed);
    acknowledgeIfReplicated(call, write, committed);
  }

  /** T5: acknowledges a committed write once enough sites have committed it. */
  void acknowledgeIfReplicated(Call call, WriteRequest write, LocalCommit committed) {
    if (isReplicated(write, committed.record())) {
      calls.acknowledge(call, committed.affectedCount(), committed.record());
    } else {
      calls.watchSites(call);
    }
  }

  /**
   * T5: answers a write that takes no version once enough sites have the version that it reports.
   * That may be an earlier attempt's, which the client takes for safe after this answer.
   */
  void rejectIfReplicated(Call call, WriteRequest write, LocalRejection rejection) {
    if (RecordFormat.getVersion(rejection.header(), 0) == 0
        || isReplicated(write, rejection.header())) {
      calls.reply(
          call, rejection.status(), rejection.tag(), rejection.header(), RecordFormat.HEADER_BYTES);
    } else if (lacksAcknowledgingSites(write)) {
      failForLackOfSites(call);
    } else {
      call.setLocalRejection(rejection);
      calls.watchSites(call);
    }
  }

  /** Returns true if the site count of {@code write} has the last mutation of {@code header}. */
  private boolean isReplicated(WriteRequest write, byte[] header) {
    int origin = RecordFormat.getOrigin(header, 0);
    long sequence = RecordFormat.getSequence(header, 0);
    long siteCount =
        1
            + replication.getSites().stream()
                .filter(site -> site.acknowledgesWrites() && site.hasApplied(origin, sequence))
                .count();
    return siteCount >= write.siteCount();
  }

  boolean lacksAcknowledgingSites(WriteRequest write) {
    return write.siteCount() > 1
        && selectSites(/* canAcknowledge= */ true).size() < write.siteCount() - 1;
  }

  void failForLackOfSites(Call call) {
    calls.failUnreachable(call, selectSites(/* canAcknowledge= */ false));
  }

  /** Returns the other sites that can acknowledge a write now, or those that cannot. */
  private SiteSet selectSites(boolean canAcknowledge) {
    return SiteSet.of(
        replication.getSites().stream()
            .filter(site -> canAcknowledge == (site.isReachable() && !site.getMember().isLeaving()))
            .map(RemoteSite::getSite)
            .toList());
  }
}
