package io.lineal.core.replication;

import io.lineal.core.MemoryLimits;
import io.lineal.core.format.ByteSink;
import io.lineal.core.format.Change;
import io.lineal.core.format.ChangeReader;
import io.lineal.core.format.ChangeRun;
import io.lineal.core.format.Progress;
import io.lineal.core.log.LogReplay;
import io.lineal.core.log.SendPacer;
import io.lineal.core.log.SendWindow;
import io.lineal.core.message.Message.StreamBatch;
import io.lineal.core.partition.PartitionState;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.spi.Transport;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.FormatLevel;
import java.time.Duration;

/** Another site's subscription to one origin. Mutations come from memory, or else the queue. */
final class OutboundStream {
  static final int BATCH_BYTES = Transport.CATCH_UP_MESSAGE_BYTES / 2; // Its buffer doubles.

  private static final long MAX_ACKNOWLEDGEMENT_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final PartitionState state;
  private final ReplayBuffer replay;
  private final RemoteSite subscriber;
  private final int origin;
  private final long subscriberEpoch;
  private final long subscriptionId;

  /** O1: the batches that the subscriber has not appended, and so may hold in memory. */
  private final SendWindow window;

  /** O4: the batches that have not arrived. The subscriber's congestion window limits them. */
  private final SendWindow inFlight = new SendWindow(Long.MAX_VALUE);

  private final SendPacer pacer;
  private final SendPacer replayPacer;
  private final LiveTrafficQuota liveQuota;

  /** The rest of a run that was too large for one batch. */
  private ChangeReader remainder = new ChangeReader(Bytes.EMPTY, 0);

  private long nextSequence;
  private long acknowledgedSequence;
  private long progressNanos;
  private boolean backlogged;
  private boolean closed;

  OutboundStream(ReplicaView replica, ReplayBuffer replay, RemoteSite subscriber, int origin) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.state = replica.state();
    this.replay = replay;
    this.subscriber = subscriber;
    this.origin = origin;
    long creditBytes = getCreditBytes(replica);
    this.window =
        SendWindow.createPooled(
            runtime, subscriber.getLeaderNode(), creditBytes, MemoryLimits.MAX_STREAM_BYTES);
    this.pacer = new SendPacer(runtime.scheduler(), this::sendMutations);
    this.replayPacer = SendPacer.forCatchUp(runtime.scheduler(), this::sendMutations);
    this.liveQuota = new LiveTrafficQuota(runtime);
    this.subscriberEpoch = subscriber.getEpoch();
    this.subscriptionId = subscriber.getStatus().subscriptionIds().get(origin);
    this.acknowledgedSequence = subscriber.getStatus().appended().get(origin);
    long receivedSequence = subscriber.getStatus().received().get(origin);
    if (receivedSequence > acknowledgedSequence) {
      // X9: the subscriber still holds batches of an earlier subscription, of an unknown size.
      window.add(receivedSequence, (int) creditBytes);
    }
    this.nextSequence = Math.max(acknowledgedSequence, receivedSequence) + 1;
    this.progressNanos = runtime.getNanos();
    liveQuota.reset(nextSequence - 1, getLastSequence());
  }

  /** O1: returns the limit on the mutations that a subscriber has been sent and not appended. */
  static long getCreditBytes(ReplicaView replica) {
    int siteCount = replica.runtime().getOtherSites(replica.state().getMembership()).size() + 1;
    return replica.runtime().settings().memoryLimits().getStreamBytes(siteCount);
  }

  /** Returns true if the subscriber's last status still asks for this subscription. */
  boolean isCurrent() {
    return subscriberEpoch == subscriber.getEpoch()
        && subscriptionId == subscriber.getStatus().subscriptionIds().get(origin);
  }

  /** Returns true if a new mutation would not reach the subscriber's log promptly. */
  boolean isLagging() {
    return backlogged
        || runtime.hasReached(
            progressNanos + MAX_ACKNOWLEDGEMENT_DELAY_NANOS + subscriber.getStatusDelayNanos());
  }

  void close() {
    closed = true;
    window.close();
  }

  void acknowledge(long receivedSequence, long sequence) {
    inFlight.acknowledge(receivedSequence);
    if (sequence > acknowledgedSequence || sequence + 1 >= nextSequence) {
      progressNanos = runtime.getNanos();
    }
    acknowledgedSequence = sequence;
    window.acknowledge(sequence);
    liveQuota.update(nextSequence - 1, getLastSequence());
  }

  void sendMutations() {
    boolean hasSent = true;
    while (hasSent && !closed && hasUnsentMutations() && isWindowOpen() && pacer.isOpen()) {
      hasSent = sendNextBatch();
    }
    // A closed pacer alone is no backlog, since it delays a mutation by only one task.
    backlogged = hasUnsentMutations() && (pacer.isOpen() || !isWindowOpen());
    if (backlogged || subscriber.getStreamFlow().isHalfUsed(inFlight.getUnacknowledgedBytes())) {
      subscriber.awaitStatus();
    }
  }

  /** Returns false if the next mutation is not at hand yet, or at all. */
  private boolean sendNextBatch() {
    if (remainder.hasNext()) {
      sendFromRemainder();
      return true;
    }
    if (replay.seekSequence(nextSequence) && mayReplay()) {
      return sendFromReplay();
    }
    ChangeRun latest =
        origin == runtime.getSite() ? state.getHistory().findLatestOwnRun(nextSequence) : null;
    if (latest != null) {
      sendRun(nextSequence + latest.countChanges(), latest);
      return true;
    }
    ByteSink mutations = new ByteSink(0);
    long endSequence =
        state.getHistory().writeMutations(origin, nextSequence, BATCH_BYTES, mutations);
    if (endSequence > nextSequence) {
      sendRun(endSequence, ChangeRun.of(mutations.finish()));
      return true;
    }
    if (mayReplay() && !replay.isMissing(nextSequence)) {
      replay.requestRead();
    } else {
      reportUnavailable();
    }
    return false;
  }

  /**
   * X4: returns false if the log may have mutations of another origin that are not part of its
   * history: those beyond this replica's cursor, and those of a lost incarnation (K5).
   */
  private boolean mayReplay() {
    return origin == runtime.getSite()
        || (state.getProgress().isComplete()
            && !state.getMembership().isRetired(origin, nextSequence - 1));
  }

  /** X7: a replay from the queue is catch-up work, except for its live quota. */
  private boolean sendFromReplay() {
    boolean isLive = nextSequence <= liveQuota.getLastLiveSequence();
    if (!isLive && !replayPacer.isOpen()) {
      return false;
    }
    LogReplay.Run run = replay.takeRun();
    replay.requestRead();
    if (!isLive) {
      replayPacer.add(run.mutations().length);
    }
    sendRun(run.endSequence(), ChangeRun.of(run.mutations()));
    return true;
  }

  private boolean isWindowOpen() {
    return window.isOpen()
        && subscriber.getStreamFlow().requestCapacity(inFlight.getUnacknowledgedBytes());
  }

  private boolean hasUnsentMutations() {
    return nextSequence <= getLastSequence();
  }

  private long getLastSequence() {
    return getLastSequence(replica, origin);
  }

  /** Returns the last sequence of {@code origin} that {@code replica} can send. */
  static long getLastSequence(ReplicaView replica, int origin) {
    // For this site, use required: the log has its mutations even if the replica has lost the
    // records, and its cursor is lower (F8).
    Progress progress = replica.state().getProgress();
    return (origin == replica.runtime().getSite() ? progress.required() : progress.cursor())
        .get(origin);
  }

  /** Sends the run or its first part. */
  private void sendRun(long endSequence, ChangeRun mutations) {
    if (mutations.getSentBytes().length <= subscriber.getStreamFlow().getMessageBytes()) {
      sendBatch(endSequence, mutations);
    } else {
      remainder = mutations.readChanges();
      sendFromRemainder();
    }
  }

  private void sendFromRemainder() {
    int maxBytes = Math.min(subscriber.getStreamFlow().getMessageBytes(), BATCH_BYTES);
    ByteSink mutations = new ByteSink(maxBytes);
    long endSequence = nextSequence;
    while (remainder.hasNext() && mutations.size() < maxBytes) {
      Change mutation = remainder.next();
      if (mutation.getSequence() == endSequence) { // A run of the history may start earlier.
        mutation.write(mutations);
        endSequence++;
      }
    }
    sendBatch(endSequence, ChangeRun.of(mutations.finish()));
  }

  private void sendBatch(long endSequence, ChangeRun mutations) {
    ChangeRun sent = state.getFormatLevel() == FormatLevel.CURRENT ? mutations.pack() : mutations;
    subscriber.send(
        new StreamBatch(origin, subscriberEpoch, subscriptionId, endSequence - 1, sent));
    int sentBytes = sent.getSentBytes().length;
    window.add(endSequence - 1, mutations.changes().length);
    subscriber.getStreamFlow().recordMessage(sentBytes, inFlight.getUnacknowledgedBytes());
    inFlight.add(endSequence - 1, sentBytes);
    if (acknowledgedSequence + 1 >= nextSequence && subscriber.getStatusDelayNanos() > 0) {
      progressNanos = runtime.getNanos(); // H6: the steady subscriber had nothing to acknowledge.
    }
    nextSequence = endSequence;
    pacer.add(mutations.changes().length);
  }

  /** Sends an empty batch, which tells the subscriber to take a copy (S1). */
  private void reportUnavailable() {
    subscriber.send(
        new StreamBatch(
            origin, subscriberEpoch, subscriptionId, nextSequence - 1, ChangeRun.EMPTY));
    closed = true;
  }
}
