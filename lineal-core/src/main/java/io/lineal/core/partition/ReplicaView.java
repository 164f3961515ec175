package io.lineal.core.partition;

import io.lineal.core.format.Progress;
import io.lineal.core.spi.RecordReader;

/** A replica as the parts of a leader see it. They change it only through the log. */
public interface ReplicaView {
  Host host();

  RecordReader store();

  Records records();

  PartitionState state();

  /** Returns the progress that a restart would resume from. */
  Progress getCheckpoint();

  /** Asks for a checkpoint sooner than the next regular one. */
  void requestCheckpoint();

  /** Runs {@code callback} once every entry that is known to be committed has been applied. */
  void runAfterSubmitted(Runnable callback);
}
