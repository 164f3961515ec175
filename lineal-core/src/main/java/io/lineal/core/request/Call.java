package io.lineal.core.request;

import io.lineal.core.message.Message.ForwardReply;
import io.lineal.core.request.CallProgress.Confirmation;
import io.lineal.core.request.CallProgress.LocalCommit;
import io.lineal.core.request.CallProgress.LocalRejection;
import io.lineal.core.request.CallProgress.RemoteCommit;
import io.lineal.core.spi.Responder;
import io.lineal.core.spi.SlowRequest;
import io.lineal.core.spi.WaitCause;
import io.lineal.protocol.Key;
import io.lineal.protocol.Request;
import io.lineal.protocol.WriteRequest;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A request that a leader could not answer at once, with what is known about it so far. */
final class Call extends IntrusiveList.Node<Call> {
  static final int NO_SITE = SlowRequest.NO_SITE;

  /** The objects of a call, its responders and its entries in collections. */
  static final int OVERHEAD_BYTES = 512;

  final Request request;
  final Responder responder;

  /** The site of the client. If it is another site, this call is a forwarded request. */
  final int clientSite;

  /** M7: for a forwarded request, the version that the client's site had when it sent it. */
  long clientVersion;

  /** M8: true once the request has been sent to a site that no longer masters its record. */
  boolean redirected;

  /** E1: true for the master's own delete of an expired record. */
  boolean deletesExpired;

  /** C9: true once {@link RecordChecker} has admitted this write. */
  boolean isRecordChecked;

  /** C9: true if a majority has verified the disputed record, so this write repairs the others. */
  boolean repairsReplicas;

  /** E1: true for a delete of an expired record that no request waits for. */
  boolean isDeferrable;

  /** True once the write has been counted towards the limit of a hot key. */
  boolean hasUsedKeyRate;

  /** Only {@link PendingCalls} changes it. */
  CallState state = CallState.POLLING;

  /** Set while {@link CallSchedule} keeps the call from the ticks before {@link #wakeNanos}. */
  @Nullable IntrusiveList<Call> parkedList;

  long wakeNanos;

  /** Set while {@link CallBudget} counts the call's memory. */
  CallBudget.@Nullable Account account;

  /** O6: true if {@link #account} also counts the call for its key. */
  boolean chargedToKey;

  /** True while the call is listed among the waiters for its key. */
  boolean watchingKey;

  /** T3: the attempts of this write, ordered here or forwarded, that may commit or have. */
  int unresolvedAttempts;

  /**
   * The highest version that another site is known to have. {@code routeSite} is the master that
   * this version names (M3).
   */
  long routeVersion = Long.MIN_VALUE;

  int routeSite = NO_SITE;

  /** Set while the call has been forwarded, or could be again. */
  @Nullable Forwarding forwarding;

  /** O7: set from {@link #forwardNanos} on, when the call was admitted for its first attempt. */
  ForwardWindows.@Nullable Window forwardWindow;

  long forwardNanos;
  long forwardCount;

  /** R7: the site to which this read has been sent in a batch, if any. */
  int batchSite = NO_SITE;

  /** True for a call that no client waits for. */
  boolean isInternal;

  /** Null until the call first waits. Only {@link CallTimer} uses this and the next three. */
  @Nullable WaitCause waitCause;

  long startNanos;
  long waitStartNanos;
  @Nullable Map<WaitCause, Long> waitNanos;

  private CallProgress progress = Confirmation.NONE;
  private long confirmedVersion;

  /** The last attempt to forward a call. */
  static final class Forwarding {
    final long requestId;
    int site = NO_SITE;
    long epoch;
    long routeVersion;
    long retryNanos;
    boolean inFlight;
    boolean needsCopy;

    /** O7: the result of {@link ForwardWindows#recordAttempt}. */
    long number;

    int attemptCount;

    /** This site's version of the record when the attempt was sent. */
    long localVersion;

    /** R6: the first answer that named a version which this site did not have. */
    @Nullable ForwardReply heldReply;

    Forwarding(long requestId) {
      this.requestId = requestId;
    }
  }

  Call(Request request, Responder responder, int clientSite) {
    this.request = request;
    this.responder = responder;
    this.clientSite = clientSite;
  }

  Key getKey() {
    return request.key();
  }

  Object getClient() {
    return responder.getClient();
  }

  int getMemoryBytes() {
    return OVERHEAD_BYTES
        + getKey().getBytes().length
        + (request instanceof WriteRequest write ? write.fields().length : 0);
  }

  CallProgress getProgress() {
    return progress;
  }

  /** Returns true if the write is known to have committed, here or at another master. */
  boolean isCommitted() {
    return progress instanceof RemoteCommit || progress instanceof LocalCommit;
  }

  void confirmByOwnQueue() {
    if (progress == Confirmation.NONE) {
      progress = Confirmation.BY_OWN_QUEUE;
    }
  }

  void confirmByRemoteMaster(long version) {
    progress = Confirmation.BY_REMOTE_MASTER;
    confirmedVersion = version;
  }

  void validateByBatch(CallProgress.BatchValidation validation) {
    progress = validation;
  }

  /** Returns true if a remote master has confirmed only an older version than {@code version}. */
  boolean isConfirmedBelow(long version) {
    return confirmedVersion < version;
  }

  /** Makes a {@code LATEST} read ask its master again. */
  void revokeConfirmation() {
    progress = Confirmation.NONE;
    if (forwarding != null) {
      forwarding.heldReply = null;
    }
  }

  void setRemoteCommit(RemoteCommit commit) {
    if (!(progress instanceof LocalCommit)) {
      progress = commit;
    }
  }

  void setLocalRejection(LocalRejection rejection) {
    progress = rejection;
  }

  void setLocalCommit(LocalCommit commit) {
    progress = commit;
  }
}
