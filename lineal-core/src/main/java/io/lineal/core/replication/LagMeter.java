package io.lineal.core.replication;

import io.lineal.core.ReplicaStatus.SiteLag;
import io.lineal.core.catchup.CopyReceiver;
import io.lineal.core.partition.PartitionState;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Estimates, for operators, how far this replica is behind one origin. */
final class LagMeter {
  private static final long RATE_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  private final ReplicaRuntime runtime;
  private final PartitionState state;
  private final RemoteSite origin;
  private final List<RemoteSite> sites;
  private long sampledSequence;
  private long sampledMillis;
  private long coveredSampleMillis;
  private long rateStartNanos;
  private long rateStartLag;
  private long remainingMillis;

  LagMeter(ReplicaView replica, RemoteSite origin, List<RemoteSite> sites) {
    this.runtime = replica.runtime();
    this.state = replica.state();
    this.origin = origin;
    this.sites = sites;
    long commitMillis = state.getLastCommitTimeMillis(origin.getSite());
    // A new leader continues the lag of its predecessor, unless it has applied nothing yet.
    this.sampledMillis = commitMillis > 0 ? commitMillis : runtime.scheduler().getWallMillis();
    this.coveredSampleMillis = sampledMillis;
    this.rateStartNanos = runtime.getNanos();
  }

  void tick() {
    // An idle origin has no commit times, so also note when its announced cursor was last reached.
    if (origin.getEpoch() > 0 && getAppliedSequence() >= sampledSequence) {
      coveredSampleMillis = sampledMillis;
      sampledSequence = origin.getStatus().cursor().get(origin.getSite());
      sampledMillis =
          runtime.scheduler().getWallMillis()
              - TimeUnit.NANOSECONDS.toMillis(origin.getStatusAgeNanos());
    }
    long elapsedNanos = runtime.getNanos() - rateStartNanos;
    if (elapsedNanos >= RATE_INTERVAL_NANOS) {
      long lag = getLagMessages();
      long gain = rateStartLag - lag;
      remainingMillis = gain > 0 ? TimeUnit.NANOSECONDS.toMillis(elapsedNanos) * lag / gain : -1;
      rateStartLag = lag;
      rateStartNanos += elapsedNanos;
    }
  }

  SiteLag getLag(CopyReceiver copy) {
    long lagMessages = getLagMessages();
    long replayMillis = lagMessages == 0 ? 0 : remainingMillis;
    long currentMillis =
        Math.max(coveredSampleMillis, state.getLastCommitTimeMillis(origin.getSite()));
    long lagMillis =
        lagMessages == 0 && origin.isReachable()
            ? 0
            : Math.max(runtime.scheduler().getWallMillis() - currentMillis, 0);
    return new SiteLag(
        origin.getSite(),
        origin.getEpoch() > 0 && origin.isReachable(),
        lagMessages,
        lagMillis,
        copy.isActive() ? copy.getProgress() : -1,
        copy.isActive() ? copy.estimateRemainingMillis() : replayMillis);
  }

  private long getAppliedSequence() {
    return state.getProgress().cursor().get(origin.getSite());
  }

  private long getLagMessages() {
    long knownSequence = state.getProgress().required().get(origin.getSite());
    for (RemoteSite site : sites) {
      knownSequence = Math.max(knownSequence, site.getStatus().cursor().get(origin.getSite()));
    }
    // F8: the gap below a rebuilt origin's base is one copy, not that many messages.
    long baseSequence = state.getMembership().getMember(origin.getSite()).getBaseSequence();
    long appliedSequence = getAppliedSequence();
    return Math.max(
        knownSequence
            - (knownSequence < baseSequence
                ? appliedSequence
                : Math.max(appliedSequence, baseSequence - 1)),
        0);
  }
}
