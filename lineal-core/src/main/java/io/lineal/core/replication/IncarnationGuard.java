package io.lineal.core.replication;

import io.lineal.core.format.Member;
import io.lineal.core.format.Membership;
import io.lineal.core.format.SiteSet;
import io.lineal.core.health.RunClock;
import io.lineal.core.message.Message;
import io.lineal.core.partition.RecentWrites;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import java.time.Duration;

/**
 * F10: keeps a replica from answering once another site knows of a later incarnation of its site.
 * Other sites send their statuses to the new nodes' addresses, so a replica that hears none asks.
 */
public final class IncarnationGuard {
  /** Bounds what a restart costs a site that reaches no other. It covers a cold TLS connection. */
  private static final long ANSWER_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long QUERY_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

  /** Longer than the interval of the statuses that a standby receives. */
  private static final long SILENCE_NANOS = Duration.ofMillis(800).toNanos();

  /** No rebuild ends sooner than this after a site's last contact. */
  private static final long MIN_REBUILD_NANOS =
      Duration.ofMillis(RecentWrites.RETENTION_MILLIS).toNanos();

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final RunClock clock;
  private int reportedIncarnation;
  private int removedIncarnation = -1;
  private boolean awaitingAnswer;
  private long pauseCount;
  private long waitStartNanos;
  private long nextQueryNanos;
  private long pauseDeadlineNanos;

  public IncarnationGuard(ReplicaView replica, RunClock clock) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.clock = clock;
    this.pauseDeadlineNanos = runtime.getDeadlineClockNanos() + MIN_REBUILD_NANOS;
    startWait();
  }

  /** Returns false while the replica's site is, or may just have been, replaced. */
  public boolean mayAnswer() {
    // Test the deadline here too, because after a pause a request can run before tick.
    return !awaitingAnswer
        && runtime.scheduler().getInputNanos() - pauseDeadlineNanos < 0
        && !isReplaced();
  }

  /** Returns the highest incarnation of this replica's site that another site has committed. */
  public int getReportedIncarnation() {
    return reportedIncarnation;
  }

  /** Returns why {@link #mayAnswer} is false, or an empty string. */
  public String describeProblem() {
    if (isRemoved()) {
      return "another site knows that this site was removed";
    }
    if (isReplaced()) {
      return "another site knows of a later rebuild or takeover of this site";
    }
    return awaitingAnswer ? "asking the other sites whether this site was rebuilt" : "";
  }

  public void tick() {
    // Read the clock once, or a pause between two readings would go unnoticed.
    long nowNanos = runtime.getDeadlineClockNanos();
    if (nowNanos - pauseDeadlineNanos >= 0) {
      pauseCount++;
      startWait();
    }
    pauseDeadlineNanos = nowNanos + MIN_REBUILD_NANOS;
    if (clock.getNanosSince(waitStartNanos) >= ANSWER_TIMEOUT_NANOS) {
      awaitingAnswer = false;
    }
    if (clock.getNanosSince(nextQueryNanos) >= 0 && !isReplaced()) {
      nextQueryNanos = clock.getNanos() + QUERY_INTERVAL_NANOS;
      for (int site : getPossibleSites().toList()) {
        runtime.broadcast(site, new Message.MembershipRequest(pauseCount));
      }
    }
  }

  /**
   * Learns this site's incarnation from {@code status}. After a pause, that does not end the wait
   * for an answer, because the status may have waited in a socket since before a rebuild.
   */
  public void handleStatus(Message.SiteStatus status) {
    handleMembership(status.membership(), /* isCurrent= */ pauseCount == 0 || !awaitingAnswer);
  }

  public void handleReply(Message.MembershipReply reply) {
    handleMembership(reply.membership(), /* isCurrent= */ reply.pauseCount() == pauseCount);
  }

  private void handleMembership(Membership remote, boolean isCurrent) {
    if (!replica.state().getMembership().isSameCluster(remote)) {
      return;
    }
    Member view = remote.getMember(runtime.getSite());
    reportedIncarnation = Math.max(reportedIncarnation, view.incarnation());
    if (view.phase() == Member.Phase.REMOVED) {
      removedIncarnation = Math.max(removedIncarnation, view.incarnation());
    }
    if (isCurrent) {
      awaitingAnswer = false;
      nextQueryNanos = clock.getNanos() + SILENCE_NANOS;
    }
  }

  private void startWait() {
    awaitingAnswer = !getPossibleSites().isEmpty();
    waitStartNanos = clock.getNanos();
    nextQueryNanos = waitStartNanos;
  }

  private boolean isReplaced() {
    return reportedIncarnation > getOwnIncarnation() || isRemoved();
  }

  private boolean isRemoved() {
    return removedIncarnation >= getOwnIncarnation();
  }

  private int getOwnIncarnation() {
    return replica.state().getMembership().getMember(runtime.getSite()).incarnation();
  }

  private SiteSet getPossibleSites() {
    return runtime.getPossibleSites(replica.state().getMembership());
  }
}
