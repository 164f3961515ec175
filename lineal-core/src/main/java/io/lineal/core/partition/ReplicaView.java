package io.lineal.core.partition;

import io.lineal.core.format.Progress;
import io.lineal.core.spi.RecordReader;
import io.lineal.protocol.Key;

/** A replica as the parts of a leader see it. They change it only through the log. */
public interface ReplicaView {
  ReplicaRuntime runtime();

  RecordReader store();

  Records records();

  PartitionState state();

  /** Returns a handle for {@link Records}, or {@link RecordReader#NOT_CACHED}. */
  long findRecord(Key key);

  /** Returns the progress that a restart would resume from. */
  Progress getCheckpoint();

  /** Asks for a checkpoint sooner than the next regular one. */
  void requestCheckpoint();

  /** Runs {@code callback} once every entry that is known to be committed has been applied. */
  void runAfterSubmitted(Runnable callback);
}
