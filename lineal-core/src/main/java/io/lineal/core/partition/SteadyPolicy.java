package io.lineal.core.partition;

import io.lineal.core.ReplicaSettings;
import io.lineal.core.tick.ShardTicker;
import io.lineal.core.tick.TickSchedule;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.Limits;
import java.util.List;

/** H6: the conditions for a steady replica that hold in any role: its peers, and its traffic. */
public final class SteadyPolicy {

  private static final long LOCAL_SILENCE_NANOS = 2 * ShardTicker.PERIOD_NANOS;

  /**
   * A replica that applies this much in one period is not steady. Acknowledgements and checkpoints
   * follow ticks, so one is due after twice as much in any case.
   */
  private static final long MAX_PERIOD_BYTES = 128 << 10;

  private final ReplicaRuntime runtime;
  private final TickSchedule ticks;
  private final PartitionState state;
  private final long maxPeriodBytes;
  private List<Integer> localNodes = List.of();
  private long tickAppliedBytes;
  private long periodAppliedBytes;

  public SteadyPolicy(ReplicaRuntime runtime, PartitionState state) {
    this.runtime = runtime;
    this.ticks = runtime.ticks();
    this.state = state;
    ReplicaSettings settings = runtime.settings();
    long limitBytes =
        Math.min(settings.memoryLimits().totalBytes(), settings.getLogLimits().checkpointBytes());
    this.maxPeriodBytes = Math.clamp(limitBytes / 32, 1, MAX_PERIOD_BYTES);
  }

  /** Runs in each period. Returns true if a steady replica must tick in it. */
  public boolean poll() {
    if (state.getAppliedBytes() - periodAppliedBytes >= maxPeriodBytes) {
      ticks.wake();
    }
    periodAppliedBytes = state.getAppliedBytes();
    return ticks.isSteady()
        && (periodAppliedBytes - tickAppliedBytes >= 2 * maxPeriodBytes || isLocalPeerAwake());
  }

  /** Runs last in each tick. {@code isRoleSteady} includes the replica's health. */
  public void finishTick(boolean isRoleSteady) {
    tickAppliedBytes = state.getAppliedBytes();
    boolean isAllowed = ticks.allowsSteadyState() && state.getFormatLevel() == FormatLevel.CURRENT;
    if (!isAllowed || !isRoleSteady || !localNodes.equals(runtime.getLocalNodes())) {
      localNodes = runtime.getLocalNodes();
      ticks.wake();
    }
    if (isAllowed && ticks.isOwnPeriod()) {
      for (int site = 0; site < Limits.MAX_SITE_COUNT; site++) {
        ticks.addPeers(
            runtime.transport().getReplicaNodes(site).stream()
                .filter(node -> node != runtime.settings().node())
                .toList());
      }
    }
  }

  /** A local replica that has failed, or is not steady, needs this one's messages at once. */
  private boolean isLocalPeerAwake() {
    for (int node : localNodes) {
      if (node != runtime.settings().node() && !ticks.isPeerSteady(node, LOCAL_SILENCE_NANOS)) {
        return true;
      }
    }
    return false;
  }
}
