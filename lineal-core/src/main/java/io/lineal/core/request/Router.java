package io.lineal.core.request;

import io.lineal.core.catchup.CopySource;
import io.lineal.core.log.CommitLog;
import io.lineal.core.log.FenceChecker;
import io.lineal.core.log.Leadership;
import io.lineal.core.log.Standbys;
import io.lineal.core.message.Message.CallProbe;
import io.lineal.core.message.Message.CallProbeReply;
import io.lineal.core.message.Message.ChangesReply;
import io.lineal.core.message.Message.ChangesRequest;
import io.lineal.core.message.Message.DigestReply;
import io.lineal.core.message.Message.Forward;
import io.lineal.core.message.Message.ForwardReply;
import io.lineal.core.message.Message.RepairReply;
import io.lineal.core.partition.RecordRepairer;
import io.lineal.core.partition.Records;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.Replication;
import io.lineal.core.request.CallProgress.LocalCommit;
import io.lineal.core.request.CallProgress.LocalRejection;
import io.lineal.core.request.CallProgress.RemoteCommit;
import io.lineal.core.spi.RecordReader;
import io.lineal.core.spi.Responder;
import io.lineal.core.spi.WaitCause;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.MutableRead;
import io.lineal.protocol.Operation;
import io.lineal.protocol.OverloadCause;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.util.function.BooleanSupplier;

/**
 * Decides what a leader does with a request: answer, order, forward, redirect or wait.
 *
 * <p>{@link #routeCall} decides from the current state alone, and may run any number of times. The
 * event that a call waits for runs it again. Each tick runs it for the calls that wait for no
 * particular event, or have timed out: see {@link CallState}.
 */
public final class Router {
  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final Records records;

  private final Leadership leadership;
  private final Replication replication;
  private final CopySource copySource;
  private final BooleanSupplier isConfirmed;
  private final ShardCapacity capacity;
  private final PendingCalls calls;
  private final LeaderReader reader;
  private final MasterRouter masters;
  private final ReadRouter readRouter;
  private final RecordExpirer expirer;
  private final RecordChecker checker;
  private final Sequencer sequencer;
  private final Forwarder forwarder;
  private final ReadBatcher batcher;
  private final ChangeReporter changeReporter;
  private long nextWriteId;

  public Router(
      ReplicaView replica,
      long epoch,
      CommitLog commitLog,
      FenceChecker fenceChecker,
      Leadership leadership,
      Standbys standbys,
      Replication replication,
      CopySource copySource,
      RecordRepairer repairer,
      BooleanSupplier isConfirmed) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.records = replica.records();

    this.leadership = leadership;
    this.replication = replication;
    this.copySource = copySource;
    this.isConfirmed = isConfirmed;
    this.capacity = new ShardCapacity(runtime);
    Overlay overlay = new Overlay(capacity.openShare(ShardCapacity.Resource.ORDERED_BYTES));
    ReadConfirmer confirmer = new ReadConfirmer(fenceChecker, overlay, replication.getMembership());
    this.calls = new PendingCalls(replica, commitLog, confirmer, capacity, this::routeCall);
    this.reader = new LeaderReader(replica, leadership, confirmer, calls);

    this.expirer = new RecordExpirer(replica, leadership, calls, () -> nextWriteId++);
    this.checker =
        new RecordChecker(
            replica, epoch, repairer, leadership, standbys, replication, calls, overlay);
    this.changeReporter =
        new ChangeReporter(replica, commitLog, fenceChecker, leadership, replication, isConfirmed);
    this.forwarder = new Forwarder(replica, epoch, commitLog, leadership, replication, calls);
    this.batcher = new ReadBatcher(replica, commitLog, leadership, replication, calls, forwarder);
    this.masters = new MasterRouter(replica, replication, calls, forwarder);
    this.readRouter =
        new ReadRouter(replica, leadership, calls, masters, batcher, expirer, this::submitMove);
    this.sequencer =
        new Sequencer(
            replica, commitLog, replication, calls, expirer, checker, overlay, changeReporter);
    this.nextWriteId = runtime.settings().startId() + (epoch << Integer.SIZE);
  }

  public void handleRead(MutableRead read, Responder responder) {
    reader.handleRead(read, responder);
  }

  public void handleWrite(WriteRequest write, Responder responder) {
    calls.submit(new Call(write, responder, runtime.getSite()));
  }

  /** Moves a record that names {@code namedSite}, if this site still masters it. */
  public void submitMove(Key key, int namedSite, int targetSite, Responder responder) {
    WriteRequest move =
        new WriteRequest(
            0,
            key,
            runtime.getDeadlineClockNanos() + Limits.DEFAULT_TIMEOUT.toNanos(),
            nextWriteId++,
            Operation.MOVE,
            Bytes.EMPTY,
            WriteRequest.UNCONDITIONAL,
            /* siteCount= */ 1,
            targetSite);
    // As a request from another site, it is redirected, not forwarded, if the record has left.
    Call call = new Call(move, responder, targetSite == runtime.getSite() ? namedSite : targetSite);
    call.isInternal = true;
    submitIfConfirmed(call);
  }

  public void handleForward(int node, Forward forward) {
    Responder responder = new ForwardResponder(replica, replication, copySource, node, forward);
    if (forward.receiverEpoch() != replication.getEpoch()
        || !replica.state().isServing()
        || forward.senderEpoch() < replication.getSite(forward.site()).getEpoch()) {
      // The deadline is stated on the clock of the leader that the sender knew, so no other leader
      // may use it (T2). A site that does not serve may have a new log, which reuses that leader's
      // epoch (F8). A replaced sender may have been paused with all its clocks, beyond the
      // deadline.
      responder.respond(forward.request().requestId(), Status.NOT_LEADER, 0, Bytes.EMPTY, 0);
      return;
    }
    Call call = new Call(forward.request(), responder, forward.clientSite());
    call.clientVersion = forward.clientVersion();
    call.redirected = forward.redirected();
    call.routeVersion = forward.routeVersion();
    submitIfConfirmed(call);
  }

  /** F12: a mutation takes a sequence, which could hide that the log has been rolled back. */
  private void submitIfConfirmed(Call call) {
    if (isConfirmed.getAsBoolean()) {
      calls.submit(call);
    } else {
      call.responder.respond(call.request.requestId(), Status.NOT_LEADER, 0, Bytes.EMPTY, 0);
    }
  }

  public void handleForwardReply(ForwardReply reply) {
    calls.getTimer().readClock();
    forwarder.handleReply(reply);
  }

  public void handleChangesRequest(int node, ChangesRequest request) {
    changeReporter.handleRequest(node, request);
  }

  public void handleChangesReply(ChangesReply reply) {
    calls.getTimer().readClock();
    batcher.handleReply(reply);
  }

  /** Only a leader of release 0.2 sends probes, and limits its requests by their replies. */
  public void handleCallProbe(int node, CallProbe probe) {
    runtime.send(
        node, new CallProbeReply(runtime.getSite(), probe.senderEpoch(), probe.requestCount()));
  }

  public void handleDigestReply(int node, DigestReply reply) {
    checker.handleDigestReply(node, reply);
  }

  public void handleRepairReply(int node, RepairReply reply) {
    checker.handleRepairReply(node, reply);
  }

  public void handleRecordChange(Key key) {
    calls.notifyChange(key);
  }

  /** Returns true if a call waits for its record to change. */
  public boolean isChangeAwaited() {
    return calls.hasKeyWatchers() || batcher.isImportAwaited();
  }

  public void handleEntryApplied() {
    calls.getTimer().handleEntryApplied();
    calls.routeNotified();
    batcher.handleEntryApplied();
    resumeWrites();
  }

  /** O2: orders the writes that have waited for capacity, as far as there is any now. */
  public void resumeWrites() {
    sequencer.getAdmission().resumeWrites();
  }

  public void handleSiteProgress() {
    calls.routeSiteWatchers();
  }

  public void routeAll() {
    batcher.tick();
    calls.getAll().forEach(this::routeCall);
  }

  /** H6: returns false if a {@link #tick} can wait for that of the steady replica. */
  public boolean needsTick() {
    return !calls.isEmpty() || reader.hasParkedReads() || expirer.hasBacklog();
  }

  /** T5: returns true if a call waits for the progress of other sites. */
  public boolean isAwaitingSites() {
    return calls.hasSiteWatchers();
  }

  public void tick() {
    calls.getTimer().readClock();
    reader.tick();
    checker.tick();
    sequencer.tick();
    forwarder.tick();
    batcher.tick();
    if (isConfirmed.getAsBoolean() && replica.state().isServing() && checker.canCheckDeletes()) {
      expirer.deleteExpiredRecords();
    }
    calls.tick();
  }

  /**
   * Returns true while a forwarded write awaits its reply. Ending the epoch then would leave that
   * write's outcome unknown (T3).
   */
  public boolean isAnyWriteAwaitingReply() {
    return forwarder.isAnyWriteAwaitingReply();
  }

  /** C3: ends every call. Those whose write may have been appended end as {@code UNKNOWN}. */
  public void close() {
    calls.getTimer().readClock();
    reader.close();
    calls.getAll().forEach(call -> calls.fail(call, Status.NOT_LEADER));
    capacity.close();
  }

  /** Refuses the reads of this site's clients, and returns the memory that the shard has lent. */
  public void abortReads() {
    capacity.close();
    reader.close();
    calls.getAll().stream()
        .filter(call -> call.request instanceof ReadRequest && !masters.isForwarded(call))
        .forEach(call -> calls.fail(call, Status.NOT_LEADER));
  }

  private void routeCall(Call call) {
    if (calls.getTimer().readClock() - call.request.deadlineNanos() >= 0) {
      // Nothing may be ordered after its deadline (T2).
      calls.failExpired(call);
    }
    if (calls.tryStartRouting(call) && replica.state().isServing()) {
      routeByRecord(call);
    }
    if (call.state.isRoutable()) {
      calls.getTimer().startWait(call, getWaitCause(call));
    }
  }

  /** For a call that is not suspended. A suspension names its own cause. */
  private WaitCause getWaitCause(Call call) {
    if (call.state == CallState.AWAITING_REPLY) {
      return WaitCause.FORWARD;
    }
    if (!leadership.isActive() || !replica.state().isServing()) {
      return WaitCause.LEADER_CHANGE;
    }
    return call.forwarding == null || call.watchingKey ? WaitCause.REPLICATION : WaitCause.FORWARD;
  }

  private void routeByRecord(Call call) {
    long handle = replica.findRecord(call.getKey());
    if (handle == RecordReader.NOT_CACHED) {
      handle = findOutline(call);
    }
    if (handle == RecordReader.NOT_CACHED) {
      loadRecord(call);
      return;
    }
    if (Records.isAbsent(handle)
        && call.routeVersion > 0
        && call.routeVersion <= replica.state().findCoveredVersion(call.getKey(), handle)) {
      call.routeVersion = Long.MIN_VALUE; // G7: the insert record routes a purged key.
    }
    switch (call.request) {
      case ReadRequest read -> readRouter.routeRead(call, read, handle);
      case WriteRequest write -> routeWrite(call, write, handle);
    }
  }

  /**
   * Returns a handle for the outline of an uncached record, which saves a disk read, or {@code
   * NOT_CACHED} if {@code call} needs the field values. A write needs them to compute its own, to
   * log the whole record (for a move, an expiry time, several sites or a recent rebuild), or, if it
   * was forwarded, to send a copy to a lagging site.
   */
  private long findOutline(Call call) {
    if (!(call.request instanceof WriteRequest write)
        || masters.isForwarded(call)
        || write.operation() == Operation.MOVE
        || write.operation().readsField()
        || write.operation() == Operation.UPDATE_OR_DELETE
        || write.condition() == WriteRequest.IF_NEW_OR_IMPORTED // An outline lacks the mark.
        || write.hasRevisionCondition()
        || !write.expiry().isDefault()
        || write.masterSite() != WriteRequest.AUTOMATIC_MASTER
        || write.siteCount() > 1
        || !replication.isOwnBaseCheckpointed()) {
      return RecordReader.NOT_CACHED;
    }
    boolean isUpdate = write.operation() == Operation.UPDATE;
    long handle =
        records.findOutline(
            write.key(), isUpdate ? RecordFormat.HEADER_BYTES + write.fields().length : 0);
    return Records.isOutline(handle) && needsLoad(records.peekHeader(handle))
        ? RecordReader.NOT_CACHED
        : handle;
  }

  /**
   * Only a cached tombstone is hidden once it is purged (G3). The first write to an inherited
   * record is logged in full (K7).
   */
  private boolean needsLoad(byte[] header) {
    return replica.state().isPurged(header) || masters.isInherited(header);
  }

  /**
   * Loads the record of {@code call} from the disk. A write that the saturated {@code sequencer}
   * would refuse anyway is refused first, because its disk read would slow the replica further.
   */
  private void loadRecord(Call call) {
    if (call.request instanceof WriteRequest
        && call.unresolvedAttempts == 0
        && sequencer.getAdmission().isSaturatedFor(call)) {
      calls.failOverloaded(call, OverloadCause.WRITE_QUEUE);
    } else {
      calls.awaitLoad(call);
    }
  }

  private void routeWrite(Call call, WriteRequest write, long handle) {
    if (!leadership.isActive()) {
      return;
    }
    if (call.getProgress() instanceof LocalCommit commit) {
      sequencer.getAcknowledger().acknowledgeIfReplicated(call, write, commit);
    } else if (call.getProgress() instanceof LocalRejection rejection) {
      sequencer.getAcknowledger().rejectIfReplicated(call, write, rejection);
    } else if (!(call.getProgress() instanceof RemoteCommit acknowledgement)) {
      if (masters.routeToMaster(call, handle)) {
        sequencer.handleWrite(call, write, handle);
      }
    } else if (replica.state().findCoveredVersion(write.key(), handle)
        >= RecordFormat.getVersion(acknowledgement.record(), 0)) {
      calls.acknowledge(call, acknowledgement.affectedCount(), acknowledgement.record());
    } else {
      calls.watchKey(call);
      forwarder.forward(call, records.peekHeader(handle));
    }
  }
}
