package io.lineal.transfer.load;

import io.lineal.protocol.Key;
import java.io.IOException;

/** The rows of one part of a bulk load. Every call must yield the same rows in the same order. */
@FunctionalInterface
public interface RowSource {
  void readRows(Sink sink) throws IOException;

  /** Receives the rows. */
  @FunctionalInterface
  interface Sink {
    /**
     * Takes a {@link io.lineal.protocol.RecordFormat} record, and overwrites its version, its last
     * mutation and its writer. It blocks while the cluster is behind.
     *
     * @param position names the row in the listener's events, such as by its line number
     */
    void addRow(Key key, byte[] record, long position) throws IOException;
  }
}
