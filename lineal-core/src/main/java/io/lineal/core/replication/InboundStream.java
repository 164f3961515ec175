package io.lineal.core.replication;

import io.lineal.core.format.Change;
import io.lineal.core.format.ChangeReader;
import io.lineal.core.format.ChangeRun;
import io.lineal.core.format.Member;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.log.CommitLog;
import io.lineal.core.log.MembershipView;
import io.lineal.core.message.Message.StreamBatch;
import io.lineal.core.partition.ReplicaRuntime;
import java.time.Duration;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** A leader's subscription to one origin's mutations, at the origin or at a relay. */
final class InboundStream {
  private static final long MIN_STALL_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_STALL_TIMEOUT_NANOS = Duration.ofSeconds(8).toNanos();

  private static final int STALL_TIMEOUT_FACTOR = 4;

  private final ReplicaRuntime runtime;
  private final CommitLog commitLog;
  private final MembershipView membership;
  private final RemoteSite origin;
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private final LiveTrafficQuota liveQuota;
  private RemoteSite source;
  private long subscriptionId = 1;
  private long receivedSequence;
  private long activityNanos;
  private long stallTimeoutNanos = MIN_STALL_TIMEOUT_NANOS;
  private boolean unavailable;
  private long lastAvailableSequence;
  private boolean behind;

  /** A received run, and the part of it that has not been appended. */
  private record Batch(ChangeRun run, ChangeReader remainder) {}

  InboundStream(
      ReplicaRuntime runtime, CommitLog commitLog, MembershipView membership, RemoteSite origin) {
    this.runtime = runtime;
    this.commitLog = commitLog;
    this.membership = membership;
    this.origin = origin;
    this.liveQuota = new LiveTrafficQuota(runtime);
    this.source = origin;
    this.receivedSequence = getAppendedSequence();
    this.activityNanos = runtime.getNanos();
  }

  RemoteSite getOrigin() {
    return origin;
  }

  RemoteSite getSource() {
    return source;
  }

  long getSubscriptionId() {
    return subscriptionId;
  }

  long getAppendedSequence() {
    return commitLog.getAppended().get(origin.getSite());
  }

  long getReceivedSequence() {
    return Math.max(receivedSequence, getAppendedSequence());
  }

  /** S1: returns true if the source covers the next mutation but no longer holds it. */
  boolean isUnavailable() {
    return unavailable;
  }

  /** Returns true if a mutation that the origin had announced was not imported within a tick. */
  boolean isBehind() {
    return behind;
  }

  /** Runs once per tick. */
  void sampleBacklog() {
    behind = getAppendedSequence() < liveQuota.getOriginSequence();
    if (behind) {
      liveQuota.update(getAppendedSequence(), origin.getLastSequence());
    } else {
      liveQuota.reset(getAppendedSequence(), origin.getLastSequence());
    }
  }

  /** Returns true if mutations have arrived that {@link #importLiveMutations} may leave. */
  boolean hasBacklog() {
    return behind && !batches.isEmpty();
  }

  /** Returns the next mutation if it is waiting for its {@code after} (X3), else null. */
  @Nullable Change findBlockedMutation() {
    Change next = batches.isEmpty() ? null : batches.getFirst().remainder().peek();
    return next == null
            || commitLog.getAppended().covers(next.getAfterOrigin(), next.getAfterSequence())
        ? null
        : next;
  }

  /** Discards the received batches, and subscribes anew from the appended sequence. */
  void reset() {
    batches.clear();
    receivedSequence = getAppendedSequence();
    restart(source);
  }

  /** X9: subscribes anew, from the received sequence. */
  void restart(RemoteSite newSource) {
    source = newSource;
    subscriptionId++;
    runtime.ticks().requestTick();
    receivedSequence = getReceivedSequence();
    activityNanos = runtime.getNanos();
    unavailable = false;
  }

  /**
   * Restarts the subscription if the source has more and nothing arrives, as after a lost batch.
   */
  void restartIfStalled() {
    if (unavailable && getAppendedSequence() > lastAvailableSequence) {
      restart(source); // Delayed batches of an earlier source have passed the trimmed mutation.
      return;
    }
    // The timeout runs during a cut, so the restart follows the heal at once. No later batch would
    // reveal the gap, because the lost ones fill the source's congestion window.
    if (!source.isReachable()) {
      return;
    }
    if (unavailable || !batches.isEmpty() || !mayHaveMore()) {
      activityNanos = runtime.getNanos();
    } else if (runtime.hasReached(activityNanos + stallTimeoutNanos)) {
      stallTimeoutNanos = Math.min(2 * stallTimeoutNanos, MAX_STALL_TIMEOUT_NANOS);
      restart(source);
    }
  }

  /**
   * Returns true if {@code source} may have mutations that have not arrived. A site in the phase
   * {@code EXPORTING} always may, because its log can hold more than its cursor covers (F8).
   */
  private boolean mayHaveMore() {
    return source.hasApplied(origin.getSite(), receivedSequence + 1)
        || source.getMember().phase() == Member.Phase.EXPORTING;
  }

  /** F8: returns true if the origin has a new incarnation, whose base this site has not reached. */
  boolean isSealed() {
    return membership.getPending().isRetired(origin.getSite(), getAppendedSequence());
  }

  void handleBatch(StreamBatch batch) {
    long waitNanos = runtime.getNanos() - activityNanos;
    activityNanos = runtime.getNanos();
    // X9: a delayed batch of an earlier subscription is as good as its repetition.
    boolean isCurrent = batch.subscriptionId() == subscriptionId;
    ChangeReader mutations = batch.mutations().readChanges();
    if (!mutations.hasNext()) {
      if (isCurrent) {
        unavailable = true;
        lastAvailableSequence = batch.lastSequence();
      }
    } else if (mutations.peek().getSequence() > receivedSequence + 1) {
      if (isCurrent) {
        restart(source);
      }
    } else if (batch.lastSequence() > receivedSequence) {
      batches.add(new Batch(batch.mutations(), mutations));
      receivedSequence = batch.lastSequence();
      // Adapt the timeout to the gaps between batches. On a slow link, large records arrive seconds
      // apart, and a restart would discard the one in flight (O4).
      stallTimeoutNanos =
          Math.clamp(
              STALL_TIMEOUT_FACTOR * waitNanos, MIN_STALL_TIMEOUT_NANOS, MAX_STALL_TIMEOUT_NANOS);
    }
  }

  /** X7: like {@link #importMutations}, but a stream that is behind takes only its live quota. */
  boolean importLiveMutations(int maxBytes) {
    return importMutations(maxBytes, behind ? liveQuota.getLastLiveSequence() : Long.MAX_VALUE);
  }

  /**
   * X2: appends about {@code maxBytes} of mutations at most, and returns true if there were any.
   */
  boolean importMutations(int maxBytes) {
    return importMutations(maxBytes, Long.MAX_VALUE);
  }

  private boolean importMutations(int maxBytes, long lastSequence) {
    if (isSealed()) {
      return false;
    }
    int importedBytes = 0;
    while (importedBytes < maxBytes && !batches.isEmpty() && getAppendedSequence() < lastSequence) {
      ChangeReader mutations = batches.getFirst().remainder();
      ChangeRun run = batches.getFirst().run();
      // A run that is appended whole keeps its packed encoding.
      if (mutations.peek().offset() == 0 && isReadyForAll(run, maxBytes, lastSequence)) {
        if (importedBytes > 0 && importedBytes + run.changes().length > maxBytes) {
          break; // The next turn takes it whole.
        }
        commitLog.addImports(run);
        importedBytes += run.changes().length;
        batches.removeFirst();
        continue;
      }
      Change mutation = mutations.peek();
      if (commitLog.getAppended().isReadyFor(mutation)) {
        commitLog.addImport(mutation);
        importedBytes += mutation.getLength();
      } else if (mutation.getSequence() > getAppendedSequence()) {
        break;
      }
      mutations.next();
      if (!mutations.hasNext()) {
        batches.removeFirst();
      }
    }
    return importedBytes > 0;
  }

  /**
   * X2: returns true if the mutations of {@code run} can all be appended, in their order, and all
   * start within {@code maxBytes}.
   */
  private boolean isReadyForAll(ChangeRun run, int maxBytes, long lastSequence) {
    SequenceVector appended = commitLog.getAppended().copy();
    for (ChangeReader mutations = run.readChanges(); mutations.hasNext(); ) {
      Change mutation = mutations.next();
      if (!appended.isReadyFor(mutation)
          || mutation.offset() >= maxBytes
          || mutation.getSequence() > lastSequence) {
        return false;
      }
      appended.set(mutation.getOrigin(), mutation.getSequence());
    }
    return true;
  }
}
