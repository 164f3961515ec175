package io.lineal.core.message;

import io.lineal.core.format.ChangeRun;
import io.lineal.core.format.KeyPrefix;
import io.lineal.core.format.LoadBatch;
import io.lineal.core.format.LoadResult;
import io.lineal.core.format.Membership;
import io.lineal.core.format.Progress;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SiteSet;
import io.lineal.core.format.SlotRange;
import io.lineal.core.spi.FilePosition;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordDigest;
import io.lineal.protocol.Request;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Status;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message between replicas of one partition. Any may be lost, delayed or reordered. */
public sealed interface Message {

  /**
   * Leader to standby: an entry with all its payloads, sent while it is being appended (B2).
   *
   * @param packedEntry unless it is empty, it is sent in place of {@code entry}
   */
  record Push(long epoch, long position, long appliedPosition, byte[] entry, byte[] packedEntry)
      implements Message {
    public Push(long epoch, long position, long appliedPosition, byte[] entry) {
      this(epoch, position, appliedPosition, entry, Bytes.EMPTY);
    }
  }

  /**
   * Leader to standby.
   *
   * @param firstRetainedPosition the oldest entry that the leader can push
   * @param expiredPosition T1: the write IDs of the entries up to it have expired
   * @param pushRestartCount the last {@link StandbyStatus#pushRestartCount} that the leader has
   *     acted on
   * @param pushedPosition the last entry pushed since that restart
   * @param standbyStartId the start of the standby to which {@code readyPosition} applies
   * @param readyPosition F4: the committed end of the log after that start, or -1 if not known yet
   * @param fenceWaitNanos T1: the time until no write from before the latest fence in {@code
   *     applied} can be retried
   */
  record Heartbeat(
      long epoch,
      Progress applied,
      long firstRetainedPosition,
      long expiredPosition,
      long pushRestartCount,
      long pushedPosition,
      long standbyStartId,
      long readyPosition,
      long fenceWaitNanos)
      implements Message {}

  /**
   * Standby to leader.
   *
   * @param pushRestartCount raised to make the leader push again from {@code receivedPosition + 1}
   * @param checkpointed the cursor at {@code checkpointPosition}
   * @param copying true while it takes a copy; the positions are then those of the copy
   * @param promotable true if it is readable and has not recently failed to lead
   * @param warm true if its process is prepared to run a leader's code, and its disk has passed a
   *     recent test
   * @param missingImportCount {@link Progress#countMissingImports} at {@code appliedPosition}
   * @param storeImpaired true if its store is impaired, whichever {@code impairment} is reported
   * @param onProbation H3: true if it was impaired as a leader, and has not been healthy for long
   * @param stableSites {@link io.lineal.core.health.SiteContacts#getStableSites}
   */
  record StandbyStatus(
      long epoch,
      long startId,
      long pushRestartCount,
      long receivedPosition,
      long appliedPosition,
      long checkpointPosition,
      SequenceVector checkpointed,
      boolean copying,
      boolean promotable,
      boolean warm,
      long missingImportCount,
      Impairment impairment,
      boolean storeImpaired,
      boolean onProbation,
      int stableSites)
      implements Message {}

  /**
   * Leader to standby: the leader of {@code epoch} is running. A {@link Heartbeat} follows the
   * pushes that it describes, so it can be late by any partition's backlog; this overtakes them.
   *
   * @param starvationNanos {@link io.lineal.core.health.RunClock#getStarvationNanos}
   * @param stableSites {@link io.lineal.core.health.SiteContacts#getStableSites}
   */
  record KeepAlive(long epoch, long starvationNanos, int stableSites) implements Message {}

  /**
   * H6, leader to standby: the entries up to {@code position} are committed. A steady leader sends
   * it between its heartbeats.
   */
  record Commit(long epoch, long position) implements Message {}

  /** H6: asks another site's steady leader for a {@link SiteStatus} at once. */
  record StatusRequest(int site) implements Message {}

  /**
   * H6: from a shard to a node, on behalf of all the shard's replicas. No replica receives it.
   *
   * @param receiving true if the sender's node has recently had a heartbeat from the receiver
   */
  record ShardHeartbeat(boolean receiving, BitSet steadyPartitions) implements Message {}

  /**
   * Any replica to the leader of another site or to a local replica, which answers with a {@link
   * Pong} that repeats {@code token}.
   */
  record Ping(long token) implements Message {}

  /**
   * Proves that messages pass in both directions between the receiver and {@code site}, and has the
   * sender's clocks (E4).
   */
  record Pong(int site, long pingToken, ClockReading clocks) implements Message {}

  /** O7: leader to leader, behind the {@code requestCount} requests that it has forwarded there. */
  record CallProbe(long senderEpoch, long requestCount) implements Message {}

  /** Repeats a {@link CallProbe} that the leader of {@code site} has read. */
  record CallProbeReply(int site, long senderEpoch, long requestCount) implements Message {}

  /**
   * F10: asks any replica for its membership.
   *
   * @param pauseCount the sender's long pauses so far. The reply repeats it, which shows its age
   */
  record MembershipRequest(long pauseCount) implements Message {}

  /**
   * The reply to a {@link MembershipRequest}, which goes to the process that asked.
   *
   * @param confirmed true if the sender has run since it learned that {@code site} was not replaced
   * @param cursor F12: the sender's
   */
  record MembershipReply(
      long pauseCount, int site, boolean confirmed, SequenceVector cursor, Membership membership)
      implements Message {}

  /**
   * The sender is opening the log or replaying it from {@code position}, so the site's other
   * replicas should not, unless they are far ahead of it, or only the sender is {@code impaired}.
   */
  record Candidacy(long position, boolean impaired) implements Message {}

  /**
   * The leader of {@code epoch} has stopped and asks the receiver to lead.
   *
   * @param leaseReleased always true here. Without it, a successor of release 0.2.1 waits 150 ms
   * @param cause H2: the impairment for which the sender gave up its epoch at once, if any
   * @param peakReadRate {@link io.lineal.core.health.ReplicaHealth#computePeakReadRate}
   */
  record Handover(long epoch, boolean leaseReleased, Impairment cause, int peakReadRate)
      implements Message {}

  /**
   * Leader to the leader of another site: liveness, a clock reading, and the stream subscriptions.
   *
   * @param clockNanos T2: the sender's deadline clock
   * @param confirmedMillis W4: a wall time before which the sender's site ordered nothing beyond
   *     {@code appended}, or 0
   * @param receiving true if the sender has recently heard from the receiver's site
   * @param predecessors W1: {@link Progress#predecessors} of {@code cursor}
   * @param appended the sequences that the sender has imported, committed or not
   * @param received O4: the sequences that have arrived at the sender, imported or not
   * @param durableSequence A4: the receiver's sequence in the lowest checkpoint of the sender's
   *     site
   * @param subscriptionIds per origin: 0, or a subscription from {@code appended}; raised to
   *     restart it
   * @param catchingUp true while the sender takes a checkpoint copy or is incomplete
   * @param needsCheckpoint B9: true if the sender cannot trim until another site checkpoints
   * @param needsWatermark W4: true while a feed is read at the sender
   * @param membership as committed at {@code cursor}
   */
  record SiteStatus(
      int site,
      long epoch,
      long clockNanos,
      long confirmedMillis,
      boolean receiving,
      SequenceVector cursor,
      SequenceVector predecessors,
      SequenceVector appended,
      SequenceVector received,
      SequenceVector checkpointed,
      long durableSequence,
      SequenceVector subscriptionIds,
      boolean catchingUp,
      boolean needsCheckpoint,
      boolean needsWatermark,
      Membership membership,
      RecoveryStatus recovery,
      RoundTripProbe probe)
      implements Message {}

  /**
   * The part of a {@link SiteStatus} that rebuilds and takeovers use.
   *
   * @param heardSites K1: the sites that the sender has heard from too recently to fence them
   * @param retriesExpired K3: true if no write from before the latest fence can still be repeated
   * @param standbysLive B11: true if every other replica of the sender's site has caught up with
   *     it, and none has more imports
   * @param required see {@link Progress#required}
   * @param copied see {@link Progress#copied}
   * @param lastCommitMillis for each origin, when it committed a mutation that the sender's cursor
   *     covers, or 0
   */
  record RecoveryStatus(
      SiteSet heardSites,
      boolean retriesExpired,
      boolean standbysLive,
      SequenceVector required,
      SequenceVector copied,
      SequenceVector lastCommitMillis) {}

  /**
   * O4: the part of a {@link SiteStatus} that measures the round trip.
   *
   * @param sentNanos the sender's monotonic clock
   * @param echoEpoch the leader whose probe is echoed, or 0
   * @param echoNanos the {@code sentNanos} of that probe
   * @param holdNanos the time since that probe arrived
   */
  record RoundTripProbe(long sentNanos, long echoEpoch, long echoNanos, long holdNanos) {}

  /**
   * X1: consecutive mutations of {@code origin}. Empty if the source no longer has the next (S1).
   * Only their packed encoding is sent, if they have one.
   */
  record StreamBatch(
      int origin, long subscriberEpoch, long subscriptionId, long lastSequence, ChangeRun mutations)
      implements Message {}

  /**
   * M3, M8: a request from the leader at {@code site}, which is the client's site or relays it.
   *
   * @param senderEpoch as in the sender's {@link SiteStatus}
   * @param receiverEpoch the leader on whose clock the request's deadline is stated
   * @param routeVersion the version that names the receiver's site as the master
   * @param localVersion the version that the sender has
   * @param needsCopy S6: true if the sender's stream is backlogged, or has not delivered the
   *     version that it awaits
   * @param clientVersion M7: the version that {@code clientSite} had when it sent the request
   * @param redirected M8: true if the request has already missed its record at another site
   */
  record Forward(
      int site,
      long senderEpoch,
      long receiverEpoch,
      long routeVersion,
      long localVersion,
      boolean needsCopy,
      int clientSite,
      long clientVersion,
      boolean redirected,
      Request request)
      implements Message {}

  /**
   * The reply to a {@link Forward}. {@code NOT_LEADER} with a record header is a redirect.
   *
   * @param copy S6: a {@link io.lineal.core.format.Change} with the record, or empty
   */
  record ForwardReply(
      long senderEpoch,
      long requestId,
      Status status,
      int affectedCount,
      byte[] record,
      byte[] copy)
      implements Message {}

  /**
   * R7: asks a site's leader for the keys of its mutations beyond {@code cursor}, for a batch of
   * {@code LATEST} reads. Sent only at {@code FormatLevel.CURRENT}.
   */
  record ChangesRequest(
      int site, long senderEpoch, long receiverEpoch, long round, SequenceVector cursor)
      implements Message {}

  /**
   * The reply of {@code site} to a {@link ChangesRequest}.
   *
   * @param validated false for a refusal, whose further components are 0 or empty
   * @param lagging S6: true if the stream to the receiver is behind
   * @param masterMillis E3: the sender's expiry clock
   * @param keyHashes four bytes for each mutation that it has ordered after {@code startSequence}
   */
  record ChangesReply(
      int site,
      long senderEpoch,
      long round,
      boolean validated,
      boolean lagging,
      long membershipHash,
      long masterMillis,
      long startSequence,
      byte[] keyHashes)
      implements Message {}

  /**
   * S2: asks for the records from {@code from} up to {@code endSlot} that {@code base} does not
   * cover. Only a source that has reached {@code target} and {@code minPosition} answers.
   *
   * @param sourceEpoch S8: that of the only leader that may answer, or 0 for any
   * @param filePosition unless it is finished, the page continues there instead of at {@code from}
   * @param pageBytes the size at which the page ends
   * @param skipsSweeps B11: true if the receiver has no purged record, whatever its {@code base}
   */
  record CopyRequest(
      long receiverStartId,
      long pageId,
      SequenceVector base,
      SequenceVector target,
      long minPosition,
      long sourceEpoch,
      FilePosition filePosition,
      ScanPosition from,
      int endSlot,
      int pageBytes,
      boolean skipsSweeps)
      implements Message {}

  /**
   * S3, leader to standby: the site's log has committed a copy from other sites, except for the
   * {@code remaining} slots. That stays true, so any later leader may continue from here.
   */
  record CopyProgress(SequenceVector base, SequenceVector target, List<SlotRange> remaining)
      implements Message {}

  /** W2: asks a site's leader for that site's mutations, on behalf of a feed. */
  record MutationRequest(long requestId, long firstSequence) implements Message {}

  /**
   * The reply to a {@link MutationRequest}.
   *
   * @param mutations empty if they cannot be read now, and null if the first has been trimmed
   */
  record MutationPage(long requestId, byte @Nullable [] mutations) implements Message {}

  /** W6: asks a site's leader where its log ends. A leader that cannot commit does not reply. */
  record EndRequest(long requestId) implements Message {}

  /**
   * The reply to an {@link EndRequest}, as of its arrival. It is sent after a later commit.
   *
   * @param end covers every mutation that the sender's site had ordered or imported
   */
  record EndReply(
      long requestId, int site, long wallMillis, SequenceVector end, Membership membership)
      implements Message {}

  /**
   * M9: passes an operator's change of {@code prefix} to the master of its insert record.
   *
   * @param recordVersion the version of that record at the sender. A request for another version is
   *     ignored, so a delayed one cannot undo a later change
   */
  record PrefixRequest(KeyPrefix prefix, int homeSite, long recordVersion) implements Message {}

  /**
   * C9: the leader of {@code epoch} asks for the digest of a record. Its standby first applies the
   * pushed entries up to {@code appliedPosition}.
   */
  record DigestRequest(long epoch, long appliedPosition, Key key) implements Message {}

  /** The reply to a {@link DigestRequest}, from a replica that has an intact record. */
  record DigestReply(Key key, RecordDigest digest) implements Message {}

  /** C11: asks any replica for the digests of its next records that {@code base} does not cover. */
  record AuditRequest(long requestId, SequenceVector base, ScanPosition from) implements Message {}

  /** The reply to an {@link AuditRequest}; {@code next} is null at the end of the partition. */
  record AuditPage(long requestId, @Nullable ScanPosition next, List<DigestReply> digests)
      implements Message {}

  /** Leader to standby: a sample of its cache hits. It only affects what the standby caches. */
  record HotKeys(List<Key> keys) implements Message {}

  /** Asks any replica for its record of {@code key}, which is damaged or disputed at the sender. */
  record RepairRequest(Key key) implements Message {}

  /** The reply to a {@link RepairRequest}, from a replica that has an intact record. */
  record RepairReply(Key key, byte[] record) implements Message {}

  /**
   * L2: rows of a bulk load, from a leader. Their receiver checks them as it stores them.
   *
   * @param isForSite true if the receiver is to pass them to its standbys, and answer for those too
   */
  record LoadRequest(long requestId, boolean isForSite, LoadBatch batch) implements Message {}

  record LoadReply(long requestId, LoadResult result) implements Message {}

  /** The reply to a {@link CopyRequest}; {@code next} is null at the end of its range. */
  record CopyPage(
      long receiverStartId,
      long pageId,
      FilePosition filePosition,
      @Nullable ScanPosition next,
      byte[] copies)
      implements Message {}
}
