package io.lineal.core.role;

import io.lineal.core.health.RunClock;
import io.lineal.core.message.Impairment;
import io.lineal.core.message.Message.KeepAlive;
import io.lineal.core.partition.ReplicaRuntime;
import java.time.Duration;

/**
 * H4: decides when a standby takes its leader for failed. A process that has exited is replaced at
 * once. Silence alone is weighed against the signs that the leader is only slow, or cut off from
 * this standby (journal/health.md).
 */
final class LeaderDetector {
  /** Bounds how much a busy machine delays the replacement of a frozen leader. */
  private static final long MAX_STARVATION_ALLOWANCE_NANOS = Duration.ofMillis(1200).toNanos();

  /** The further wait for a replica whose process is known to run, but whose thread is silent. */
  private static final long LIVE_PROCESS_ALLOWANCE_NANOS = Duration.ofMillis(1200).toNanos();

  /** A node that was cut from everything may reach its queue this much sooner than its leader. */
  private static final long RECONNECTION_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long TAIL_PROBE_DELAY_NANOS = 2 * RunClock.TICK_NANOS;
  private static final long UNKNOWN_TAIL = Long.MIN_VALUE;
  private static final int NO_NODE = -1;

  private final RoleContext context;
  private final ReplicaRuntime runtime;
  private final RunClock clock;
  private final long timeoutNanos;

  /**
   * When the leader was last heard, on the run clock. A value in the future extends the timeout.
   */
  private long contactNanos;

  /** When the queue first answered a tail probe during the current silence. */
  private long firstTailNanos;

  private long queueLossNanos;
  private long tailGrowthNanos;
  private long tail = UNKNOWN_TAIL;
  private long leaderStarvationNanos;

  /** On the monotonic clock: the leader's last message, and the last heartbeat that repeats it. */
  private long messageNanos;

  private long renewalNanos;

  private int watchedNode = NO_NODE;
  private boolean exited;
  private boolean tailGrew;

  /** Creates a detector that waits {@code extraDelayNanos} longer for its first leader. */
  LeaderDetector(RoleContext context, long extraDelayNanos) {
    this.context = context;
    this.runtime = context.partition().runtime();
    this.clock = context.health().getClock();
    this.timeoutNanos = runtime.settings().suspicionTimeout().toNanos();
    this.contactNanos = clock.getNanos() + extraDelayNanos;
  }

  void handleLeader(int node) {
    watchedNode = node;
    messageNanos = runtime.getNanos();
    renewalNanos = messageNanos;
    restartTimeout();
  }

  /** H6: counts a new heartbeat of the leader's shard like a message of the leader. */
  void renewContact() {
    if (watchedNode == NO_NODE || exited) {
      return;
    }
    long latestNanos = runtime.ticks().renewContact(watchedNode, messageNanos, renewalNanos);
    if (latestNanos != renewalNanos && contactNanos <= clock.getNanos()) {
      renewalNanos = latestNanos;
      restartTimeout();
    }
  }

  /** Returns true from when the silence of the leader must be examined in every period. */
  boolean isLeaderLate() {
    return getSilenceNanos() >= TAIL_PROBE_DELAY_NANOS;
  }

  void handleKeepAlive(int node, KeepAlive keepAlive) {
    leaderStarvationNanos = keepAlive.starvationNanos();
    handleLeader(node);
  }

  /**
   * Extends the timeout for {@code node}, which is about to lead. It sends nothing while it first
   * runs a leader's code, which is slow in a cold JVM.
   */
  void handleCandidate(int node) {
    long previousNanos = contactNanos;
    handleLeader(node);
    contactNanos = Math.max(previousNanos, clock.getNanos() + LIVE_PROCESS_ALLOWANCE_NANOS);
  }

  void handleExit(int node) {
    if (node == watchedNode && !exited) {
      exited = true;
      contactNanos = Math.min(contactNanos, clock.getNanos() - timeoutNanos);
    }
  }

  void restartTimeout() {
    contactNanos = clock.getNanos();
    tail = UNKNOWN_TAIL;
    tailGrew = false;
    exited = false;
  }

  /** Runs once per tick. */
  void probeTail() {
    if (!context.log().isMajorityReachable()) {
      queueLossNanos = clock.getNanos();
    }
    if (!exited && isLeaderLate()) {
      long probedContactNanos = contactNanos;
      context.log().probeTail(latest -> handleTail(probedContactNanos, latest));
    }
  }

  private void handleTail(long probedContactNanos, long latest) {
    if (probedContactNanos == contactNanos && latest > tail) {
      tailGrew = tail != UNKNOWN_TAIL;
      tailGrowthNanos = clock.getNanos();
      firstTailNanos = tailGrew ? firstTailNanos : tailGrowthNanos;
      tail = latest;
    }
  }

  /** Returns true if the leader has been heard within the suspicion timeout. */
  boolean isLeaderHeard() {
    return getSilenceNanos() < timeoutNanos;
  }

  /** Returns true if only its appends show that a leader exists. */
  boolean isCutFromLeader() {
    return tailGrew && getSilenceNanos() >= timeoutNanos + LIVE_PROCESS_ALLOWANCE_NANOS;
  }

  /** Returns true if this standby should fence, given that it defers for {@code delayNanos}. */
  boolean isLeaderSuspected(long delayNanos) {
    long silenceNanos = getSilenceNanos() - delayNanos;
    if (exited) {
      return silenceNanos >= timeoutNanos;
    }
    long starvationNanos = Math.max(clock.getStarvationNanos(), leaderStarvationNanos);
    long limitNanos = timeoutNanos + Math.min(starvationNanos, MAX_STARVATION_ALLOWANCE_NANOS);
    boolean isProcessRunning =
        runtime.transport().getLeaderSilenceNanos() < limitNanos
            && silenceNanos < timeoutNanos + LIVE_PROCESS_ALLOWANCE_NANOS;
    boolean isAppending =
        tailGrew
            && clock.getNanosSince(tailGrowthNanos) < limitNanos
            && !isLeaderIsolated()
            && !isOnLeadingSide();
    return silenceNanos >= limitNanos
        && !isProcessRunning
        && !isAppending
        && (watchedNode == NO_NODE || hasWatchedTail(limitNanos));
  }

  /**
   * Returns true once the queue has been observed for long enough to show that the log does not
   * grow. A standby that hears neither its leader nor the queue may itself be the one that is cut
   * off.
   */
  private boolean hasWatchedTail(long limitNanos) {
    return clock.getNanosSince(queueLossNanos) >= limitNanos
        && (tail == UNKNOWN_TAIL
            ? getSilenceNanos() >= limitNanos + LIVE_PROCESS_ALLOWANCE_NANOS
            : clock.getNanosSince(firstTailNanos) >= timeoutNanos / 2);
  }

  /** Returns true if this standby reaches other sites, and none of those hears the leader. */
  private boolean isLeaderIsolated() {
    return context.health().getSiteContacts().getStableSites() != 0
        && context.statusInbox().isSiteUnheard();
  }

  /** H5: returns true if this standby is fit to lead, and its side of a cut is to. */
  private boolean isOnLeadingSide() {
    Impairment impairment = context.health().getImpairment();
    return runtime.transport().shouldReplaceLeader()
        && context.eligibility().isPromotable()
        && (impairment == Impairment.NONE || impairment == Impairment.LEADER_UNREACHABLE)
        && !context.health().getSiteContacts().isCutFromAllSites()
        && clock.getNanosSince(queueLossNanos) >= RECONNECTION_NANOS;
  }

  private long getSilenceNanos() {
    return clock.getNanosSince(contactNanos);
  }
}
