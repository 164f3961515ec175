package io.lineal.core.request;

import static java.util.Objects.requireNonNull;

import io.lineal.core.format.CarriedWrites;
import io.lineal.core.format.Change;
import io.lineal.core.format.KeyedWrite;
import io.lineal.core.format.KeyedWrites;
import io.lineal.core.format.RecentWrite;
import io.lineal.core.log.CommitLog;
import io.lineal.core.partition.ExpiryClock;
import io.lineal.core.partition.KeyedResults;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.request.CallProgress.LocalRejection;
import io.lineal.core.spi.WaitCause;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.IdempotencyStamp;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * T1, T7: answers the repeat of a write with its first result. It also logs the result of a keyed
 * write that takes no version, since no mutation records that.
 */
final class RetryResolver {
  private final ReplicaView replica;
  private final KeyedResults results;
  private final CommitLog commitLog;
  private final PendingCalls calls;
  private final Overlay overlay;
  private final WriteAcknowledger acknowledger;
  private final WriteAdmission admission;

  /** The rejections that are ordered and not applied, by key and write ID. */
  private final Map<Key, Map<Long, KeyedWrite>> pendingRejections = new HashMap<>();

  RetryResolver(
      ReplicaView replica,
      CommitLog commitLog,
      PendingCalls calls,
      Overlay overlay,
      WriteAcknowledger acknowledger,
      WriteAdmission admission) {
    this.replica = replica;
    this.results = replica.state().getKeyedResults();
    this.commitLog = commitLog;
    this.calls = calls;
    this.overlay = overlay;
    this.acknowledger = acknowledger;
    this.admission = admission;
  }

  /** Returns true if {@code write} has a committed result, which then answers {@code call}. */
  boolean tryAnswerRepeat(Call call, WriteRequest write, long handle) {
    IdempotencyStamp stamp = write.stamp();
    if (stamp == null) {
      RecentWrite first = replica.state().getRecentWrites().find(write.key(), write.writeId());
      if (first != null) {
        acknowledger.acknowledgeDuplicate(call, write, first, replica.records().peekHeader(handle));
      }
      return first != null;
    }
    KeyedWrite first = results.find(write.key(), write.writeId());
    if (first == null) {
      return false;
    }
    byte[] header = replica.records().peekHeader(handle);
    if (first.fingerprint() != stamp.fingerprint()) {
      calls.fail(call, Status.KEY_REUSED);
    } else if (first.getStatus() == Status.OK) {
      acknowledger.acknowledgeDuplicate(call, write, first.toRecentWrite(), header);
    } else {
      acknowledger.rejectIfReplicated(call, write, createRejection(first, header));
    }
    return true;
  }

  /** {@code header} provides the last mutation, on which the site count is tested (T5). */
  private static LocalRejection createRejection(KeyedWrite rejection, byte[] header) {
    RecentWrite write = rejection.toRecentWrite();
    byte[] reported = Arrays.copyOf(header, RecordFormat.HEADER_BYTES);
    RecordFormat.setState(reported, write.version(), write.masterSite(), rejection.isPresent());
    return new LocalRejection(rejection.getStatus(), reported, (int) write.result());
  }

  /** Returns true if an attempt of {@code write} is ordered and not applied. */
  boolean isPending(WriteRequest write) {
    return overlay.containsWrite(write.key(), write.writeId())
        || (write.stamp() != null
            && getPendingRejections(write.key()).containsKey(write.writeId()));
  }

  /**
   * T8: fails {@code call}, and returns true, if it has an idempotency key that must not get a
   * first result now. The write must have no committed or pending result.
   */
  boolean refuseKey(Call call, WriteRequest write) {
    IdempotencyStamp stamp = write.stamp();
    if (stamp == null) {
      return false;
    }
    if (!results.hasRoom()) {
      results.removeExpired(); // While every write is refused, no entry does that.
    }
    ExpiryClock clock = replica.runtime().expiryClock();
    long createdMillis = stamp.createdMillis();
    if (replica.state().getFormatLevel() == FormatLevel.PREVIOUS) {
      calls.fail(call, Status.NOT_FINALIZED);
    } else if (createdMillis <= results.getFloor().getMillis()
        || createdMillis <= clock.getEarliestMillis() - IdempotencyStamp.RETENTION_MILLIS) {
      calls.fail(call, Status.KEY_EXPIRED);
    } else if (createdMillis > clock.getLatestMillis() + IdempotencyStamp.MAX_AHEAD_MILLIS) {
      calls.fail(call, Status.KEY_IN_FUTURE);
    } else if (!results.hasRoom()) {
      calls.fail(call, Status.KEY_LIMIT);
    } else {
      return false;
    }
    return true;
  }

  /**
   * Logs that the keyed {@code write} has {@code status} at the newest ordered version, which has
   * {@code header}. The entry's commit confirms that version, as a barrier would (C6).
   */
  void orderRejection(Call call, WriteRequest write, Status status, byte[] header) {
    Key key = write.key();
    KeyedWrite result =
        KeyedWrite.ofRejection(write.writeId(), requireNonNull(write.stamp()), status, header);
    LocalRejection rejection = createRejection(result, header);
    pendingRejections.computeIfAbsent(key, _ -> new LinkedHashMap<>()).put(write.writeId(), result);
    results.getFloor().recordRejection(result);
    Change outcome = Change.createOutcome(key, result);
    long startBytes = admission.startWrite(outcome.getLength());
    long orderedNanos = calls.getTimer().getNanos();
    calls.suspend(call, WaitCause.QUEUE_COMMIT);
    commitLog.addOutcome(
        outcome,
        () -> {
          removePendingRejection(write);
          calls.getTimer().readClockOncePerEntry();
          admission.finishWrite(
              outcome.getLength(), startBytes, calls.getTimer().getNanos() - orderedNanos);
          call.setLocalRejection(rejection);
          calls.resume(call);
        });
  }

  private void removePendingRejection(WriteRequest write) {
    Map<Long, KeyedWrite> rejections = requireNonNull(pendingRejections.get(write.key()));
    rejections.remove(write.writeId());
    if (rejections.isEmpty()) {
      pendingRejections.remove(write.key());
    }
  }

  private Map<Long, KeyedWrite> getPendingRejections(Key key) {
    return pendingRejections.getOrDefault(key, Map.of());
  }

  /** B3: returns what a move of {@code key} carries, or null if that is too much. */
  @Nullable CarriedWrites collectWrites(Key key) {
    CarriedWrites committed = replica.state().collectWrites(key);
    if (committed == null) {
      return null;
    }
    List<RecentWrite> recent = new ArrayList<>(committed.recent());
    List<KeyedWrite> keyed = new ArrayList<>(committed.keyed().writes());
    overlay.collectWrites(key, recent, keyed);
    keyed.addAll(getPendingRejections(key).values());
    return new CarriedWrites(recent, new KeyedWrites(committed.keyed().floorMillis(), keyed));
  }
}
