package io.lineal.core.request;

import io.lineal.core.log.Leadership;
import io.lineal.core.partition.Records;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.request.CallProgress.BatchValidation;
import io.lineal.core.request.CallProgress.Confirmation;
import io.lineal.core.spi.Responder;
import io.lineal.core.spi.WaitCause;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;

/** R1 to R7: decides what answers a read that has become a {@link Call}, or what it waits for. */
final class ReadRouter {
  private final ReplicaView replica;
  private final Leadership leadership;
  private final PendingCalls calls;
  private final MasterRouter masters;
  private final ReadBatcher batcher;
  private final RecordExpirer expirer;
  private final Mover mover;
  private final ReplicaRuntime runtime;
  private final Records records;
  private final RecordReplier replier;

  ReadRouter(
      ReplicaView replica,
      Leadership leadership,
      PendingCalls calls,
      MasterRouter masters,
      ReadBatcher batcher,
      RecordExpirer expirer,
      Mover mover) {
    this.replica = replica;
    this.leadership = leadership;
    this.calls = calls;
    this.masters = masters;
    this.batcher = batcher;
    this.expirer = expirer;
    this.mover = mover;
    this.runtime = replica.runtime();
    this.records = replica.records();
    this.replier = new RecordReplier(replica, calls);
  }

  void routeRead(Call call, ReadRequest read, long handle) {
    if (records.isExpiryUndecided(handle)) {
      return; // The next tick routes the call again.
    }
    boolean hasVersion =
        replica.state().findCoveredVersion(read.key(), handle) >= read.minVersion();
    if (call.getProgress() == Confirmation.BY_REMOTE_MASTER
        && call.isConfirmedBelow(records.getVersion(handle))
        && records.isExpired(handle)) {
      call.revokeConfirmation(); // E3: the master has not tested the expiry time of this version.
    }
    if (call.getProgress() instanceof BatchValidation validation
        && !(hasVersion && batcher.isLatest(validation, read.key(), handle))) {
      call.revokeConfirmation();
    }
    if (call.getProgress() == Confirmation.BY_REMOTE_MASTER
        || call.getProgress() instanceof BatchValidation
        || (read.level() != ReadLevel.LATEST && hasVersion && masters.isForwarded(call))) {
      replier.replyWithRecord(call, handle);
    } else if (read.level() != ReadLevel.LATEST && hasVersion) {
      serveLocally(call, read, handle);
    } else if (leadership.isActive()) {
      if (read.level() != ReadLevel.LATEST) {
        calls.watchKey(
            call); // R3: the stream usually delivers the version before the master answers.
      } else if (hasVersion && !masters.isForwarded(call) && batcher.tryAddRead(call, handle)) {
        return;
      }
      if (masters.routeToMaster(call, handle)) {
        serveAsMaster(call, handle, hasVersion);
      }
    }
  }

  /**
   * Serves an {@code ANY} read (R1), or a {@code MONOTONIC} one after a fence check (R2). No lease
   * can replace that check, because a hypervisor can stop every clock of this process. An
   * incomplete leader leaves a read of another site's record waiting for the missing imports (B5).
   */
  private void serveLocally(Call call, ReadRequest read, long handle) {
    if (!hasReadableVersion(read, handle)) {
      return;
    }
    if (read.level() == ReadLevel.ANY || call.getProgress() == Confirmation.BY_OWN_QUEUE) {
      replier.replyWithRecord(call, handle);
    } else if (leadership.isActive()) {
      calls.awaitConfirmation(call);
    }
  }

  /** R4: answers once the epoch is confirmed while the record still names this site. */
  private void serveAsMaster(Call call, long handle, boolean hasVersion) {
    if (call.getProgress() == Confirmation.NONE) {
      calls.awaitLatest(call);
    } else if (records.isExpired(handle)) {
      if (hasVersion && expirer.keepsRecordOnRead(handle)) {
        calls.replyWithHeader(
            call, Status.OK, RecordFormat.createExpired(records.peekHeader(handle)));
      } else {
        expirer.awaitDelete(call);
      }
    } else if (hasVersion) {
      replier.replyWithRecord(call, handle);
    } else if (!mayHavePurgedVersion(handle)) {
      handleMissingVersion(call, records.peekHeader(handle));
    }
  }

  /** G7: an incomplete leader below a round's end cannot tell which versions an absent key had. */
  private boolean mayHavePurgedVersion(long handle) {
    return Records.isAbsent(handle)
        && !replica
            .state()
            .getProgress()
            .cursor()
            .covers(replica.state().getPurge().completed().end());
  }

  /**
   * Handles a minimum version that the master lacks. If the record is inherited, the session may
   * have seen a version that the takeover lost. Rewriting the record then raises its version above
   * that one (K7).
   */
  private void handleMissingVersion(Call call, byte[] header) {
    int namedSite = RecordFormat.getMasterSite(header, 0);
    if (namedSite == runtime.getSite()) {
      calls.replyWithHeader(call, Status.VERSION_NOT_FOUND, header);
      return;
    }
    calls.suspend(call, WaitCause.QUEUE_COMMIT);
    mover.submitMove(
        call.getKey(),
        namedSite,
        runtime.getSite(),
        (_, status, _, _, _) -> {
          calls.endSuspension(call);
          if (status == Status.OK) {
            calls.route(call); // Otherwise the next tick does, which limits the rate of attempts.
          }
        });
  }

  private boolean hasReadableVersion(ReadRequest read, long handle) {
    if (read.minVersion() == 0 && replica.state().isServingAllKeys()) {
      return true;
    }
    return replica.state().findCoveredVersion(read.key(), handle) >= read.minVersion()
        && (replica.state().isServingAllKeys()
            || replica.state().isMaster(read.key(), records.peekHeader(handle)));
  }

  /** See {@link Router#submitMove}. */
  interface Mover {
    void submitMove(Key key, int namedSite, int targetSite, Responder responder);
  }
}
