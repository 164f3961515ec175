package io.lineal.core.request;

import io.lineal.core.format.CarriedWrites;
import io.lineal.core.format.Change;
import io.lineal.core.format.Derivation;
import io.lineal.core.format.Membership;
import io.lineal.core.log.CommitLog;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.Replication;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.Operation;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.WriteRequest;
import org.jspecify.annotations.Nullable;

/** Gives an ordered write its version and sequence (C5), and encodes it as a delta or whole. */
final class MutationEncoder {
  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final CommitLog commitLog;
  private final Replication replication;

  MutationEncoder(ReplicaView replica, CommitLog commitLog, Replication replication) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.commitLog = commitLog;
    this.replication = replication;
  }

  /**
   * Sets the header of the record of {@code effect}, and returns its mutation.
   *
   * @param carried B3: the recent writes of a move
   */
  Change encodeMutation(
      Call call,
      WriteRequest write,
      byte[] previous,
      WriteEffect effect,
      int nextMaster,
      CarriedWrites carried,
      boolean isDelta) {
    byte[] record = effect.record();
    RecordFormat.setState(record, computeNextVersion(previous), nextMaster, effect.isPresent());
    if (call.deletesExpired) {
      // An expiry is not a client's change, so a later import may still replace the record.
      RecordFormat.setImported(record, RecordFormat.isImported(previous));
    }
    RecordFormat.setLastMutation(
        record, runtime.getSite(), commitLog.getAppended().get(runtime.getSite()) + 1);
    RecordFormat.setWriter(
        record,
        call.clientSite,
        write.masterSite() == WriteRequest.AUTOMATIC_MASTER
            ? MovePolicy.countConsecutiveWrites(previous, call.clientSite)
            : 0);
    boolean isDerived = spreadsContent(call, write, previous, isDelta) && !call.repairsReplicas;
    Change.Metadata metadata =
        new Change.Metadata(
            RecordFormat.getOrigin(previous, 0),
            isInsert(previous) ? 0 : RecordFormat.getSequence(previous, 0),
            write.writeId(),
            effect.result(),
            runtime.scheduler().getWallMillis(),
            /* multiSite= */ write.siteCount() > 1,
            isDerived ? createDerivation(write, previous, effect) : null,
            write.stamp());
    return isDelta
        ? Change.createDelta(write.key(), record, effect.changes(), metadata)
        : Change.createImage(write.key(), record, metadata, carried);
  }

  /**
   * A move or a multi-site write has the whole record, because a site that logs it in full must be
   * able to apply it without the earlier mutations (B3, T5). So has one that a rebuild may have to
   * merge (F8).
   */
  boolean isDelta(
      Call call, WriteRequest write, byte[] previous, WriteEffect effect, int nextMaster) {
    return write.operation().isPartial()
        && RecordFormat.isPresent(previous, 0)
        && effect.isPresent()
        && effect.changes().length > 0
        && nextMaster == runtime.getSite()
        && RecordFormat.getMasterSite(previous, 0) == runtime.getSite()
        && allowsDeltaForExpiry(previous, effect.record())
        && write.siteCount() <= 1
        && !(call.repairsReplicas && write.operation() == Operation.INCREMENT)
        && replication.isOwnBaseCheckpointed();
  }

  /**
   * E1: a write that changes the expiry time has the whole record, because a feed's consumer or a
   * restore may have dropped the record at the earlier time.
   */
  private boolean allowsDeltaForExpiry(byte[] previous, byte[] record) {
    long expiryMillis = RecordFormat.getExpiryMillis(previous, 0);
    return expiryMillis == RecordFormat.getExpiryMillis(record, 0)
        && (expiryMillis == RecordFormat.NO_EXPIRY
            || replica.state().getFormatLevel() == FormatLevel.CURRENT);
  }

  /** C9: returns true if the mutation depends on a value or the expiry time of {@code previous}. */
  static boolean spreadsContent(Call call, WriteRequest write, byte[] previous, boolean isDelta) {
    return RecordFormat.isPresent(previous, 0)
        && switch (write.operation()) {
          case INCREMENT, MOVE -> true;
          case UPDATE, UPDATE_OR_DELETE, SET_IF_ABSENT -> !isDelta;
          case REPLACE ->
              RecordFormat.hasExpiry(previous, 0) && !RecordExpirer.discardsRecord(call);
          case DELETE -> call.deletesExpired;
        };
  }

  /**
   * Returns the version after {@code previous}. An insert, and the first write to an inherited
   * record, skip every version that a lost site may have used (C5, K7).
   */
  private long computeNextVersion(byte[] previous) {
    Membership membership = replication.getMembership().getPending();
    if (isInsert(previous)) {
      return runtime.settings().versionBase() + membership.getInsertVersion();
    }
    int namedSite = RecordFormat.getMasterSite(previous, 0);
    long increase =
        namedSite == runtime.getSite()
            ? 0
            : membership.getSuccession().getVersionIncrease(namedSite);
    return RecordFormat.getVersion(previous, 0) + 1 + increase;
  }

  private static boolean isInsert(byte[] previous) {
    return RecordFormat.getVersion(previous, 0) == 0;
  }

  /** C10: returns null if the resulting record has nothing of {@code previous}. */
  private static @Nullable Derivation createDerivation(
      WriteRequest write, byte[] previous, WriteEffect effect) {
    if (!effect.isPresent()) {
      return null;
    }
    boolean keepsExpiry =
        RecordFormat.getExpiryMillis(effect.record(), 0)
            == RecordFormat.getExpiryMillis(previous, 0);
    return switch (write.operation()) {
      case INCREMENT -> Derivation.ofIncrement(write.fields(), keepsExpiry);
      case MOVE, UPDATE, UPDATE_OR_DELETE, SET_IF_ABSENT ->
          Derivation.ofUpdate(effect.changes(), keepsExpiry);
      case REPLACE, DELETE -> keepsExpiry ? Derivation.ofReplacement() : null;
    };
  }
}
