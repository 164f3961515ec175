package io.lineal.core.message;

import static io.lineal.protocol.Limits.checkRange;

import io.lineal.core.format.Change;
import io.lineal.core.format.ChangeReader;
import io.lineal.core.format.ChangeRun;
import io.lineal.core.format.InsertRecord;
import io.lineal.core.format.KeyedWrite;
import io.lineal.core.format.KeyedWrites;
import io.lineal.core.format.LogEntry;
import io.lineal.core.format.LostRange;
import io.lineal.core.format.Member;
import io.lineal.core.format.Membership;
import io.lineal.core.format.Progress;
import io.lineal.core.format.PurgeState;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SlotRange;
import io.lineal.core.format.Sweep;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.FieldsFormat;
import io.lineal.protocol.IdempotencyStamp;
import io.lineal.protocol.Limits;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.WriteRequest;
import java.util.List;

/**
 * N6: checks what a message to one partition must satisfy in every state of its replica: lengths,
 * indexes and nested encodings. Thread-safe.
 */
public record MessageValidator(int ownSite, SlotRange slots) {
  /** The source allocates a page of the requested size. */
  private static final int MAX_COPY_PAGE_BYTES = 4 << 20;

  /**
   * Returns the message that {@code bytes} encode.
   *
   * @throws IllegalArgumentException if it is malformed
   */
  public Message decodeMessage(byte[] bytes) {
    try {
      Message message = MessageCodec.decode(bytes);
      checkMessage(message);
      return message;
    } catch (RuntimeException e) {
      throw new IllegalArgumentException("a peer message is invalid: " + e, e);
    }
  }

  private void checkMessage(Message message) {
    switch (message) {
      case Message.Push push -> checkEntry(LogEntry.parse(push.entry()));
      case Message.Heartbeat heartbeat -> {
        Progress applied = heartbeat.applied();
        checkVectors(
            applied.cursor(), applied.required(), applied.predecessors(), applied.copied());
        checkMembership(applied.membership());
      }
      case Message.ChangesRequest request -> {
        checkRemoteSite(request.site());
        checkVectors(request.cursor());
      }
      case Message.ChangesReply reply -> {
        checkRemoteSite(reply.site());
        checkRange("startSequence", reply.startSequence(), 0, Long.MAX_VALUE - Integer.MAX_VALUE);
        checkRange(
            "the bytes after the last key hash", reply.keyHashes().length % Integer.BYTES, 0, 0);
      }
      case Message.CallProbeReply reply -> checkSite(reply.site());
      case Message.Pong pong -> {
        checkSite(pong.site());
        checkRange("wallMillis", pong.clocks().wallMillis(), 0, ExpiryChange.MAX_EXPIRY_MILLIS);
        checkRange(
            "trustedMillis", pong.clocks().trustedMillis(), 0, ExpiryChange.MAX_EXPIRY_MILLIS);
        checkRange(
            "deletionLimitMillis",
            pong.clocks().deletionLimitMillis(),
            0,
            ExpiryChange.MAX_EXPIRY_MILLIS);
      }
      case Message.MembershipReply reply -> {
        checkSite(reply.site());
        checkVectors(reply.cursor());
        checkMembership(reply.membership());
      }
      case Message.SiteStatus status -> {
        checkRemoteSite(status.site());
        checkVectors(status.cursor(), status.predecessors(), status.appended());
        checkVectors(status.received(), status.checkpointed(), status.subscriptionIds());
        checkVectors(status.recovery().required(), status.recovery().copied());
        checkMembership(status.membership());
      }
      case Message.StreamBatch batch -> {
        checkRemoteSite(batch.origin());
        checkMutations(batch.mutations());
      }
      case Message.Forward forward -> {
        checkRemoteSite(forward.site());
        checkRemoteSite(forward.clientSite());
        checkSlot(forward.request().key().getSlot());
        if (forward.request() instanceof WriteRequest write) {
          write.validate(Limits.MAX_SITE_COUNT);
        }
      }
      case Message.ForwardReply reply -> checkForwardReply(reply);
      case Message.CopyRequest request -> {
        checkVectors(request.base(), request.target());
        checkPosition(request.from());
        checkSlot(request.endSlot() - 1);
        checkRange("pageBytes", request.pageBytes(), 1, MAX_COPY_PAGE_BYTES);
      }
      case Message.CopyProgress progress -> {
        checkVectors(progress.base(), progress.target());
        for (SlotRange range : progress.remaining()) {
          checkSlot(range.firstSlot());
          checkRange("endSlot", range.endSlot(), range.firstSlot(), slots.endSlot());
        }
      }
      case Message.CopyPage page -> {
        if (page.next() != null) {
          checkPosition(page.next());
        }
        checkChanges(new ChangeReader(page.copies(), 0));
      }
      case Message.MutationPage page -> {
        if (page.mutations() != null) {
          checkChanges(new ChangeReader(page.mutations(), 0));
        }
      }
      case Message.EndReply reply -> {
        checkRemoteSite(reply.site());
        checkVectors(reply.end());
        checkMembership(reply.membership());
      }
      case Message.PrefixRequest request -> checkHomeSite(request.homeSite());
      case Message.DigestRequest request -> checkSlot(request.key().getSlot());
      case Message.DigestReply reply -> checkSlot(reply.key().getSlot());
      case Message.AuditRequest request -> {
        checkVectors(request.base());
        checkPosition(request.from());
      }
      case Message.AuditPage page -> {
        if (page.next() != null) {
          checkPosition(page.next());
        }
        page.digests().forEach(this::checkMessage);
      }
      case Message.HotKeys hotKeys -> hotKeys.keys().forEach(key -> checkSlot(key.getSlot()));
      case Message.RepairRequest request -> checkSlot(request.key().getSlot());
      case Message.RepairReply reply ->
          checkStoredRecord(reply.record(), 0, reply.record().length, /* isDelta= */ false);
      case Message.StandbyStatus status -> checkVectors(status.checkpointed());
      case Message.LoadReply reply -> checkSite(reply.result().site());
      case Message.StatusRequest request -> checkRemoteSite(request.site());
      case Message.KeepAlive _,
          Message.Commit _,
          Message.ShardHeartbeat _,
          Message.LoadRequest _,
          Message.Ping _,
          Message.CallProbe _,
          Message.MembershipRequest _,
          Message.Candidacy _,
          Message.Handover _,
          Message.MutationRequest _,
          Message.EndRequest _ -> {}
    }
  }

  private void checkForwardReply(Message.ForwardReply reply) {
    if (reply.record().length > 0) {
      checkRecord(reply.record(), 0, reply.record().length, /* isDelta= */ false);
    }
    checkChanges(new ChangeReader(reply.copy(), 0));
  }

  private void checkMutations(ChangeRun run) {
    checkChanges(run.readChanges());
    for (ChangeReader changes = run.readChanges(); changes.hasNext(); ) {
      if (!changes.next().isMutation()) {
        throw new IllegalArgumentException("a stream has a change that is no mutation");
      }
    }
  }

  private void checkEntry(LogEntry entry) {
    checkVectors(entry.required());
    checkMembership(entry.membership());
    checkChanges(entry.readChanges());
  }

  /**
   * Checks every change down to its record. A malformed import would otherwise be logged, and would
   * then stop every replica that applies it.
   */
  private void checkChanges(ChangeReader changes) {
    while (changes.hasNext()) {
      Change change = changes.next();
      int length = change.getLength();
      checkRange("the length of a change", length, 1, change.bytes().length - change.offset());
      if (change.raisesCursor()) {
        change.getCopyVectors().forEach(this::checkVectors);
        continue;
      }
      if (change.getKind() == Change.Kind.SWEEP) {
        checkSweep(change.getSweep());
        continue;
      }
      if (change.getKind() == Change.Kind.OUTCOME) {
        checkOutcome(change);
        continue;
      }
      checkRange("the length of a key", change.getKeyLength(), 1, Limits.MAX_KEY_BYTES);
      checkRange("the count of recent writes", change.getRecentWriteCount(), 0, length);
      checkSite(change.getAfterOrigin());
      checkStoredRecord(
          change.bytes(),
          change.getRecordOffset(),
          change.getRecordLength(),
          change.getKind() == Change.Kind.DELTA);
      if (change.hasDerivation()) {
        checkDerivation(change);
      }
      checkKeyedWrites(change.getKeyedWrites());
      if (change.hasStamp()) {
        checkKeyedWrite(KeyedWrite.ofMutation(change));
      }
    }
  }

  private void checkOutcome(Change outcome) {
    KeyedWrites keyed = outcome.getKeyedWrites();
    checkKeyedWrites(keyed);
    checkRange("the count of outcomes", keyed.writes().size(), 0, 1);
    if (!keyed.writes().isEmpty()) {
      var _ = outcome.getOutcomeKey();
    }
  }

  private void checkKeyedWrites(KeyedWrites keyed) {
    checkRange("a key floor", keyed.floorMillis(), 0, IdempotencyStamp.MAX_CREATED_MILLIS);
    for (KeyedWrite write : keyed.writes()) {
      checkKeyedWrite(write);
    }
  }

  private void checkKeyedWrite(KeyedWrite write) {
    checkSite(write.toRecentWrite().masterSite());
    var _ = write.getStatus();
  }

  private static void checkDerivation(Change change) {
    if (!change.isMutation()
        || change.isTombstone()
        || change.getRecordLength() == RecordFormat.HEADER_BYTES) {
      throw new IllegalArgumentException("a copy or a record without fields has a derivation");
    }
    checkRange(
        "the offset of a record", change.getRecordOffset(), change.offset(), change.getEndOffset());
    FieldsFormat.validate(change.getDerivation().fields(), /* allowRemovals= */ true);
  }

  /**
   * Also refuses the expiry flag on a tombstone. Only a reply, which may be cut to the header, can
   * have that flag without the expiry time.
   */
  private void checkStoredRecord(byte[] bytes, int offset, int length, boolean isDelta) {
    checkRecord(bytes, offset, length, isDelta);
    if (RecordFormat.hasExpiry(bytes, offset) && length == RecordFormat.HEADER_BYTES) {
      throw new IllegalArgumentException("a tombstone has an expiry time");
    }
  }

  private void checkSweep(Sweep sweep) {
    checkVectors(sweep.round().horizon(), sweep.round().end());
    checkPosition(sweep.from());
    checkRange("the end slot of a sweep", sweep.to().slot(), sweep.from().slot(), slots.endSlot());
  }

  private void checkRecord(byte[] bytes, int offset, int length, boolean isDelta) {
    checkRange("the length of a record", length, RecordFormat.HEADER_BYTES, RecordFormat.MAX_BYTES);
    checkSite(RecordFormat.getOrigin(bytes, offset));
    checkSite(RecordFormat.getMasterSite(bytes, offset));
    if (length > RecordFormat.HEADER_BYTES) {
      int expiryBytes = RecordFormat.hasExpiry(bytes, offset) ? RecordFormat.EXPIRY_BYTES : 0;
      FieldsFormat.validate(
          bytes,
          offset + RecordFormat.HEADER_BYTES,
          length - RecordFormat.HEADER_BYTES - expiryBytes,
          isDelta);
    }
  }

  private void checkMembership(Membership membership) {
    checkRange("the member count", membership.members().size(), 0, Limits.MAX_SITE_COUNT);
    for (InsertRecord record : membership.insertTable().records()) {
      checkHomeSite(record.homeSite());
      checkSite(record.masterSite());
      checkVectors(record.after());
    }
    for (Member member : membership.members()) {
      checkSite(member.takeover().successorSite());
      checkRanges(member.takeover().pendingRanges());
    }
    checkRanges(membership.lostRanges());
    PurgeState purge = membership.purge();
    checkVectors(purge.completed().horizon(), purge.completed().end(), purge.releaseSequences());
    checkVectors(purge.latest().horizon(), purge.latest().end());
  }

  private void checkRanges(List<LostRange> ranges) {
    for (LostRange range : ranges) {
      checkSite(range.site());
    }
  }

  private void checkVectors(SequenceVector... vectors) {
    for (SequenceVector vector : vectors) {
      checkRange("the length of a vector", vector.getSiteCount(), 0, Limits.MAX_SITE_COUNT);
    }
  }

  private void checkPosition(ScanPosition position) {
    checkSlot(position.slot());
    checkRange("the length of afterKey", position.afterKey().length, 0, Limits.MAX_KEY_BYTES);
  }

  private void checkSlot(int slot) {
    checkRange("slot", slot, slots.firstSlot(), slots.endSlot() - 1);
  }

  private void checkRemoteSite(int site) {
    checkSite(site);
    if (site == ownSite) {
      throw new IllegalArgumentException("site " + site + " is the receiver's; expected another");
    }
  }

  /** The sender may know of a site that the receiver has not logged yet. */
  private void checkHomeSite(int site) {
    if (site != InsertRecord.NO_HOME_SITE) {
      checkSite(site);
    }
  }

  private void checkSite(int site) {
    checkRange("site", site, 0, Limits.MAX_SITE_COUNT - 1);
  }
}
