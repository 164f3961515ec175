package io.lineal.core.role;

import io.lineal.core.health.ReplicaHealth;
import io.lineal.core.health.RunClock;
import io.lineal.core.log.CommitLog;
import io.lineal.core.log.Standbys;
import io.lineal.core.partition.ReplicaView;
import java.time.Duration;

/**
 * H4: keeps the log of an idle leader growing while a standby is silent. If only the link between
 * them is cut, that standby then sees in the queue that its leader is alive.
 */
final class TailHeartbeat {
  private static final long MIN_SILENCE_NANOS = 2 * RunClock.TICK_NANOS;

  // Ends the empty entries for a dead standby. They do not count towards the log's size limit, so
  // nothing else bounds them.
  private static final long MAX_SILENCE_NANOS = Duration.ofMinutes(10).toNanos();
  private static final long REQUEST_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  private final ReplicaView replica;
  private final ReplicaHealth health;
  private final CommitLog commitLog;
  private final Standbys standbys;
  private long position;
  private long requestCount;
  private long requestNanos;

  TailHeartbeat(ReplicaView replica, ReplicaHealth health, CommitLog commitLog, Standbys standbys) {
    this.replica = replica;
    this.health = health;
    this.commitLog = commitLog;
    this.standbys = standbys;
    this.requestCount = replica.runtime().metrics().requests;
    this.requestNanos = health.getClock().getNanos() - REQUEST_TIMEOUT_NANOS;
  }

  /** Runs once per tick while the leader serves. */
  void tick() {
    if (requestCount != replica.runtime().metrics().requests) {
      requestCount = replica.runtime().metrics().requests;
      requestNanos = health.getClock().getNanos();
    }
    boolean isIdle = position == replica.state().getPosition() && commitLog.isIdle();
    position = replica.state().getPosition();
    if (isIdle
        && standbys.isAnySilent(MIN_SILENCE_NANOS, MAX_SILENCE_NANOS)
        && !health.isImpaired()
        && (isReached() || replica.runtime().transport().shouldKeepLeadership())) {
      commitLog.addBarrier(() -> {});
    }
  }

  /**
   * Returns true if a client or another site reaches this leader. Otherwise it appends nothing, so
   * that its standby replaces it, unless its side of a cut is to lead.
   */
  private boolean isReached() {
    return health.getSiteContacts().getReachedSites() != 0
        || health.getClock().getNanosSince(requestNanos) < REQUEST_TIMEOUT_NANOS;
  }
}
