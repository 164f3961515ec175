package io.lineal.transfer.load;

import io.lineal.protocol.Key;
import java.io.IOException;

/** Receives the events of a {@link BulkLoad}, on the thread that runs it. */
public interface LoadListener {
  /** Is called before a row is sent, and may block to limit the rate. */
  default void beforeRowSent() {}

  /** Every replica has taken {@code rowCount} further rows, which are not synced yet. */
  void onRowsStored(int rowCount) throws IOException;

  /**
   * Reports that the key of the row at {@code position} occurs twice, once for each pair of rows.
   *
   * @param isKept true if that row is the first of the two, so that the other is skipped
   * @param otherPartIndex the part that has the other row
   */
  default void onDuplicate(long position, Key key, boolean isKept, int otherPartIndex) {}

  /** Is called repeatedly while the load waits, with a phrase such as "waiting for part 2". */
  void onWait(String description);
}
