package io.lineal.core.request;

import io.lineal.core.format.Change;
import io.lineal.core.format.Membership;
import io.lineal.core.format.SiteSet;
import io.lineal.core.log.CommitLog;
import io.lineal.core.log.Leadership;
import io.lineal.core.message.Message.Forward;
import io.lineal.core.message.Message.ForwardReply;
import io.lineal.core.partition.PartitionState;
import io.lineal.core.partition.Records;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.RemoteSite;
import io.lineal.core.replication.Replication;
import io.lineal.core.request.CallProgress.RemoteCommit;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Limits;
import io.lineal.protocol.OverloadCause;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Request;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.time.Duration;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** M3: sends this site's calls to the master of their record, and acts on the replies. */
final class Forwarder {
  static final long REPLY_TIMEOUT_NANOS = Duration.ofMillis(700).toNanos();
  private static final long NO_LEADER_RETRY_NANOS = Duration.ofMillis(100).toNanos();

  // S6: how long the stream has to deliver a version before the master is asked for a copy.
  static final long STREAM_TIMEOUT_NANOS = Duration.ofMillis(100).toNanos();

  private final ReplicaRuntime runtime;
  private final PartitionState state;
  private final long epoch;
  private final CommitLog commitLog;
  private final Leadership leadership;
  private final Replication replication;
  private final PendingCalls calls;
  private final @Nullable ForwardWindows[] windowsBySite =
      new ForwardWindows[Limits.MAX_SITE_COUNT];

  Forwarder(
      ReplicaView replica,
      long epoch,
      CommitLog commitLog,
      Leadership leadership,
      Replication replication,
      PendingCalls calls) {
    this.runtime = replica.runtime();
    this.state = replica.state();
    this.epoch = epoch;
    this.commitLog = commitLog;
    this.leadership = leadership;
    this.replication = replication;
    this.calls = calls;
  }

  void tick() {
    for (ForwardWindows windows : windowsBySite) {
      if (windows != null) {
        windows.tick();
      }
    }
  }

  ForwardWindows getWindows(int site) {
    ForwardWindows windows = windowsBySite[site];
    if (windows == null) {
      windows = new ForwardWindows(runtime, replication, replication.getSite(site), calls);
      windowsBySite[site] = windows;
    }
    return windows;
  }

  /**
   * Returns true if the reply to the last attempt of {@code call} is still expected. No second
   * attempt is sent meanwhile, because a failure of one would leave the other's outcome unknown
   * (T3).
   */
  boolean isAwaitingReply(Call call) {
    Call.Forwarding last = call.forwarding;
    return last != null && last.inFlight && !isRetryDue(last);
  }

  /**
   * T3: returns true while a leader that has handed over may still refuse the last attempt of a
   * conditional write. Until then, a failure of the condition at this site would not be definite.
   */
  boolean isAwaitingRefusal(Call call) {
    Call.Forwarding last = call.forwarding;
    return last != null
        && call.unresolvedAttempts > 0
        && call.request instanceof WriteRequest write
        && write.condition() != WriteRequest.UNCONDITIONAL
        && last.inFlight
        && !runtime.hasReached(last.retryNanos);
  }

  boolean isAnyWriteAwaitingReply() {
    return calls.getForwarded().stream()
        .anyMatch(call -> call.request instanceof WriteRequest && isAwaitingReply(call));
  }

  private boolean isRetryDue(Call.Forwarding last) {
    return runtime.hasReached(last.retryNanos)
        || replication.getSite(last.site).getEpoch() != last.epoch;
  }

  /**
   * Forwards {@code call} unless it should wait. {@code header} is this site's copy of the record.
   */
  void forward(Call call, byte[] header) {
    long localVersion = RecordFormat.getVersion(header, 0);
    if (Records.getRouteVersion(header) >= call.routeVersion) {
      call.routeVersion = Records.getRouteVersion(header);
      call.routeSite = RecordFormat.getMasterSite(header, 0);
    }
    int masterSite = state.resolveMaster(call.routeSite);
    if (call.forwardWindow == null
        && masterSite != runtime.getSite()
        && !getWindows(masterSite).admitOrEnqueue(call, calls.getTimer().getNanos())) {
      return;
    }
    Call.Forwarding last = calls.getForwarding(call);
    if (masterSite == runtime.getSite()) {
      // The record has moved here, but the move is not applied yet (M2). A retry asks the site that
      // reported the move, which can attach a copy.
      calls.watchKey(call);
      if (isRetryDue(last)) {
        sendRequest(call, last, last.site, last.routeVersion, localVersion);
      }
    } else if (last.site == Call.NO_SITE || isRetryDue(last)) {
      sendRequest(call, last, masterSite, call.routeVersion, localVersion);
    }
  }

  private void sendRequest(
      Call call, Call.Forwarding attempt, int site, long routeVersion, long localVersion) {
    RemoteSite master = replication.getSite(site);
    if (!master.isReachable()
        || replication.getMembership().getPending().getMember(site).isRecovering()) {
      // Mastership never fails over to another site by itself (F6).
      calls.failUnreachable(call, SiteSet.EMPTY.with(site));
      return;
    }
    if (master.getEpoch() == 0) {
      return; // The site's first status routes the call again.
    }
    if (!leadership.getPhase().forwardsWrites() && call.request instanceof WriteRequest) {
      return; // The client retries the write when the epoch ends.
    }
    if (!leadership.hasRecentCommit()) {
      // Without a recent commit, this leader may have been replaced, and may have missed a takeover
      // of site. The barrier proves that it still leads (K2).
      calls.awaitBarrier(call);
      return;
    }
    ForwardWindows windows = getWindows(site);
    long nowNanos = runtime.getNanos();
    if (attempt.inFlight
        && attempt.site == site
        && attempt.epoch == master.getEpoch()
        && windows.isQueued(attempt.number, nowNanos)) {
      // The attempt is not lost, so another one would only lengthen the queue (O7).
      attempt.retryNanos = nowNanos + REPLY_TIMEOUT_NANOS;
      calls.awaitReply(call);
      return;
    }
    if (!master.hasCallCapacity(call.getMemoryBytes())) {
      if (call.unresolvedAttempts == 0) {
        calls.failOverloaded(call, OverloadCause.FORWARD_BUFFER);
      }
      return; // Otherwise an earlier attempt may still succeed, and the next tick tries again.
    }
    attempt.site = site;
    attempt.epoch = master.getEpoch();
    attempt.routeVersion = routeVersion;
    attempt.localVersion = localVersion;
    attempt.number = windows.recordAttempt();
    attempt.attemptCount++;
    attempt.retryNanos = nowNanos + REPLY_TIMEOUT_NANOS;
    attempt.inFlight = true;
    calls.awaitReply(call);
    long deadlineNanos = master.toRemoteNanos(call.request.deadlineNanos());
    Request request =
        switch (call.request) {
          case ReadRequest read ->
              new ReadRequest(
                  attempt.requestId, read.key(), deadlineNanos, read.level(), read.minVersion());
          case WriteRequest write -> {
            call.unresolvedAttempts++;
            yield write.withAttempt(attempt.requestId, deadlineNanos);
          }
        };
    runtime.metrics().forwards++;
    master.send(
        new Forward(
            runtime.getSite(),
            replication.getEpoch(),
            attempt.epoch,
            routeVersion,
            localVersion,
            attempt.needsCopy || replication.isBehind(site),
            call.clientSite,
            isRelay(call) ? call.clientVersion : localVersion,
            call.redirected,
            request));
  }

  void handleReply(ForwardReply reply) {
    Call call =
        reply.senderEpoch() == replication.getEpoch()
            ? calls.findForwarded(reply.requestId())
            : null;
    if (call == null) {
      return;
    }
    if (reply.copy().length > 0) {
      importCopy(new Change(reply.copy(), 0));
    }
    Call.Forwarding attempt = calls.getForwarding(call);
    long nowNanos = runtime.getNanos();
    if (attempt.site != Call.NO_SITE) {
      getWindows(attempt.site)
          .recordReply(attempt.attemptCount == 1 ? attempt.number : 0, nowNanos);
    }
    attempt.inFlight = false;
    attempt.retryNanos = nowNanos + NO_LEADER_RETRY_NANOS;
    if (call.request instanceof WriteRequest
        && reply.status() != Status.OK
        && reply.status() != Status.UNKNOWN) {
      call.unresolvedAttempts--;
    }
    switch (reply.status()) {
      case OK -> handleSuccess(call, attempt, reply);
      case NOT_LEADER -> handleRedirect(call, attempt, reply.record());
      case UNKNOWN -> {}
      default -> {
        if (!call.isCommitted()) {
          handleFailure(call, attempt, reply);
        }
      }
    }
    calls.route(call);
  }

  /**
   * Reports a failure only if no other attempt of the write can commit (T3). Attempts overlap when
   * the master hands over, so otherwise the call awaits the other reply for one more timeout.
   */
  private void handleFailure(Call call, Call.Forwarding attempt, ForwardReply reply) {
    if (PendingCalls.isDefinite(call, reply.status(), reply.record())) {
      answerOrHold(call, attempt, reply);
    } else {
      attempt.inFlight = true;
      attempt.retryNanos = runtime.getNanos() + REPLY_TIMEOUT_NANOS;
    }
  }

  /**
   * Answers {@code call} if this site has the version in {@code reply}, and otherwise holds the
   * reply until it has. A client so sees no version that the loss of the master site would take
   * back (R6).
   */
  private void answerOrHold(Call call, Call.Forwarding attempt, ForwardReply reply) {
    if (isRelay(call)
        || reply.record().length == 0
        || RecordFormat.getVersion(reply.record(), 0) <= attempt.localVersion) {
      answerCall(call, reply);
      return;
    }
    if (attempt.heldReply == null) {
      // Hold only the header: reply.copy() can be a whole record, for which the call's budget has
      // not been charged (O1).
      attempt.heldReply =
          new ForwardReply(
              epoch,
              reply.requestId(),
              reply.status(),
              reply.affectedCount(),
              Arrays.copyOf(reply.record(), RecordFormat.HEADER_BYTES),
              Bytes.EMPTY);
    }
    call.redirected = false; // A request for a copy must reach the master itself.
    awaitStream(attempt);
  }

  /**
   * Returns true if it has answered {@code call}, because {@code header} has the awaited version.
   */
  boolean tryReleaseHeldReply(Call call, byte[] header) {
    ForwardReply reply = call.forwarding == null ? null : call.forwarding.heldReply;
    if (reply == null) {
      return false;
    }
    if (RecordFormat.getVersion(header, 0) < RecordFormat.getVersion(reply.record(), 0)) {
      calls.watchKey(call);
      return false;
    }
    if (!PendingCalls.isDefinite(call, reply.status(), reply.record())) {
      return false; // A later attempt of the write may still commit.
    }
    answerCall(call, reply);
    return true;
  }

  /** Ends {@code call} with a failure or, for a {@code LATEST} read, with this site's record. */
  private void answerCall(Call call, ForwardReply reply) {
    // This site may still have a record that its master has purged (G7) or hidden (E6).
    if (reply.status() == Status.OK
        && !isRelay(call)
        && RecordFormat.getVersion(reply.record(), 0) > 0
        && !RecordFormat.isExpiredReply(reply.record())) {
      call.confirmByRemoteMaster(RecordFormat.getVersion(reply.record(), 0));
      calls.route(call);
    } else {
      calls.reply(
          call, reply.status(), reply.affectedCount(), reply.record(), reply.record().length);
    }
  }

  /**
   * Logs the record that a master has attached to its reply (S6). A record of a replaced
   * incarnation or a lost site is dropped, because only the rebuild or takeover decides which of
   * its writes survive (F8).
   */
  private void importCopy(Change copy) {
    Membership pending = replication.getMembership().getPending();
    if (leadership.isActive()
        && !pending.isRetired(copy.getOrigin(), copy.getSequence())
        && !pending.getMember(copy.getOrigin()).isDeclaredLost()
        && commitLog.tryAdmitRecordCopy(copy.getLength())) {
      commitLog.addCopy(copy);
    }
  }

  private void handleSuccess(Call call, Call.Forwarding attempt, ForwardReply reply) {
    byte[] record = reply.record();
    if (call.request instanceof ReadRequest read && read.level() == ReadLevel.LATEST) {
      answerOrHold(call, attempt, reply);
      return;
    }
    if (isRelay(call)) {
      calls.acknowledge(call, reply.affectedCount(), record);
      return;
    }
    call.redirected = false; // A request for a copy must reach the master itself.
    // R2, R3: the reply waits until this site has the version, so later reads here see it too.
    if (call.request instanceof WriteRequest) {
      call.setRemoteCommit(new RemoteCommit(record, reply.affectedCount()));
    }
    awaitStream(attempt);
  }

  private void handleRedirect(Call call, Call.Forwarding attempt, byte[] header) {
    if (header.length == 0) {
      return; // Not a redirect: that node no longer leads.
    }
    if (isRelay(call)) {
      calls.replyWithHeader(call, Status.NOT_LEADER, header);
      return;
    }
    call.redirected = true;
    if (Records.getRouteVersion(header) > call.routeVersion) {
      call.routeVersion = Records.getRouteVersion(header);
      call.routeSite = RecordFormat.getMasterSite(header, 0);
    }
    if (state.resolveMaster(call.routeSite) == runtime.getSite()) {
      awaitStream(attempt);
    } else {
      attempt.retryNanos = runtime.getNanos();
    }
  }

  /**
   * Returns true if this site only relays {@code call} (M8). Replies are then passed back
   * unchanged, for the client's site to act on.
   */
  private boolean isRelay(Call call) {
    return call.clientSite != runtime.getSite();
  }

  private void awaitStream(Call.Forwarding attempt) {
    attempt.retryNanos = runtime.getNanos() + STREAM_TIMEOUT_NANOS;
    attempt.needsCopy = true;
  }
}
