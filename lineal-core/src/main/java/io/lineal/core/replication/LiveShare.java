package io.lineal.core.replication;

/**
 * X7: the part of a lagging stream that counts as live traffic: in each interval, as many mutations
 * as the origin committed in the last. Pacing the rest therefore never makes the lag grow.
 */
final class LiveShare {
  private long originSequence;
  private long lastLiveSequence;

  LiveShare(long originSequence) {
    this.originSequence = originSequence;
  }

  /** Starts an interval in which the stream continues after {@code streamSequence}. */
  void startInterval(long streamSequence, long latestOriginSequence) {
    lastLiveSequence = streamSequence + latestOriginSequence - originSequence;
    originSequence = latestOriginSequence;
  }

  /** Returns the origin's sequence at the start of this interval. */
  long getOriginSequence() {
    return originSequence;
  }

  long getLastLiveSequence() {
    return lastLiveSequence;
  }
}
