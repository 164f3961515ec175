package io.lineal.bench.generator;

import io.lineal.bench.workload.KeySpace;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import java.util.List;

/**
 * Measures replication lag as a client sees it. For a sample of the writes that one worker commits
 * at their master's site, a worker of another site reads the key until it returns that version.
 * Polling can only overstate the lag: by 2 ms or an eighth, whichever is more.
 */
final class LagProber {
  private static final int PROBES_PER_SECOND = 200;
  private static final long MIN_POLL_INTERVAL_NANOS = 2_000_000;
  private static final long MAX_LAG_NANOS = (long) (LatencyClass.LAG.getMaxLimitMillis() * 1e6);

  private final MasterTracker masters;
  private final KeySpace keySpace;
  private final List<Worker> targets;
  private final long probeIntervalNanos;
  private long nextProbeNanos;
  private int nextTargetIndex;

  /** {@code dueNanos} is the time of the acknowledgement plus the one-way delay. */
  private record Probe(Worker target, Key key, long version, long scheduledNanos, long dueNanos) {}

  LagProber(Worker source, List<Worker> workers, MasterTracker masters, KeySpace keySpace) {
    this.masters = masters;
    this.keySpace = keySpace;
    targets = workers.stream().filter(worker -> worker.getSite() != source.getSite()).toList();
    probeIntervalNanos = workers.size() * 1_000_000_000L / PROBES_PER_SECOND;
  }

  /** Samples by the write's scheduled time, so that the choice is independent of its latency. */
  void offerCommit(long keyId, long version, long scheduledNanos, long nowNanos) {
    if (scheduledNanos < nextProbeNanos || targets.isEmpty()) {
      return;
    }
    nextProbeNanos = scheduledNanos + probeIntervalNanos;
    nextTargetIndex = (nextTargetIndex + 1) % targets.size();
    Worker target = targets.get(nextTargetIndex);
    long oneWayNanos = masters.getOneWayNanos(target.getSite());
    Probe probe =
        new Probe(
            target, keySpace.createKey(keyId), version, scheduledNanos, nowNanos + oneWayNanos);
    target.submitTask(() -> target.scheduleTask(() -> pollVersion(probe), oneWayNanos));
  }

  private static void pollVersion(Probe probe) {
    Worker target = probe.target();
    target.trackRequest(
        target.getConnection().readRecord(probe.key(), ReadLevel.ANY),
        (record, failure, nowNanos) -> {
          long lagNanos = nowNanos - probe.dueNanos();
          boolean readable = record != null && record.getVersion() >= probe.version();
          if (readable || lagNanos > MAX_LAG_NANOS) {
            target
                .getTally(probe.scheduledNanos())
                .recordLatency(LatencyClass.LAG, readable ? lagNanos : Long.MAX_VALUE);
          } else {
            target.scheduleTask(
                () -> pollVersion(probe), Math.max(MIN_POLL_INTERVAL_NANOS, lagNanos / 8));
          }
        });
  }
}
