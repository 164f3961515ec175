package io.lineal.core.request;

import io.lineal.core.format.CarriedWrites;
import io.lineal.core.format.Change;
import io.lineal.core.format.Membership;
import io.lineal.core.log.CommitLog;
import io.lineal.core.partition.Records;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.Replication;
import io.lineal.core.request.CallProgress.Confirmation;
import io.lineal.core.request.CallProgress.LocalCommit;
import io.lineal.core.request.CallProgress.LocalRejection;
import io.lineal.core.spi.WaitCause;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.FieldMerger;
import io.lineal.protocol.Key;
import io.lineal.protocol.OverloadCause;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Orders the writes to records that this site masters. It recognizes a retry by its write ID (T1),
 * evaluates the condition on the newest ordered version (C2, C6), and selects the next master (M1).
 */
final class Sequencer {
  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final CommitLog commitLog;
  private final Replication replication;
  private final PendingCalls calls;
  private final RecordExpirer expirer;
  private final RecordChecker checker;
  private final Overlay overlay;
  private final ChangeReporter changeReporter;
  private final MovePolicy movePolicy;
  private final WriteAcknowledger acknowledger;
  private final WriteAdmission admission;
  private final MutationEncoder encoder;
  private final RetryResolver retries;

  /** Runs once the write is applied. A lambda would be allocated without the JVM's intrinsic. */
  private final class OrderedWrite implements Runnable {
    private final Call call;
    private final WriteRequest write;
    private final LocalCommit result;
    private final int byteCount;
    private final long startBytes;
    private final long orderedNanos = calls.getTimer().getNanos();

    private OrderedWrite(Call call, WriteRequest write, LocalCommit result, int byteCount) {
      this.byteCount = byteCount;
      this.startBytes = admission.startWrite(byteCount);
      this.call = call;
      this.write = write;
      this.result = result;
    }

    @Override
    public void run() {
      overlay.removeOldest(write.key());
      calls.getTimer().readClockOncePerEntry();
      admission.finishWrite(byteCount, startBytes, calls.getTimer().getNanos() - orderedNanos);
      acknowledger.acknowledgeCommit(call, write, result);
    }
  }

  Sequencer(
      ReplicaView replica,
      CommitLog commitLog,
      Replication replication,
      PendingCalls calls,
      RecordExpirer expirer,
      RecordChecker checker,
      Overlay overlay,
      ChangeReporter changeReporter) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.commitLog = commitLog;
    this.replication = replication;
    this.calls = calls;
    this.expirer = expirer;
    this.checker = checker;
    this.overlay = overlay;
    this.changeReporter = changeReporter;
    this.movePolicy = new MovePolicy(runtime, replication);
    this.acknowledger = new WriteAcknowledger(runtime, replication, calls);
    this.admission =
        new WriteAdmission(replica, commitLog, replication, calls, overlay, acknowledger);
    this.retries = new RetryResolver(replica, commitLog, calls, overlay, acknowledger, admission);
    this.encoder = new MutationEncoder(replica, commitLog, replication);
  }

  WriteAdmission getAdmission() {
    return admission;
  }

  WriteAcknowledger getAcknowledger() {
    return acknowledger;
  }

  void tick() {
    movePolicy.tick();
    admission.tick();
  }

  /** Handles a write whose committed record, at {@code handle}, names this site as the master. */
  void handleWrite(Call call, WriteRequest write, long handle) {
    Key key = write.key();
    if (retries.tryAnswerRepeat(call, write, handle)) {
      return;
    }
    if (replica.records().isExpiryUndecided(handle)
        || (write.expiry().kind() == ExpiryChange.Kind.AFTER
            && runtime.expiryClock().isAwaitingPeers())) {
      return; // E4: the next tick routes the call again.
    }
    byte[] delta = overlay.findDelta(key);
    if (delta != null && !tryMergeDelta(call, delta, handle)) {
      return;
    }
    byte[] pending = overlay.findRecord(key);
    if (isMoveOrdered(key, handle, pending) || retries.isPending(write)) {
      calls.awaitBarrier(call);
      return;
    }
    if (retries.refuseKey(call, write)) {
      return;
    }
    if (followsExpiry(call, handle, pending)) {
      // E6: if the clock is wrong, the delete must not be the only effect of a refused write.
      if (!RecordExpirer.discardsRecord(call)
          || !admission.refuseWrite(call, write, /* usesKeyRate= */ false)) {
        expirer.awaitDelete(call);
      }
      return;
    }
    if (checker.tryJoinCheck(call)) {
      return;
    }
    byte[] header = pending == null ? replica.records().peekHeader(handle) : pending;
    boolean omitsValues = pending == null && WriteEffect.canOmitValues(write, header);
    if ((write.stamp() != null || write.isConditionMet(header))
        && !admission.admitOrEnqueue(call, write, /* hasPendingWrite= */ pending != null)) {
      return;
    }
    byte[] previous =
        omitsValues
            ? replica.records().peekDirectory(handle)
            : pending == null ? peekCommitted(write, handle) : pending;
    WriteEffect effect = evaluateWrite(call, write, previous, omitsValues);
    if (write.hasPredecessor()
        && (effect.status() != Status.OK || !admission.canFollowPredecessor(write))) {
      calls.fail(call, Status.NOT_ORDERED);
    } else if (effect.status() != Status.OK && !write.isRecordedAs(effect.status())) {
      rejectWrite(call, write, handle);
    } else if (!admission.refuseWrite(call, write, /* usesKeyRate= */ !call.hasUsedKeyRate)) {
      call.hasUsedKeyRate = true;
      if (effect.status() == Status.OK) {
        orderWrite(call, write, handle, previous, effect, omitsValues);
      } else {
        retries.orderRejection(call, write, effect.status(), previous);
      }
    }
  }

  /**
   * Replaces the {@code delta} of the key's only pending write by its whole record, or else lets
   * {@code call} wait. The committed record may already be that one.
   */
  private boolean tryMergeDelta(Call call, byte[] delta, long handle) {
    long versionGap = RecordFormat.getVersion(delta, 0) - replica.records().getVersion(handle);
    if (Records.isOutline(handle)) {
      calls.awaitLoad(call); // Once the record is cached, the key's writes can overlap again.
      return false;
    }
    if (versionGap != 0 && versionGap != 1) {
      calls.awaitBarrier(call); // C9: a repair has replaced the record.
      return false;
    }
    overlay.replaceDelta(
        call.getKey(), FieldMerger.applyDelta(replica.records().peekRecord(handle), delta, 0));
    return true;
  }

  /** C5: a key that has used up its versions can only be deleted, or moved by the system. */
  private WriteEffect evaluateWrite(
      Call call, WriteRequest write, byte[] previous, boolean omitsValues) {
    WriteEffect effect =
        omitsValues
            ? WriteEffect.evaluateDelta(write, previous)
            : WriteEffect.evaluate(write, previous, runtime.expiryClock());
    long versionOffset = RecordFormat.getVersion(previous, 0) - runtime.settings().versionBase();
    return !effect.isPresent()
            || call.isInternal
            || replication.getMembership().getPending().hasVersionsLeftForWrite(versionOffset)
        ? effect
        : new WriteEffect(Status.TOO_LARGE, Bytes.EMPTY, Bytes.EMPTY, 0);
  }

  /** E3: returns true if the delete of an expired record must precede {@code call}. */
  private boolean followsExpiry(Call call, long handle, byte @Nullable [] pending) {
    if (call.deletesExpired || checker.overwritesDisputedRecord(call)) {
      return false;
    }
    return pending == null
        ? replica.records().isExpired(handle)
        : runtime.expiryClock().isExpired(pending);
  }

  /** An update merges into a new array, so it needs no copy of the committed record. */
  private byte[] peekCommitted(WriteRequest write, long handle) {
    return write.operation().isPartial()
        ? replica.records().peekRecord(handle)
        : copyCommitted(write, handle);
  }

  /** Returns the committed record, or only its header if {@code write} does not need its fields. */
  private byte[] copyCommitted(WriteRequest write, long handle) {
    byte[] header = replica.records().peekHeader(handle);
    return WriteEffect.needsFields(write, header)
        ? replica.records().copyRecord(handle)
        : header.clone();
  }

  /** M2: returns true if a move of the key, or of its insert record, has not committed yet. */
  private boolean isMoveOrdered(Key key, long handle, byte @Nullable [] pending) {
    if (pending != null) {
      return RecordFormat.getMasterSite(pending, 0) != runtime.getSite();
    }
    if (Records.isAbsent(handle)) {
      return isInsertRecordMoving(key);
    }
    if (replication
        .getMembership()
        .getPending()
        .purge()
        .isReleased(replica.records().peekHeader(handle))) {
      return true; // G3: the release has not committed yet.
    }
    // K9: an inherited record returns to its site when the rebuild of that site is logged.
    Membership membership = replication.getMembership().getPending();
    byte[] header = replica.records().peekHeader(handle);
    return !membership.lostRanges().isEmpty()
        && (membership.getSuccession().resolveMaster(RecordFormat.getMasterSite(header, 0))
                != runtime.getSite()
            || membership.isLostByEarlierTakeover(header));
  }

  private boolean isInsertRecordMoving(Key key) {
    return replication.getMembership().getPending().insertTable().findRecord(key).version()
        != replication.getMembership().getCommitted().insertTable().findRecord(key).version();
  }

  /**
   * Answers a write that takes no version, such as a failed condition. Like a {@code LATEST} read,
   * it waits for a confirmation and is then evaluated on the committed record (C6).
   */
  private void rejectWrite(Call call, WriteRequest write, long handle) {
    if (call.getProgress() == Confirmation.BY_OWN_QUEUE
        && !followsExpiry(call, handle, /* pending= */ null)) {
      byte[] committed = copyCommitted(write, handle);
      Status status = evaluateWrite(call, write, committed, /* omitsValues= */ false).status();
      if (status != Status.OK && !write.isRecordedAs(status)) {
        int tag = write.stamp() == null ? 0 : write.stamp().tag();
        acknowledger.rejectIfReplicated(
            call,
            write,
            new LocalRejection(status, Arrays.copyOf(committed, RecordFormat.HEADER_BYTES), tag));
        return;
      }
    }
    calls.awaitLatest(call);
  }

  private void orderWrite(
      Call call,
      WriteRequest write,
      long handle,
      byte[] previous,
      WriteEffect effect,
      boolean omitsValues) {
    Key key = write.key();
    boolean automatic = write.masterSite() == WriteRequest.AUTOMATIC_MASTER;
    int nextMaster = automatic ? movePolicy.selectMaster(call, previous) : write.masterSite();
    CarriedWrites carried =
        nextMaster == runtime.getSite() ? CarriedWrites.NONE : retries.collectWrites(key);
    if (carried == null) {
      movePolicy.recordMove(key, Change.MAX_RECENT_WRITE_COUNT);
      if (!automatic) {
        replica.state().getHotKeyLimiter().limitKey(key);
        calls.failOverloaded(call, OverloadCause.HOT_KEY);
        return;
      }
      nextMaster = runtime.getSite();
      carried = CarriedWrites.NONE;
    }
    boolean isDelta = encoder.isDelta(call, write, previous, effect, nextMaster);
    if (omitsValues && !isDelta) {
      if (Records.isOutline(handle)) {
        calls.awaitLoad(call);
        return;
      }
      previous = replica.records().peekRecord(handle);
      effect = WriteEffect.evaluate(write, previous, runtime.expiryClock());
    }
    boolean needsCheck = MutationEncoder.spreadsContent(call, write, previous, isDelta);
    // Other writes must commit without another site, so only a standby checks their record.
    boolean mayAskOtherSite =
        call.deletesExpired || write.siteCount() > 1 || admission.movesExplicitly(write);
    if (needsCheck && !checker.admitOrCheck(call, mayAskOtherSite)) {
      return;
    }
    // A checked call runs this method twice, and its first run must not bar its own move.
    movePolicy.recordMove(key, carried.getWeight());
    calls.suspend(call, WaitCause.QUEUE_COMMIT);
    call.unresolvedAttempts++;
    Change mutation =
        encoder.encodeMutation(call, write, previous, effect, nextMaster, carried, isDelta);
    overlay.add(key, mutation, effect.record(), /* isDelta= */ omitsValues && isDelta);
    if (needsCheck || !isDelta) {
      overlay.markChecked(key);
    }

    LocalCommit result = LocalCommit.create(write, effect.record(), effect.result());
    commitLog.addOwnMutation(mutation, new OrderedWrite(call, write, result, mutation.getLength()));
    changeReporter.recordMutation(key);
  }
}
