package io.lineal.core.replication;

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
import io.lineal.core.spi.PartitionLog;
import io.lineal.core.spi.Transport;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.FormatLevel;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Another site's subscription to one origin. Mutations come from memory or, for this site's own,
 * from the queue. A relay (X4) has only its memory.
 */
final class OutboundStream {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutboundStream.class);

  private static final int BATCH_BYTES =
      Transport.CATCH_UP_MESSAGE_BYTES / 2; // Its buffer doubles.
  private static final long MAX_ACKNOWLEDGEMENT_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  private final ReplicaRuntime runtime;
  private final PartitionState state;
  private final LogReplay replay;
  private final Runnable onReadFailure;
  private final RemoteSite subscriber;
  private final int origin;
  private final long subscriberEpoch;
  private final long subscriptionId;

  /** O1: the batches that the subscriber has not appended, and so may hold in memory. */
  private final SendWindow window;

  /** O4: the batches that have not arrived. The subscriber's congestion window limits them. */
  private final SendWindow inFlight = new SendWindow(Long.MAX_VALUE);

  private final SendPacer pacer;
  private final LiveTrafficQuota liveQuota;

  /** The rest of a run that was too large for one batch. */
  private ChangeReader remainder = new ChangeReader(Bytes.EMPTY, 0);

  private long nextSequence;
  private long acknowledgedSequence;
  private long progressNanos;
  private boolean backlogged;
  private boolean readingLog;
  private boolean closed;

  OutboundStream(
      ReplicaView replica,
      PartitionLog.Writer log,
      Runnable onReadFailure,
      RemoteSite subscriber,
      int origin) {
    this.runtime = replica.runtime();
    this.state = replica.state();
    this.replay = new LogReplay(replica, log, Transport.CATCH_UP_MESSAGE_BYTES);
    this.onReadFailure = onReadFailure;
    this.subscriber = subscriber;
    this.origin = origin;
    this.window =
        new SendWindow(
            runtime
                .settings()
                .memoryLimits()
                .getStreamBytes(runtime.getOtherSites(state.getMembership()).size() + 1));
    this.pacer = new SendPacer(runtime.scheduler(), this::sendMutations);
    this.liveQuota = new LiveTrafficQuota(runtime);
    this.subscriberEpoch = subscriber.getEpoch();
    this.subscriptionId = subscriber.getStatus().subscriptionIds().get(origin);
    this.acknowledgedSequence = subscriber.getStatus().appended().get(origin);
    this.nextSequence = acknowledgedSequence + 1;
    this.progressNanos = runtime.getNanos();
    liveQuota.reset(acknowledgedSequence, getLastSequence());
  }

  /** Returns true if the subscriber's last status still asks for this subscription. */
  boolean isCurrent() {
    return subscriberEpoch == subscriber.getEpoch()
        && subscriptionId == subscriber.getStatus().subscriptionIds().get(origin);
  }

  /** Returns true if a new mutation would not reach the subscriber's log promptly. */
  boolean isLagging() {
    return backlogged || runtime.hasReached(progressNanos + MAX_ACKNOWLEDGEMENT_DELAY_NANOS);
  }

  void close() {
    closed = true;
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
    while (!closed && !readingLog && hasUnsentMutations() && isWindowOpen() && pacer.isOpen()) {
      if (remainder.hasNext()) {
        pacer.add(sendFromRemainder());
        continue;
      }
      ChangeRun latest =
          origin == runtime.getSite() ? state.getHistory().findLatestOwnRun(nextSequence) : null;
      if (latest != null) {
        pacer.add(sendRun(nextSequence + latest.countChanges(), latest));
        continue;
      }
      ByteSink mutations = new ByteSink(0);
      long endSequence =
          state.getHistory().writeMutations(origin, nextSequence, BATCH_BYTES, mutations);
      if (endSequence > nextSequence) {
        pacer.add(sendRun(endSequence, ChangeRun.of(mutations.finish())));
      } else if (origin == runtime.getSite()) {
        startLogRead();
      } else {
        reportUnavailable();
      }
    }
    // A closed pacer alone is no backlog, since it delays a mutation by only one task.
    backlogged = hasUnsentMutations() && (pacer.isOpen() || !isWindowOpen());
  }

  private boolean isWindowOpen() {
    return window.isOpen()
        && subscriber.getStreamFlow().requestCapacity(inFlight.getUnacknowledgedBytes());
  }

  private boolean hasUnsentMutations() {
    return nextSequence <= getLastSequence();
  }

  private long getLastSequence() {
    // For this site, use required: the log has its mutations even if the replica has lost the
    // records, and its cursor is lower (F8).
    Progress progress = state.getProgress();
    return (origin == runtime.getSite() ? progress.required() : progress.cursor()).get(origin);
  }

  /** Sends the run or its first part, and returns the size of that. */
  private int sendRun(long endSequence, ChangeRun mutations) {
    if (mutations.getSentBytes().length <= subscriber.getStreamFlow().getMessageBytes()) {
      return sendBatch(endSequence, mutations);
    }
    remainder = mutations.readChanges();
    return sendFromRemainder();
  }

  private int sendFromRemainder() {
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
    return sendBatch(endSequence, ChangeRun.of(mutations.finish()));
  }

  /** Returns the unpacked size, which the subscriber holds in memory and has to apply. */
  private int sendBatch(long endSequence, ChangeRun mutations) {
    ChangeRun sent = state.getFormatLevel() == FormatLevel.CURRENT ? mutations.pack() : mutations;
    subscriber.send(
        new StreamBatch(origin, subscriberEpoch, subscriptionId, endSequence - 1, sent));
    int sentBytes = sent.getSentBytes().length;
    window.add(endSequence - 1, mutations.changes().length);
    subscriber.getStreamFlow().recordMessage(sentBytes, inFlight.getUnacknowledgedBytes());
    inFlight.add(endSequence - 1, sentBytes);
    nextSequence = endSequence;
    return mutations.changes().length;
  }

  /** Sends an empty batch, which tells the subscriber to take a copy (S1). */
  private void reportUnavailable() {
    subscriber.send(
        new StreamBatch(
            origin, subscriberEpoch, subscriptionId, nextSequence - 1, ChangeRun.EMPTY));
    closed = true;
  }

  /** X7: a replay from the queue is catch-up work, except for its live quota. */
  private void startLogRead() {
    readingLog = true;
    if (nextSequence <= liveQuota.getLastLiveSequence()) {
      readLog();
    } else {
      runtime.scheduler().executeInBackground(this::readLog);
    }
  }

  private void readLog() {
    if (!closed) {
      replay.readRun(nextSequence, this::sendLoggedMutations, this::handleReadFailure);
    }
  }

  private void sendLoggedMutations(LogReplay.@Nullable Run run) {
    readingLog = false;
    if (closed) {
      return;
    }
    if (run == null) {
      reportUnavailable();
    } else if (run.endSequence() > nextSequence) {
      sendRun(run.endSequence(), ChangeRun.of(run.mutations().finish()));
    }
    sendMutations();
  }

  /** The next status from the subscriber repeats the search, which notices any trimming. */
  private void handleReadFailure(Exception cause) {
    LOGGER.debug(
        "Replay for site {} failed at sequence {}", subscriber.getSite(), nextSequence, cause);
    readingLog = false;
    onReadFailure.run();
  }
}
