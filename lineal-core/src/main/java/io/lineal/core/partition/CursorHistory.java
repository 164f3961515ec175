package io.lineal.core.partition;

import io.lineal.core.format.ByteSink;
import io.lineal.core.format.Formats;
import io.lineal.core.format.SequenceVector;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * G1: remembers a replica's past cursors, which give the age of its tombstones. It uses the
 * monotonic clock, so no step of the wall clock ages one. Checkpoints store the ages, and the time
 * from the last one to a restart does not count.
 */
public final class CursorHistory {
  private static final int SAMPLES_PER_RETENTION = 8;

  private final ReplicaRuntime runtime;
  private final long retentionNanos;
  private final long intervalNanos;
  private final List<Sample> samples = new ArrayList<>();

  private long addedSampleCount;

  private record Sample(long nanos, SequenceVector cursor) {}

  CursorHistory(ReplicaRuntime runtime) {
    this.runtime = runtime;
    this.retentionNanos = runtime.settings().tombstoneRetention().toNanos();
    this.intervalNanos = retentionNanos / SAMPLES_PER_RETENTION;
  }

  /** Returns a cursor that covers only mutations older than the tombstone retention. */
  public SequenceVector getExpiredCursor() {
    return findCursor(retentionNanos);
  }

  /** Returns an older cursor, which the other sites' expired cursors cover unless they lagged. */
  public SequenceVector getHorizon() {
    return findCursor(retentionNanos + intervalNanos);
  }

  private SequenceVector findCursor(long minAgeNanos) {
    for (Sample sample : samples.reversed()) {
      if (hasAge(sample, minAgeNanos)) {
        return sample.cursor();
      }
    }
    return new SequenceVector();
  }

  public void tick(PartitionState state) {
    if (state.isServing()
        && state.hasAllPredecessors()
        && (samples.isEmpty() || hasAge(samples.getLast(), intervalNanos))) {
      samples.add(new Sample(runtime.getNanos(), state.getProgress().cursor()));
      addedSampleCount++;
    }
    while (samples.size() > 1 && hasAge(samples.get(1), retentionNanos + intervalNanos)) {
      samples.removeFirst();
    }
  }

  private boolean hasAge(Sample sample, long ageNanos) {
    return runtime.hasReached(sample.nanos() + ageNanos);
  }

  long getAddedSampleCount() {
    return addedSampleCount;
  }

  void write(ByteSink output) {
    output.putInt(samples.size());
    samples.forEach(
        sample -> sample.cursor().write(output.putLong(runtime.getNanos() - sample.nanos())));
  }

  void restore(ByteBuffer input) {
    for (int count = Formats.readCount(input); count > 0; count--) {
      samples.add(new Sample(runtime.getNanos() - input.getLong(), SequenceVector.read(input)));
    }
  }
}
