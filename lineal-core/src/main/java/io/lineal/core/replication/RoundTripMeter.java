package io.lineal.core.replication;

import io.lineal.core.message.Message.RoundTripProbe;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.tick.TickSchedule;
import java.time.Duration;

/** O4: times the statuses that two leaders exchange, on the network path of their requests. */
final class RoundTripMeter {
  /**
   * A probe that was held for longer is no sample. The holding time is subtracted from the round
   * trip, so the drift between the two clocks would distort the result.
   */
  private static final long MAX_HOLD_NANOS = Duration.ofMillis(200).toNanos();

  private static final int SMOOTHING_DIVISOR = 8;

  private final ReplicaRuntime runtime;
  private final CongestionWindow window;
  private long remoteEpoch;
  private long remoteSentNanos;
  private long receivedNanos;
  private long averageNanos;

  RoundTripMeter(ReplicaRuntime runtime, CongestionWindow window) {
    this.runtime = runtime;
    this.window = window;
  }

  long getAverageNanos() {
    return averageNanos;
  }

  /** {@code isSteady} is true if the receiver sends few probes (H6). */
  RoundTripProbe createProbe(boolean isSteady) {
    long nowNanos = runtime.getNanos();
    long holdNanos = nowNanos - receivedNanos;
    // T2: the PauseDetector needs an echo, even if the statuses of two leaders are far apart.
    boolean echoes = holdNanos < (isSteady ? 2 * TickSchedule.STEADY_PERIOD_NANOS : MAX_HOLD_NANOS);
    return new RoundTripProbe(nowNanos, echoes ? remoteEpoch : 0, remoteSentNanos, holdNanos);
  }

  void handleProbe(RoundTripProbe probe, long senderEpoch, long ownEpoch) {
    remoteEpoch = senderEpoch;
    remoteSentNanos = probe.sentNanos();
    receivedNanos = runtime.getNanos();
    if (probe.echoEpoch() == ownEpoch && probe.holdNanos() < MAX_HOLD_NANOS) {
      long sampleNanos = receivedNanos - probe.echoNanos() - probe.holdNanos();
      window.addSample(probe.echoNanos(), sampleNanos);
      long changeNanos = Math.max(sampleNanos, 0) - averageNanos;
      averageNanos += averageNanos == 0 ? changeNanos : changeNanos / SMOOTHING_DIVISOR;
    }
  }
}
